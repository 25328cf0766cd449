#include "config/toml_table.h"

#include <algorithm>

#include "base/quoted_text.h"

namespace driftway {

TomlTable::TomlTable(const toml::table& table, std::string file, std::initializer_list<std::string_view> known)
    : table_(table), file_(std::move(file)) {
  for (const auto& [key, value] : table) {
    if (std::ranges::count(known, key.str()) != 0) continue;
    throw Error("{}, line {}: unknown key {}; the keys here are {}", file_, key.source().begin.line,
                quoted_text(key.str()), fmt::join(known, ", "));
  }
}

void TomlTable::fail(std::string_view key, std::string_view cause) const {
  const toml::node* blamed = has(key) ? table_.get(key) : &table_;
  throw Error("{}, line {}: {}{}{}", file_, blamed->source().begin.line, key, key.empty() ? "" : ": ", cause);
}

const toml::node& TomlTable::required(std::string_view key) const {
  if (!has(key)) fail(key, "it is required");
  return *table_.get(key);
}

std::string TomlTable::text(std::string_view key) const {
  const auto value = required(key).value_exact<std::string>();
  if (!value || value->empty() || value->contains('\0')) fail(key, "expected some text in quotes");
  return *value;
}

std::filesystem::path TomlTable::path(std::string_view key, const std::string& value) const {
  if (value.starts_with('~') || value.starts_with('$')) {
    fail(key, fmt::format("only a shell expands {}; write the path in full, or put ./ before it", value.front()));
  }
  return std::filesystem::path(file_).parent_path() / value;
}

std::vector<std::string> TomlTable::texts(std::string_view key) const {
  if (!has(key)) return {};
  const toml::array* list = required(key).as_array();
  if (list == nullptr) return {text(key)};
  std::vector<std::string> values;
  for (const toml::node& element : *list) {
    if (!element.is_string()) fail(key, "expected a list of texts in quotes");
    values.push_back(element.as_string()->get());
  }
  return values;
}

double TomlTable::number(std::string_view key) const {
  const auto value = required(key).value<double>();
  if (!value) fail(key, "expected a number, without quotes");
  return *value;
}

std::uint32_t TomlTable::whole(std::string_view key, std::uint32_t least, std::uint32_t most) const {
  const auto value = required(key).value_exact<std::int64_t>();
  if (!value || *value < least || *value > most) {
    fail(key, fmt::format("expected a whole number from {} to {}, without quotes", least, most));
  }
  return static_cast<std::uint32_t>(*value);
}

bool TomlTable::flag(std::string_view key) const {
  if (!has(key)) return false;
  const auto value = required(key).value_exact<bool>();
  if (!value) fail(key, "expected true or false");
  return *value;
}

std::vector<const toml::table*> TomlTable::tables(std::string_view key) const {
  if (!has(key)) return {};
  if (!required(key).is_array_of_tables()) fail(key, fmt::format("expected tables headed [[{}]]", key));
  std::vector<const toml::table*> found;
  for (const toml::node& element : *required(key).as_array()) found.push_back(element.as_table());
  return found;
}

}  // namespace driftway

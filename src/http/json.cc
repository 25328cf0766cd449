#include "http/json.h"

namespace driftway {
namespace {

constexpr std::size_t kMostJsonMemoryBytes = 200 << 20;  // Over 100,000 rows of any list.
constexpr std::size_t kDeepestJson = 16;                 // The library prints and copies by recursion.
constexpr std::size_t kMostJsonMembers = 512;            // It finds each by a search.
constexpr std::size_t kJsonValueBytes = 96;              // With its name, and the allocator's share.

// The library's own builder takes no bound, and copies an ordered object's members each time that it grows.
class JsonBuilder final : public nlohmann::json_sax<Json> {
 public:
  explicit JsonBuilder(std::string_view sender) : sender_(sender) {}

  bool null() override { return add({}); }
  bool boolean(bool value) override { return add(value); }
  bool number_integer(number_integer_t value) override { return add(value); }
  bool number_unsigned(number_unsigned_t value) override { return add(value); }
  bool number_float(number_float_t value, const string_t& /*text*/) override { return add(value); }
  bool binary(binary_t& /*value*/) override { return false; }
  bool string(string_t& value) override {
    charge(value.size());
    return add(value);
  }
  bool key(string_t& name) override {
    charge(name.size());
    open_.back().names.push_back(name);
    allow(open_.back().names.size() <= kMostJsonMembers);
    return true;
  }
  bool start_array(std::size_t /*size*/) override {
    open_.emplace_back();
    allow(open_.size() <= kDeepestJson + 1);
    return true;
  }
  bool start_object(std::size_t size) override { return start_array(size); }
  bool end_array() override { return add(close().values); }
  bool end_object() override {
    auto [names, values] = close();
    Json::object_t members;
    members.reserve(names.size());
    for (std::size_t place = 0; place < names.size(); ++place) members[names[place]] = std::move(values[place]);
    return add(std::move(members));
  }
  bool parse_error(std::size_t /*place*/, const std::string& /*token*/, const Json::exception& cause) override {
    throw cause;  // NOLINT(*-throw-by-value-catch-by-reference): the library hands it over so.
  }

  Json take() { return std::move(open_.front().values.front()); }

 private:
  struct Unfinished {
    std::vector<std::string> names;
    Json::array_t values;
  };

  void allow(bool is_within) const {
    if (!is_within) throw Error("the answer of {} is too large or too deeply nested. Ask for less at once", sender_);
  }
  void charge(std::size_t bytes) { allow((memory_bytes_ += bytes) <= kMostJsonMemoryBytes); }
  bool add(Json value) {
    charge(kJsonValueBytes);
    open_.back().values.push_back(std::move(value));
    return true;
  }
  Unfinished close() {
    Unfinished last = std::move(open_.back());
    open_.pop_back();
    return last;
  }

  std::string_view sender_;
  std::vector<Unfinished> open_ = std::vector<Unfinished>(1);
  std::size_t memory_bytes_ = 0;
};

}  // namespace

Json parse_json(std::string_view text, std::string_view sender) {
  JsonBuilder builder(sender);
  Json::sax_parse(text, &builder);
  return builder.take();
}

Json parse_json_or_null(std::string_view text, std::string_view sender) try {
  return parse_json(text, sender);
} catch (const Json::exception&) {
  return {};
}

}  // namespace driftway

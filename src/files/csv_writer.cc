#include "files/csv_writer.h"

#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace driftway {
namespace {

// Looks past apostrophes, so that text which only looks guarded also comes back as it was.
bool needs_guard(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of('\''), text.size()));
  if (text.empty() || !std::string_view("=+-@\t\r").contains(text.front())) return false;
  return text.front() != '-' || text.find_first_not_of("0123456789.", 1) != std::string_view::npos;
}

bool needs_quotes(std::string_view text) {
  const auto special = [](char letter) { return letter < ' ' || letter == ',' || letter == ';' || letter == '"'; };
  return text.starts_with(' ') || text.ends_with(' ') ||
         std::ranges::any_of(text, [&](char letter) { return (letter & 0x80) == 0 && special(letter); });
}

}  // namespace

CsvWriter& CsvWriter::cell(std::string_view text) {
  if (std::exchange(row_begun_, true)) text_ += ',';
  const std::string guarded = needs_guard(text) ? fmt::format("'{}", text) : std::string{};
  if (!guarded.empty()) text = guarded;
  if (needs_quotes(text)) {
    const std::size_t start = text_.size();
    text_.resize(start + csv_write(nullptr, 0, text.data(), text.size()));
    csv_write(&text_[start], text_.size() - start, text.data(), text.size());
  } else {
    text_ += text;
  }
  return *this;
}

void CsvWriter::end_row() {
  text_ += '\n';
  row_begun_ = false;
}

std::string_view without_guard(std::string_view cell) {
  return cell.starts_with('\'') && needs_guard(cell) ? cell.substr(1) : cell;
}

std::string decimal_text(std::int64_t scaled, int decimals) {
  std::string digits = fmt::format("{}{:0{}}", scaled < 0 ? "-" : "", std::abs(scaled), decimals + 1);
  return digits.insert(digits.size() - decimals, ".");
}

}  // namespace driftway

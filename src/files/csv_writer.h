// Writes CSV (RFC 4180, with LF) that a spreadsheet opens without running anything.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <span>
#include <string>
#include <string_view>

namespace driftway {

// A cell that would start a formula gets an apostrophe before it, which the reader takes off again. Numbers do not.
class CsvWriter {
 public:
  CsvWriter& cell(std::string_view text);
  void end_row();

  // These end the row, which may have been begun with cell().
  void row(std::initializer_list<std::string_view> cells) { row(std::span(cells)); }
  template <typename Texts>
  void row(const Texts& cells) {
    for (const auto& text : cells) cell(text);
    end_row();
  }

  std::string take() { return std::move(text_); }

 private:
  std::string text_;
  bool row_begun_ = false;
};

std::string_view without_guard(std::string_view cell);  // Undoes the apostrophe.

std::string decimal_text(std::int64_t scaled, int decimals);  // (-5, 1) gives "-0.5". `decimals` is positive.

}  // namespace driftway

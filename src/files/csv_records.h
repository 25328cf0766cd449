// Splits text into records of cells, and keeps count of lines. libcsv reads every record that has a quotation mark.
#pragma once

#include <csv.h>

#include <array>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace driftway {

class CsvRecords {
 public:
  static constexpr std::size_t kLongestRecordBytes = 1 << 20;
  static constexpr std::size_t kMostCells = 1 << 14;  // A spreadsheet's whole width.

  CsvRecords(std::string_view content, char separator);
  CsvRecords(const CsvRecords&) = delete;
  CsvRecords& operator=(const CsvRecords&) = delete;
  ~CsvRecords() { csv_free(&parser_); }

  // Moves to the next record with a cell that is not empty. False at the end. Throws Invalid on a quote left open,
  // and past either limit.
  bool next();

  std::span<const std::string_view> cells() const { return cells_; }  // Less trailing empty ones. Valid until next().
  std::size_t line() const { return record_line_; }                   // Where the record starts.

 private:
  bool read_plain_record();
  void read_quoted_record();

  csv_parser parser_{};
  std::string_view rest_;
  std::array<bool, 256> ends_cell_{};
  std::vector<std::string_view> cells_;
  std::vector<std::string> unquoted_;  // What cells_ views, after a record with a quotation mark.
  bool record_ended_ = false;
  std::size_t lines_read_ = 0;
  std::size_t record_line_ = 0;
};

// Counts the LF, CRLF or CR that ends the line.
std::size_t first_line_size(std::string_view text);

}  // namespace driftway

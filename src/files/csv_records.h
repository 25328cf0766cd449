// Splits text into records of cells with libcsv, and keeps count of lines.
#pragma once

#include <csv.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace driftway {

class CsvRecords {
 public:
  CsvRecords(std::string_view content, char separator);
  CsvRecords(const CsvRecords&) = delete;
  CsvRecords& operator=(const CsvRecords&) = delete;
  ~CsvRecords() { csv_free(&parser_); }

  // Moves to the next record with a cell that is not empty. False at the end. Throws Invalid on a quote left open.
  bool next();

  std::span<const std::string> cells() const { return std::span(cells_).first(used_); }  // Less trailing empty ones.
  std::size_t line() const { return record_line_; }                                      // Where the record starts.

 private:
  void read_record();

  csv_parser parser_{};
  std::string_view rest_;
  std::vector<std::string> cells_;  // Kept between records, for their memory.
  std::size_t used_ = 0;
  bool record_ended_ = false;
  std::size_t lines_read_ = 0;
  std::size_t record_line_ = 0;
};

// Counts the LF, CRLF or CR that ends the line.
std::size_t first_line_size(std::string_view text);

}  // namespace driftway

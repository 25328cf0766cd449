// Reads CSV as people and spreadsheets save it (docs/studies.md, "Files").
//
// The header is the first row that names every required column, in any order and letter case. It also settles the
// separator: comma, semicolon or tab. A title above it, blank rows and other columns are passed over. In files that
// were joined, each header counts for the rows below it.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

namespace driftway {

class CsvRow;

struct CsvColumns {
  std::vector<std::string_view> required;  // In lower case, as are the optional ones.
  std::vector<std::string_view> optional;
  std::string_view preferred_prefix;  // Where the header has a column's name with this before it, that one is read.
  // If set, it gets each row that is Invalid, with a message that names it, and the reading goes on, for up to
  // 10,000 of them.
  std::function<void(const CsvRow&, std::string)> skip;
};

// One row, valid during the call that receives it. `column` is one of the names in CsvColumns.
class CsvRow {
 public:
  virtual ~CsvRow() = default;

  virtual bool has_column(std::string_view name) const = 0;  // Whether the header has just this name.
  virtual bool follows_header() const = 0;                   // Whether it is the first row below one.

  virtual std::string_view optional_text(std::string_view column) const = 0;  // Empty if the cell or column is.
  std::string_view text(std::string_view column) const;                       // Throws Invalid if empty.
  virtual double number(std::string_view column) = 0;                         // Throws Invalid unless finite.

  virtual std::vector<std::string> cells() const = 0;  // All of them, whatever their columns.

  virtual std::size_t line() const = 0;   // From 1.
  virtual std::string where() const = 0;  // "roster.csv, line 7".
};

using CsvRowHandler = std::function<void(CsvRow&)>;

// Throws an Error that names the file, the line and the cause. It also puts where() before the message of any Error
// that `handle` throws.
void read_csv(const std::filesystem::path& path, const CsvColumns& columns, const CsvRowHandler& handle);
void parse_csv(std::string_view content, std::string_view name, const CsvColumns& columns, const CsvRowHandler& handle);

}  // namespace driftway

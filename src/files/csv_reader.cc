#include "files/csv_reader.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <cmath>
#include <optional>

#include "base/error.h"
#include "base/quoted_text.h"
#include "files/content.h"
#include "files/csv_records.h"
#include "files/csv_writer.h"
#include "files/whole_file.h"

#include "base/number_text.h"

namespace driftway {
namespace {

constexpr std::size_t kMostLinesAboveHeader = 100;
constexpr std::size_t kMostSkippedRows = 10'000;
constexpr std::string_view kTypesetMinus = "\xe2\x88\x92";  // U+2212, as in coordinates copied from a web page.

// `sought` is in lower case.
bool is_spelled(std::string_view cell, std::string_view sought) {
  const auto lowered = [](char letter) { return letter >= 'A' && letter <= 'Z' ? letter - 'A' + 'a' : letter; };
  return std::ranges::equal(cell, sought, {}, lowered);
}

std::vector<std::string> names_in(const auto& cells) {
  std::vector<std::string> names;
  names.reserve(cells.size());
  for (const auto& cell : cells) names.push_back(visible_part(std::string(cell)));
  return names;
}

struct Header {
  std::vector<std::string> names;
  char separator = ',';
  std::size_t line = 0;
  std::string_view body;  // All that follows it.
  std::string_view preferred_prefix;

  static auto spelled(std::string sought) {
    return [sought = std::move(sought)](const std::string& name) { return is_spelled(name, sought); };
  }
  auto naming(std::string_view column) const {
    const auto preferred = spelled(std::string(preferred_prefix).append(column));
    return std::ranges::any_of(names, preferred) ? preferred : spelled(std::string(column));
  }
  std::size_t place_of(std::string_view column) const {
    return std::ranges::find_if(names, naming(column)) - names.begin();
  }
  bool has(std::string_view column) const { return place_of(column) < names.size(); }
};

std::vector<std::string> cells_of(std::string_view line, char separator) {
  CsvRecords records(line, separator);
  try {
    records.next();
  } catch (const Invalid&) {
    return {};  // A title is not held to the rules of quoting.
  }
  return {records.cells().begin(), records.cells().end()};
}

// A title is passed over. A row that fills every required column is data, as when a file was sorted with its header.
void refuse_data_above(const Header& header, std::string_view above, std::string_view name,
                       const std::vector<std::string_view>& required) {
  for (std::size_t line = 1; line < header.line; ++line, above.remove_prefix(first_line_size(above))) {
    if (above.starts_with("sep=")) continue;  // Excel's hint of the separator.
    const std::vector<std::string> cells = cells_of(above.substr(0, first_line_size(above)), header.separator);
    const auto is_filled = [&](std::string_view column) {
      return header.place_of(column) < cells.size() && !cells[header.place_of(column)].empty();
    };
    if (std::ranges::all_of(required, is_filled)) {
      throw Error("{}, line {}: this looks like data, but is above the header; move line {} to the top", name, line,
                  header.line);
    }
  }
}

Header find_header(const std::string_view whole, std::string_view name, const CsvColumns& columns) {
  const std::vector<std::string_view>& required = columns.required;
  std::vector<std::string_view> fewest_missing = required;
  Header closest;
  std::string_view content = whole;
  for (std::size_t line = 1; line <= kMostLinesAboveHeader + 1 && !content.empty(); ++line) {
    const std::size_t size = first_line_size(content);
    for (const char separator : {',', ';', '\t'}) {
      Header header{names_in(cells_of(content.substr(0, size), separator)), separator, line, content.substr(size),
                    columns.preferred_prefix};
      std::vector<std::string_view> missing = required;
      std::erase_if(missing, [&](std::string_view column) { return header.has(column); });
      if (missing.empty()) {
        refuse_data_above(header, whole, name, required);
        return header;
      }
      if (missing.size() < fewest_missing.size()) std::tie(fewest_missing, closest) = std::pair{missing, header};
    }
    content.remove_prefix(size);
  }
  if (closest.line == 0) {
    throw Error("{}: found no header row at its top with the columns {}, separated by commas, semicolons or tabs", name,
                fmt::join(required, ", "));
  }
  throw Error("{}, line {}: the header has no column named {}; it needs {}, and has {}", name, closest.line,
              fmt::join(fewest_missing, " or "), fmt::join(required, ", "),
              quoted_text(fmt::to_string(fmt::join(closest.names, ", "))));
}

// As 1.100 or -12,345 could, but not 0.100, 1.10 or 1234.500. `mark` is the place of the point or comma.
bool could_group_thousands(std::string_view number, std::size_t mark) {
  const std::size_t first = number.find_first_of("0123456789");
  return first < mark && mark - first <= 3 && number[first] != '0' && number.size() - mark == 4;
}

class Cursor final : public CsvRow {
 public:
  Cursor(std::string_view name, Header header, const CsvColumns& wanted)
      : name_(name), header_(std::move(header)), wanted_(wanted), records_(header_.body, header_.separator) {
    for (const auto* names : {&wanted.required, &wanted.optional}) {
      for (const std::string_view column : *names) columns_.push_back({column});
    }
  }

  void bind_columns() {
    for (Column& column : columns_) {
      if (std::ranges::count_if(header_.names, header_.naming(column.name)) > 1)
        throw Invalid("two columns are named {}", column.name);
      column.place = header_.has(column.name) ? header_.place_of(column.name) : SIZE_MAX;
    }
  }

  bool next() {
    while (records_.next()) {
      if (takes_header()) continue;
      ++rows_below_header_;
      return true;
    }
    return false;
  }

  void refuse_extra_cells() const {
    if (records_.cells().size() > header_.names.size()) {
      throw Invalid("the row has {} cells, but the header has {}; a cell that holds {} must be in quotes",
                    records_.cells().size(), header_.names.size(), quoted_text({&header_.separator, 1}));
    }
  }

  bool has_column(std::string_view name) const override {
    return std::ranges::any_of(header_.names, Header::spelled(std::string(name)));
  }

  bool follows_header() const override { return rows_below_header_ == 1; }

  std::string_view optional_text(std::string_view column) const override {
    const std::size_t found = index_of(column);
    if (found == columns_.size() || columns_[found].place >= records_.cells().size()) return {};
    return without_guard(without_invisibles(records_.cells()[columns_[found].place]));
  }

  double number(std::string_view column) override {
    std::string_view digits = text(column);
    const auto mark = std::ranges::find_if(digits, [](char letter) { return letter == '.' || letter == ','; });
    if (mark != digits.end()) settle_decimal_mark(column, *mark);
    if (!mark_is_certain_) note_doubt(columns_[index_of(column)], digits, mark - digits.begin());
    if (digits.starts_with(kTypesetMinus) || (mark != digits.end() && *mark == ',')) {
      respelled_ = digits;
      if (mark != digits.end()) respelled_[mark - digits.begin()] = '.';
      if (digits.starts_with(kTypesetMinus)) respelled_.replace(0, kTypesetMinus.size(), "-");
      digits = respelled_;
    }
    const auto value = parse_number<double>(digits.substr(digits.starts_with('+') ? 1 : 0));
    if (!value || !std::isfinite(*value) || digits.starts_with("+-")) {
      throw Invalid("{} is {}, which is not a plain finite number", column, quoted_text(text(column)));
    }
    return *value;
  }

  // After the last row. 1.100 is ambiguous in a column of whole numbers, unless some number shows what the mark means.
  void refuse_doubtful_numbers() const {
    for (const Column& column : columns_) {
      if (mark_is_certain_ || !column.has_whole || column.doubtful.empty()) continue;
      throw Error(
          "{}, line {}: {} is {} among whole numbers, so its '{}' may group thousands; do not group them, or "
          "give it a fourth decimal",
          name_, column.doubtful_line, column.name, quoted_text(column.doubtful), decimal_mark_.value_or('.'));
    }
  }

  std::vector<std::string> cells() const override { return {records_.cells().begin(), records_.cells().end()}; }
  std::size_t line() const override { return header_.line + records_.line(); }
  std::string where() const override { return fmt::format("{}, line {}", name_, line()); }

 private:
  struct Column {
    std::string_view name;
    std::size_t place = 0;
    bool has_whole = false;
    std::string doubtful;  // The first number whose mark could group thousands.
    std::size_t doubtful_line = 0;
  };

  // Files that were joined each bring their header, with its byte-order mark, and perhaps with other columns.
  bool takes_header() {
    const auto may_be_name = [&](std::string_view cell) {
      const std::string_view name = wanted_.required.front();
      cell = without_invisibles(cell);
      return cell.size() >= name.size() && is_spelled(cell.substr(cell.size() - name.size()), name);
    };
    if (wanted_.required.empty() || std::ranges::none_of(records_.cells(), may_be_name)) return false;
    Header later{.names = names_in(records_.cells()), .preferred_prefix = header_.preferred_prefix};
    if (!std::ranges::all_of(wanted_.required, [&](std::string_view column) { return later.has(column); }))
      return false;
    const auto is_repeated = [&](const Column& column) {
      return std::ranges::count_if(later.names, later.naming(column.name)) > 1;
    };
    if (std::ranges::any_of(columns_, is_repeated)) return false;  // It is a bad row, which costs no other.
    // One name proves little: beside a column `id`, a column of countries may have Indonesia's code.
    if (const std::size_t place = columns_.front().place;
        wanted_.required.size() == 1 && later.place_of(wanted_.required.front()) != place &&
        (place >= later.names.size() ||
         !has_column(boost::to_lower_copy(later.names[place], std::locale::classic())))) {
      return false;
    }
    header_.names = std::move(later.names);
    rows_below_header_ = 0;
    bind_columns();
    return true;
  }

  std::size_t index_of(std::string_view column) const {
    // A caller mostly passes the very literal that it gave for the header, which saves comparing the letters.
    const auto is_it = [column](const Column& bound) {
      return bound.name.size() == column.size() && (bound.name.data() == column.data() || bound.name == column);
    };
    return std::ranges::find_if(columns_, is_it) - columns_.begin();
  }

  void note_doubt(Column& column, std::string_view number, std::size_t mark) {
    if (mark == number.size()) {
      column.has_whole = true;
    } else if (!could_group_thousands(number, mark)) {
      mark_is_certain_ = true;
    } else if (column.doubtful.empty()) {
      column.doubtful = number;
      column.doubtful_line = line();
    }
  }

  // Where both marks appear, one of them may group thousands, and nothing says which.
  void settle_decimal_mark(std::string_view column, char mark) {
    if (!decimal_mark_) decimal_mark_ = header_.separator == ',' ? '.' : mark;
    if (mark == *decimal_mark_) return;
    throw Invalid("{} is {}, but this file's decimal mark is '{}'; use no other, and do not group thousands", column,
                  quoted_text(text(column)), *decimal_mark_);
  }

  std::string_view name_;
  Header header_;
  const CsvColumns& wanted_;
  CsvRecords records_;
  std::vector<Column> columns_;
  std::size_t rows_below_header_ = 0;
  std::optional<char> decimal_mark_;
  bool mark_is_certain_ = header_.separator == ',';
  std::string respelled_;  // The last number that from_chars could not take as it stood.
};

}  // namespace

std::string_view CsvRow::text(std::string_view column) const {
  const std::string_view cell = optional_text(column);
  if (cell.empty()) throw Invalid("{} is empty", column);
  return cell;
}

void parse_csv(std::string_view content, std::string_view name, const CsvColumns& columns,
               const CsvRowHandler& handle) {
  Cursor cursor(name, find_header(as_text(content, name), name, columns), columns);
  try {
    cursor.bind_columns();
    for (std::size_t skipped = 0; cursor.next();) {
      try {
        cursor.refuse_extra_cells();
        handle(cursor);
      } catch (const Invalid& cause) {
        if (!columns.skip) throw;
        if (++skipped > kMostSkippedRows) throw Error("over {} rows are bad: {}", kMostSkippedRows, cause.what());
        columns.skip(cursor, fmt::format("{}: {}", cursor.where(), cause.what()));
      }
    }
  } catch (const Error& error) {
    throw Error("{}: {}", cursor.where(), error.what());
  }
  cursor.refuse_doubtful_numbers();
}

void read_csv(const std::filesystem::path& path, const CsvColumns& columns, const CsvRowHandler& handle) {
  parse_csv(read_file(path), path.string(), columns, handle);
}

}  // namespace driftway

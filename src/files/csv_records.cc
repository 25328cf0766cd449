#include "files/csv_records.h"

#include <algorithm>

#include "base/error.h"

namespace driftway {
namespace {

std::string_view trimmed(std::string_view cell) {
  const auto blank = [](char letter) { return letter == ' ' || letter == '\t'; };
  while (!cell.empty() && blank(cell.front())) cell.remove_prefix(1);
  while (!cell.empty() && blank(cell.back())) cell.remove_suffix(1);
  return cell;
}

void require_few_cells(std::size_t cells) {
  if (cells > CsvRecords::kMostCells) throw Invalid("the row has over {} cells", CsvRecords::kMostCells);
}

void require_short_record(std::size_t bytes, const char* hint) {
  if (bytes > CsvRecords::kLongestRecordBytes)
    throw Invalid("the row is longer than {} bytes{}", CsvRecords::kLongestRecordBytes, hint);
}

}  // namespace

std::size_t first_line_size(std::string_view text) {
  const auto end = std::ranges::find_if(text, [](char letter) { return letter == '\n' || letter == '\r'; });
  const auto size = static_cast<std::size_t>(end - text.begin());
  return std::min(size + (text.substr(size).starts_with("\r\n") ? 2 : 1), text.size());
}

CsvRecords::CsvRecords(std::string_view content, char separator) : rest_(content) {
  csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL);
  csv_set_delim(&parser_, separator);
  for (const char letter : {separator, '"', '\r', '\n'}) ends_cell_[static_cast<unsigned char>(letter)] = true;
}

bool CsvRecords::next() {
  cells_.clear();
  while (cells_.empty() && !rest_.empty()) {
    record_line_ = lines_read_ + 1;
    if (!read_plain_record()) read_quoted_record();
    while (!cells_.empty() && cells_.back().empty()) cells_.pop_back();
  }
  return !cells_.empty();
}

// Nearly every line has no quotation mark, and its cells need no copying. Consumes nothing of a line that has one.
bool CsvRecords::read_plain_record() {
  const auto ends_cell = [this](unsigned char letter) { return ends_cell_[letter]; };
  for (std::string_view rest = rest_;; rest.remove_prefix(1)) {
    const std::string_view cell(rest.begin(), std::find_if(rest.begin(), rest.end(), ends_cell));
    cells_.push_back(trimmed(cell));
    rest.remove_prefix(cell.size());
    require_few_cells(cells_.size());
    require_short_record(rest_.size() - rest.size(), "");
    if (rest.starts_with('"')) return false;
    if (rest.empty() || rest.front() == '\n' || rest.front() == '\r') {
      rest_ = rest.substr(first_line_size(rest));
      ++lines_read_;
      return true;
    }
  }
}

void CsvRecords::read_quoted_record() {
  const auto on_cell = [](void* text, std::size_t size, void* self) {
    std::vector<std::string>& cells = static_cast<CsvRecords*>(self)->unquoted_;
    if (cells.size() <= kMostCells) cells.emplace_back(static_cast<const char*>(text), size);
  };
  const auto on_end = [](int /*terminator*/, void* self) { static_cast<CsvRecords*>(self)->record_ended_ = true; };

  unquoted_.clear();
  std::size_t record_bytes = 0;
  for (record_ended_ = false; !record_ended_; ++lines_read_) {
    if (rest_.empty()) {
      require(csv_fini(&parser_, on_cell, on_end, this) == 0, "a quotation mark is never closed");
      break;
    }
    const std::size_t size = first_line_size(rest_);
    require_short_record(record_bytes += size, "; perhaps a quotation mark is never closed");
    require(csv_parse(&parser_, rest_.data(), size, on_cell, on_end, this) == size,
            "a quotation mark is out of place; put the whole cell in quotes, and double those inside it");
    rest_.remove_prefix(size);
  }
  require_few_cells(unquoted_.size());
  cells_.assign(unquoted_.begin(), unquoted_.end());
}

}  // namespace driftway

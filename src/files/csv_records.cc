#include "files/csv_records.h"

#include <algorithm>

#include "base/error.h"

namespace driftway {

std::size_t first_line_size(std::string_view text) {
  const auto end = std::ranges::find_if(text, [](char letter) { return letter == '\n' || letter == '\r'; });
  const auto size = static_cast<std::size_t>(end - text.begin());
  return std::min(size + (text.substr(size).starts_with("\r\n") ? 2 : 1), text.size());
}

CsvRecords::CsvRecords(std::string_view content, char separator) : rest_(content) {
  csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL);
  csv_set_delim(&parser_, separator);
}

bool CsvRecords::next() {
  used_ = 0;
  while (used_ == 0 && !rest_.empty()) {
    read_record();
    while (used_ > 0 && cells_[used_ - 1].empty()) --used_;
  }
  return used_ > 0;
}

void CsvRecords::read_record() {
  const auto on_cell = [](void* text, std::size_t size, void* self) {
    auto& records = *static_cast<CsvRecords*>(self);
    if (records.used_ == records.cells_.size()) records.cells_.emplace_back();
    records.cells_[records.used_++].assign(static_cast<const char*>(text), size);
  };
  const auto on_end = [](int /*terminator*/, void* self) { static_cast<CsvRecords*>(self)->record_ended_ = true; };

  record_line_ = lines_read_ + 1;
  for (record_ended_ = false; !record_ended_; ++lines_read_) {
    if (rest_.empty()) {
      require(csv_fini(&parser_, on_cell, on_end, this) == 0, "a quotation mark is never closed");
      return;
    }
    const std::size_t size = first_line_size(rest_);
    require(csv_parse(&parser_, rest_.data(), size, on_cell, on_end, this) == size,
            "a quotation mark is out of place; put the whole cell in quotes, and double those inside it");
    rest_.remove_prefix(size);
  }
}

}  // namespace driftway

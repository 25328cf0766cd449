// What plain deltas and span deltas have in common.
#pragma once

#include <map>

#include "client/table_delta.h"

namespace driftway::client {

// Of the head, or of one field of a finding. Rows repeat a value for next to nothing, so a mirror must not choose its
// size.
inline constexpr std::size_t kLargestValueBytes = 1024;
inline constexpr std::size_t kMostCountries = 6'400'000;  // In all rows. Only a verified relay has any.

// Calls visit(field, bit) for each field that a table's findings have.
void for_each_column(auto visit) {
  unsigned place = 0;
  [&](auto... fields) { (visit(fields, 1U << place++), ...); }(&Finding::status, &Finding::reason, &Finding::countries,
                                                               &Finding::since, &Finding::margin, &Finding::within_km,
                                                               &Finding::basis);
}

// The distinct values of one column, numbered from 1 as they come.
template <typename Value>
class Dictionary {
 public:
  // Returns its number, or 0 if it is new.
  std::uint32_t add(const Value& value) {
    const auto [entry, is_new] = numbers_.try_emplace(value, values_.size() + 1);
    if (!is_new) return entry->second;
    values_.push_back(&entry->first);
    return 0;
  }

  // For number 0 it is what `read_new` returns. Throws Invalid.
  const Value& take(std::uint64_t number, auto read_new) {
    if (number == 0) {
      const Value value = read_new();
      require(encode(value).size() <= kLargestValueBytes && add(value) == 0, "a new value is too large, or not new");
      number = values_.size();
    }
    require(number <= values_.size(), "the delta names a value that it has not given");
    if constexpr (std::ranges::range<Value>) countries_ += values_[number - 1]->size();
    require(countries_ <= kMostCountries, "the delta names too many countries");
    return *values_[number - 1];
  }

  std::uint32_t number_of(const Value& value) const {
    const auto found = numbers_.find(value);
    return found == numbers_.end() ? 0 : found->second;
  }

 private:
  std::map<Value, std::uint32_t> numbers_;
  std::vector<const Value*> values_;
  std::size_t countries_ = 0;  // In all that was taken.
};

// Deltas hold findings as_encoded.
std::vector<Finding> encoded(std::vector<Finding> findings);
std::vector<Finding> decoded(std::vector<Finding> findings);
RowChanges changes_between_encoded(const Finding& before, const Finding& after);

// The table without its rows.
Bytes head_of(const Verdict& table);
Verdict read_head(Reader& reader);

}  // namespace driftway::client

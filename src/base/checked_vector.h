#pragma once

#include <utility>
#include <vector>

namespace driftway {

// A vector whose [] throws std::out_of_range. The rule keeps its tables in these, since an index there may be a mark
// for "none". A slip then makes the epoch incomplete on every node alike (log/rule_failure.h), where a stray read would
// crash them all, or give each another verdict.
template <typename Value>
class CheckedVector : public std::vector<Value> {
 public:
  using std::vector<Value>::vector;
  CheckedVector() = default;
  CheckedVector(std::vector<Value> values) : std::vector<Value>(std::move(values)) {}  // NOLINT(*-explicit-*)

  decltype(auto) operator[](std::size_t index) { return this->at(index); }
  decltype(auto) operator[](std::size_t index) const { return this->at(index); }
};

}  // namespace driftway

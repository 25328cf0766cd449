#pragma once

#include <array>
#include <bit>
#include <vector>

#include "geo/claim.h"

namespace driftway {

class CountrySet {
 public:
  bool has(Country country) const { return (by_initial_[country.code[0] - 'A'] & bit_of(country)) != 0; }
  void add(Country country) { by_initial_[country.code[0] - 'A'] |= bit_of(country); }

  std::vector<Country> sorted() const {
    std::size_t count = 0;
    for (const std::uint32_t bits : by_initial_) count += std::popcount(bits);
    std::vector<Country> members;
    members.reserve(count);
    for (char initial = 'A'; initial <= 'Z'; ++initial) {
      for (std::uint32_t bits = by_initial_[initial - 'A']; bits != 0; bits &= bits - 1) {
        members.push_back({initial, static_cast<char>('A' + std::countr_zero(bits))});
      }
    }
    return members;
  }

 private:
  static std::uint32_t bit_of(Country country) { return 1U << (country.code[1] - 'A'); }

  std::array<std::uint32_t, 'Z' - 'A' + 1> by_initial_{};
};

}  // namespace driftway

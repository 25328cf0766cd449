// Randomness for choices that are made once, and for values that are derived again for every pair.
#pragma once

#include <algorithm>
#include <array>

#include "lab/world/dice.h"

namespace driftway::wide {

class Draws : public Dice {
 public:
  using Dice::Dice;

  double log_between(double least, double most) { return least * std::pow(most / least, uniform()); }
  double sometimes(double probability, double least, double most) {  // And else 0.
    return chance(probability) ? log_between(least, most) : 0;
  }
  std::uint32_t from_to(std::uint32_t least, std::uint32_t most) { return least + below(most - least + 1); }

  template <typename Value>
  Value one_of(std::initializer_list<Value> values) {
    return values.begin()[below(values.size())];
  }
};

// Five independent values of 12 bits, numbered from 0, for the price of one hash of each key.
class Luck {
 public:
  static constexpr std::size_t kSteps = 4096;

  template <typename... Keys>
  explicit Luck(std::uint64_t first, Keys... more) : bits_(first) {
    ((bits_ = Dice{bits_ * 0x9e3779b97f4a7c15 + static_cast<std::uint64_t>(more)}.next()), ...);
  }

  std::uint64_t key() const { return bits_; }
  double uniform(int number) const { return (step(number) + 0.5) / kSteps; }
  double normal(int number) const { return kNormal[step(number)]; }
  double exponential(int number) const { return kExponential[step(number)]; }  // With a mean of 1.

 private:
  static const std::array<float, kSteps> kNormal;
  static const std::array<float, kSteps> kExponential;

  std::uint32_t step(int number) const { return (bits_ >> (12 * number)) % kSteps; }

  std::uint64_t bits_;
};

// The same in either order.
inline std::uint64_t key_of_pair(std::uint32_t a, std::uint32_t b) {
  return std::uint64_t{std::min(a, b)} << 32 | std::max(a, b);
}

}  // namespace driftway::wide

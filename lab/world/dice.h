// The lab's randomness: quick, seeded, and the same with every standard library. It keeps no secret.
#pragma once

#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <numbers>
#include <span>
#include <string_view>
#include <vector>

namespace driftway {

// SplitMix64. Dice made from the same keys roll the same, so a value can be derived again instead of stored.
class Dice {
 public:
  Dice(std::initializer_list<std::uint64_t> keys) {
    for (const std::uint64_t key : keys) state_ = next() ^ key;
  }

  // The dice that one more key would have made.
  Dice with(std::uint64_t key) const {
    Dice more = *this;
    more.state_ = more.next() ^ key;
    return more;
  }

  std::uint64_t next() {
    std::uint64_t mixed = state_ += 0x9e3779b97f4a7c15;
    mixed = (mixed ^ (mixed >> 30)) * 0xbf58476d1ce4e5b9;
    mixed = (mixed ^ (mixed >> 27)) * 0x94d049bb133111eb;
    return mixed ^ (mixed >> 31);
  }
  std::uint32_t below(std::size_t bound) { return static_cast<std::uint32_t>(next() % bound); }
  double uniform() { return (static_cast<double>(next() >> 12) + 0.5) * 0x1p-52; }  // Never 0 or 1.
  double between(double least, double most) { return least + (most - least) * uniform(); }
  bool chance(double probability) { return uniform() < probability; }
  double exponential(double mean) { return -mean * std::log(uniform()); }
  double normal() {
    const double radius = std::sqrt(exponential(2));
    return radius * std::cos(2 * std::numbers::pi * uniform());
  }
  double lognormal(double median, double spread) { return median * std::exp(spread * normal()); }

  template <typename Value>
  void shuffle(std::vector<Value>& values) {
    for (std::size_t left = values.size(); left > 1; --left) std::swap(values[left - 1], values[below(left)]);
  }

 private:
  std::uint64_t state_ = 0;
};

std::uint64_t key_of_name(std::string_view name);  // For dice.

// Draws indices in proportion to their weights.
class Lottery {
 public:
  explicit Lottery(std::span<const double> weights);

  bool empty() const { return totals_.empty() || totals_.back() <= 0; }
  std::uint32_t draw(Dice& dice) const;  // It must not be empty.

 private:
  std::vector<double> totals_;
};

}  // namespace driftway

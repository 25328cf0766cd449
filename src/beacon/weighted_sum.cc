// Straus's method: all the terms share one run of doublings, and each adds an odd multiple of its element at about one
// bit in six.
//
// libdecaf 1.0.2 has a two-term sum for public scalars, but it gives a wrong result when its second scalar is zero,
// and the scalars of a proof are the prover's choice.
#include "beacon/weighted_sum.h"

#include <vector>

namespace driftway::ristretto {
namespace {

constexpr std::size_t kWindowBits = 5;
constexpr int kWindowValues = 1 << kWindowBits;
constexpr std::size_t kPositions = 256;  // Scalars are below 2^253, which leaves room for the last carry.

using OddMultiples = std::array<Element, kWindowValues / 4>;  // 1, 3, ... 15 times an element.
using Digits = std::array<std::int8_t, kPositions>;           // By power of two. Each is zero or odd, from -15 to 15.

struct Term {
  OddMultiples multiples;
  Digits digits;
};

OddMultiples odd_multiples(const Element& element) {
  const Element twice = element + element;
  OddMultiples multiples;
  multiples[0] = element;
  for (std::size_t index = 1; index < multiples.size(); ++index) multiples[index] = multiples[index - 1] + twice;
  return multiples;
}

int window_at(const Encoding& bytes, std::size_t position) {
  const std::size_t byte = position / 8;
  const int pair = bytes[byte] | (byte + 1 < bytes.size() ? bytes[byte + 1] << 8 : 0);
  return (pair >> (position % 8)) % kWindowValues;
}

Digits non_adjacent_form(const Scalar& weight) {
  const Encoding bytes = weight.encode();
  Digits digits{};
  int carry = 0;
  for (std::size_t position = 0; position < kPositions;) {
    const int window = window_at(bytes, position) + carry;
    if (window % 2 == 0) {
      ++position;
    } else {
      carry = window > kWindowValues / 2 ? 1 : 0;
      digits[position] = static_cast<std::int8_t>(window - carry * kWindowValues);
      position += kWindowBits;
    }
  }
  return digits;
}

}  // namespace

Element weighted_sum(std::span<const Scalar> weights, std::span<const Element> elements) {
  std::vector<Term> terms;
  terms.reserve(weights.size());
  for (std::size_t index = 0; index < weights.size(); ++index) {
    terms.push_back({odd_multiples(elements[index]), non_adjacent_form(weights[index])});
  }
  Element sum;
  bool started = false;  // Short weights skip the doublings of the identity.
  for (std::size_t position = kPositions; position-- > 0;) {
    if (started) sum.double_in_place();
    for (const Term& term : terms) {
      const std::int8_t digit = term.digits[position];
      if (digit > 0) sum += term.multiples[digit / 2];
      if (digit < 0) sum -= term.multiples[-digit / 2];
      started |= digit != 0;
    }
  }
  return sum;
}

}  // namespace driftway::ristretto

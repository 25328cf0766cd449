// Pippenger's method with signed digits: for each window of bits, the elements are added into one bucket a digit.
#include "beacon/weighted_sum.h"

#include <bit>
#include <vector>

namespace driftway::ristretto {
namespace {

constexpr std::size_t kScalarBits = 254;  // With the last carry.

// From -2^(width-1) to 2^(width-1), lowest first.
std::vector<int> signed_digits(const Scalar& weight, std::size_t width) {
  const Encoding bytes = weight.encode();
  std::vector<int> digits;
  int carry = 0;
  for (std::size_t position = 0; position < kScalarBits; position += width) {
    const std::size_t byte = position / 8;
    const int pair = bytes[byte] | (byte + 1 < bytes.size() ? bytes[byte + 1] << 8 : 0);
    const int window = (pair >> (position % 8)) % (1 << width) + carry;
    carry = window > 1 << (width - 1) ? 1 : 0;
    digits.push_back(window - (carry << width));
  }
  return digits;
}

void add_to(std::optional<Element>& sum, const std::optional<Element>& term) {
  if (!term) return;
  if (sum) {
    *sum += *term;
  } else {
    sum = term;
  }
}

}  // namespace

Element weighted_sum(std::span<const Scalar> weights, std::span<const Element> elements) {
  const auto width = static_cast<std::size_t>(std::clamp(static_cast<int>(std::bit_width(weights.size())) - 3, 3, 8));
  std::vector<std::vector<int>> digits;
  std::vector<std::array<std::optional<Element>, 2>> by_sign;
  for (std::size_t index = 0; index < weights.size(); ++index) {
    digits.push_back(signed_digits(weights[index], width));
    by_sign.push_back({elements[index], Element() - elements[index]});
  }
  std::optional<Element> sum;
  std::vector<std::optional<Element>> buckets(std::size_t{1} << (width - 1));
  for (std::size_t window = (kScalarBits + width - 1) / width; window-- > 0;) {
    for (std::size_t bit = 0; sum && bit < width; ++bit) sum->double_in_place();
    for (std::size_t index = 0; index < weights.size(); ++index) {
      const int digit = digits[index][window];
      if (digit != 0) add_to(buckets[std::abs(digit) - 1], by_sign[index][digit < 0 ? 1 : 0]);
    }
    std::optional<Element> running;
    for (std::size_t bucket = buckets.size(); bucket-- > 0;) {
      add_to(running, buckets[bucket]);
      buckets[bucket].reset();
      add_to(sum, running);
    }
  }
  return sum.value_or(Element());
}

}  // namespace driftway::ristretto

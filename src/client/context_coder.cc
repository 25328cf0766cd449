#include "client/context_coder.h"

#include <algorithm>
#include <bit>

namespace driftway::client {
namespace {

constexpr int kChanceBits = 16;
constexpr std::uint32_t kCertain = 1U << kChanceBits;
constexpr std::uint32_t kWeightOfWiderContext = 2;  // In bits seen.
constexpr std::uint16_t kMostCounted = 1U << 14;
constexpr int kWidestNumberBits = 24;
constexpr int kTopByteShift = 24;

}  // namespace

ContextCoder::ContextCoder(Reader& from, std::size_t most_bits)
    : read_(std::byteswap(from.get<std::uint32_t>())), reader_(&from), bits_left_(most_bits) {}

bool ContextCoder::bit(bool value, CodingContexts contexts, std::uint64_t place) {
  const auto counts_in = [&](CodingContext context) -> Counts& {
    return counts_[narrowed(context, place) >> (64 - kTableBits)];
  };
  std::uint32_t chance_of_one = kCertain / 2;
  for (const CodingContext context : contexts) {
    const auto [zeros, ones] = counts_in(context);
    chance_of_one = (ones * kCertain + kWeightOfWiderContext * chance_of_one) / (zeros + ones + kWeightOfWiderContext);
  }
  const auto middle =
      static_cast<std::uint32_t>(low_ + (std::uint64_t{high_ - low_} * std::max(chance_of_one, 1U) >> kChanceBits));
  if (reader_ != nullptr) {
    require(bits_left_-- != 0, "the delta takes longer to decode than any table does");
    value = read_ <= middle;
  }
  if (value) {
    high_ = middle;
  } else {
    low_ = middle + 1;
  }
  for (; low_ >> kTopByteShift == high_ >> kTopByteShift; low_ <<= 8, high_ = high_ << 8 | UINT8_MAX) {
    if (reader_ != nullptr) {
      read_ = read_ << 8 | reader_->get<std::uint8_t>();
    } else {
      written_.push_back(low_ >> kTopByteShift);
    }
  }
  for (const CodingContext context : contexts) {
    auto& [zeros, ones] = counts_in(context);
    if (++(value ? ones : zeros) < kMostCounted) continue;
    zeros /= 2;
    ones /= 2;
  }
  return value;
}

// One more than the value, as its width in unary and then its other bits, each in the place that those before it give.
std::uint32_t ContextCoder::number(std::uint32_t value, CodingContexts contexts) {
  int width = 1;
  while (!bit((value + 1) >> width == 0, contexts, width))
    require(++width <= kWidestNumberBits, "a number is too large");
  std::uint32_t known = 1;
  for (int left = width - 2; left >= 0; --left) {
    known = 2 * known + (bit(((value + 1) >> left & 1) != 0, contexts, 32ULL * known + width) ? 1 : 0);
  }
  return known - 1;
}

Bytes ContextCoder::finish() {
  std::ranges::copy(encode(std::byteswap(low_)), std::back_inserter(written_));
  return std::move(written_);
}

}  // namespace driftway::client

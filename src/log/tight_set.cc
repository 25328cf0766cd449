#include "log/tight_set.h"

#include <bit>
#include <cstring>

namespace driftway {
namespace {

// Skips and lengths take turns, and each kind has a width of its own. Every count but the first is positive, and is
// coded less one.
using RiceWidths = std::array<std::uint8_t, 2>;

RiceWidths widths_for(const std::vector<std::uint32_t>& counts) {
  std::array<std::uint64_t, 2> sums{};
  for (std::size_t at = 0; at < counts.size(); ++at) sums[at % 2] += counts[at];
  const auto width = [runs = counts.size() / 2](std::uint64_t sum) {
    return static_cast<std::uint8_t>(std::bit_width(sum / runs / 2));
  };
  return {width(sums[0]), width(sums[1])};
}

// Up to 57 bits from `at` on, lowest first, with zeros past the end.
std::uint64_t bits_at(ByteView bytes, std::size_t at) {
  static_assert(std::endian::native == std::endian::little);
  std::uint64_t word = 0;
  if (at / 8 + sizeof(word) <= bytes.size()) {
    std::memcpy(&word, &bytes[at / 8], sizeof(word));
  } else if (at / 8 < bytes.size()) {
    std::memcpy(&word, &bytes[at / 8], bytes.size() - at / 8);
  }
  return word >> (at % 8);
}

}  // namespace

void TightSet::write(Writer& writer) const {
  std::vector<std::uint32_t> counts = set.edges();
  writer.count(counts.size() / 2);
  if (counts.empty()) return;
  for (std::size_t at = counts.size() - 1; at > 0; --at) counts[at] -= counts[at - 1] + 1;
  const RiceWidths widths = widths_for(counts);
  Bytes bits(set.bound() / 8 + sizeof(std::uint64_t));
  std::size_t size = 0;
  for (std::size_t at = 0; at < counts.size(); ++at) {
    const int width = widths[at % 2];
    size += counts[at] >> width;
    std::uint32_t code = (2 * (counts[at] & ((1U << width) - 1)) + 1) << (size % 8);
    for (std::size_t byte = size / 8; code != 0; code >>= 8) bits.at(byte++) |= static_cast<std::uint8_t>(code);
    size += 1 + width;
  }
  bits.resize((size + 7) / 8);
  writer.put_all(widths, bits);
}

TightSet TightSet::read(Reader& reader) {
  const std::uint64_t runs = reader.count();
  if (runs == 0) return {};
  const auto widths = reader.get<RiceWidths>();
  const ByteView bits = reader.raw(reader.count());
  require(runs <= std::min<std::size_t>(4 * bits.size(), Bitmap::kCapacity / 2) &&
              std::max(widths[0], widths[1]) < std::bit_width(Bitmap::kCapacity),
          "a set's member is too large");
  std::vector<std::uint32_t> counts(2 * runs);
  std::size_t size = 0;
  for (std::size_t at = 0; at < counts.size(); ++at) {
    const int width = widths[at % 2];
    const std::size_t begin = size;
    for (; bits_at(bits, size) == 0; size += 56) require(size < 8 * bits.size(), "the bytes end too early");
    size += std::countr_zero(bits_at(bits, size));
    const std::uint64_t count = ((size - begin) << width) | (bits_at(bits, size + 1) & ((1U << width) - 1));
    require(count <= Bitmap::kCapacity, "a set's member is too large");
    counts[at] = count;
    size += 1 + width;
  }
  require((size + 7) / 8 == bits.size() && bits_at(bits, size) == 0 && widths == widths_for(counts),
          "a set is not in its shortest form");
  TightSet read;
  for (std::uint64_t at = 0, end = 0; at < counts.size(); at += 2) {
    const std::uint64_t first = end + counts[at] + (at == 0 ? 0 : 1);
    end = first + counts[at + 1] + 1;
    read.set.add_run(first, end);
  }
  reader.charge(read.set.bound() / 8);
  return read;
}

}  // namespace driftway

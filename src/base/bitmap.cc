#include "base/bitmap.h"

#include <bit>
#include <utility>

namespace driftway {

// Counts for 64 numbers at once, with a word for each binary digit. The counts start where `enough` makes them
// overflow.
Bitmap Bitmap::shared_by(std::size_t enough, std::span<const Bitmap* const> sets) {
  Bitmap shared;
  for (const Bitmap* set : sets) shared.words_.resize(std::max(shared.words_.size(), set->words_.size()));
  std::vector<std::uint64_t> digits(std::bit_width(enough));
  for (std::size_t at = 0; at < shared.words_.size(); ++at) {
    for (std::size_t digit = 0; digit < digits.size(); ++digit) digits[digit] = -((-enough >> digit) & 1);
    for (const Bitmap* set : sets) {
      std::uint64_t carry = at < set->words_.size() ? set->words_[at] : 0;
      for (std::uint64_t& digit : digits) carry &= std::exchange(digit, digit ^ carry);
      shared.words_[at] |= carry;
    }
  }
  shared.trim();
  return shared;
}

void Bitmap::add(std::uint32_t member) {
  require(member < kCapacity, "a set's member is too large");
  if (member / 64 >= words_.size()) words_.resize(member / 64 + 1);
  words_[member / 64] |= std::uint64_t{1} << (member % 64);
}

void Bitmap::add_run(std::uint64_t first, std::uint64_t end) {
  require(end <= kCapacity, "a set's member is too large");
  if (first < end && end > 64 * words_.size()) words_.resize((end + 63) / 64);
  while (first < end) {
    const std::uint64_t taken = std::min(end - first, 64 - first % 64);
    words_[first / 64] |= (~std::uint64_t{0} >> (64 - taken)) << (first % 64);
    first += taken;
  }
}

void Bitmap::remove(std::uint32_t member) {
  if (!has(member)) return;
  words_[member / 64] ^= std::uint64_t{1} << (member % 64);
  trim();
}

std::size_t Bitmap::count() const {
  std::size_t total = 0;
  for (const std::uint64_t word : words_) total += std::popcount(word);
  return total;
}

std::uint32_t Bitmap::bound() const {
  return empty() ? 0 : static_cast<std::uint32_t>(64 * words_.size()) - std::countl_zero(words_.back());
}

std::vector<std::uint32_t> Bitmap::members() const {
  std::vector<std::uint32_t> found;
  found.reserve(count());
  for (std::uint32_t at = 0; at < words_.size(); ++at) {
    for (std::uint64_t word = words_[at]; word != 0; word &= word - 1)
      found.push_back(64 * at + std::countr_zero(word));
  }
  return found;
}

Bitmap Bitmap::lowest(std::size_t most) const {
  Bitmap some;
  for (const std::uint32_t member : members()) {
    if (most-- == 0) break;
    some.add(member);
  }
  return some;
}

Bitmap& Bitmap::operator|=(const Bitmap& other) {
  words_.resize(std::max(words_.size(), other.words_.size()));
  for (std::size_t at = 0; at < other.words_.size(); ++at) words_[at] |= other.words_[at];
  return *this;
}

Bitmap Bitmap::operator-(const Bitmap& other) const {
  Bitmap rest = *this;
  for (std::size_t at = 0; at < std::min(words_.size(), other.words_.size()); ++at) {
    rest.words_[at] &= ~other.words_[at];
  }
  rest.trim();
  return rest;
}

void Bitmap::trim() {
  while (!words_.empty() && words_.back() == 0) words_.pop_back();
}

std::vector<std::uint32_t> Bitmap::edges() const {
  std::vector<std::uint32_t> edges;
  std::uint64_t carry = 0;
  for (std::uint32_t at = 0; at < words_.size(); ++at) {
    for (std::uint64_t flips = words_[at] ^ ((words_[at] << 1) | carry); flips != 0; flips &= flips - 1) {
      edges.push_back(64 * at + std::countr_zero(flips));
    }
    carry = words_[at] >> 63;
  }
  if (carry != 0) edges.push_back(bound());
  return edges;
}

// The number of runs of members, then for each the numbers skipped before it and its length.
void Bitmap::write(Writer& writer) const {
  const std::vector<std::uint32_t> all = edges();
  writer.count(all.size() / 2);
  std::uint32_t previous = 0;
  for (const std::uint32_t edge : all) writer.count(edge - std::exchange(previous, edge));
}

Bitmap Bitmap::read(Reader& reader) {
  Bitmap set;
  std::uint64_t end = 0;
  for (std::uint64_t runs = reader.count(); runs > 0; --runs) {
    const std::uint64_t skipped = reader.count();
    const std::uint64_t length = reader.count();
    require(length > 0 && (skipped > 0 || end == 0), "a set is not in its shortest form");
    end += skipped + length;
    set.add_run(end - length, end);
  }
  reader.charge(8 * set.words_.size());
  return set;
}

void Bitmap::write_shortest(Writer& writer) const {
  if (!is_shorter_as_bits()) return writer.put_all(false, *this);
  Bytes bits((bound() + 7) / 8);
  for (std::size_t at = 0; at < bits.size(); ++at) bits[at] = words_[at / 8] >> (8 * (at % 8));
  writer.put_all(true, bits);
}

Bitmap Bitmap::read_shortest(Reader& reader) {
  const bool as_bits = reader.get<bool>();
  Bitmap set = as_bits ? Bitmap{} : read(reader);
  if (as_bits) {
    const ByteView bits = reader.raw(reader.count());
    require(bits.size() <= kCapacity / 8, "a set's member is too large");
    require(bits.empty() || bits.back() != 0, "a set is not in its shortest form");
    set.words_.resize((bits.size() + 7) / 8);
    for (std::size_t at = 0; at < bits.size(); ++at) set.words_[at / 8] |= std::uint64_t{bits[at]} << (8 * (at % 8));
  }
  require(set.is_shorter_as_bits() == as_bits, "a set is not in its shortest form");
  return set;
}

}  // namespace driftway

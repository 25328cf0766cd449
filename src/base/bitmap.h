#pragma once

#include <cstdint>
#include <vector>

#include "base/codec.h"

namespace driftway {

// A set of small numbers. Nearly full and nearly empty sets, which are the common ones, encode in a few bytes.
class Bitmap {
 public:
  static constexpr std::uint32_t kCapacity = 300'000;  // Every member is below this.

  // The numbers that at least `enough` of the sets have. `enough` is positive.
  static Bitmap shared_by(std::size_t enough, std::span<const Bitmap* const> sets);

  bool has(std::uint32_t member) const {
    return member / 64 < words_.size() && ((words_[member / 64] >> (member % 64)) & 1) != 0;
  }
  void add(std::uint32_t member);
  void add_run(std::uint64_t first, std::uint64_t end);
  void remove(std::uint32_t member);
  bool empty() const { return words_.empty(); }
  std::size_t count() const;
  std::uint32_t bound() const;                 // One more than the largest member, or 0.
  std::vector<std::uint32_t> members() const;  // Ascending.
  std::vector<std::uint32_t> edges() const;    // The first member of each run, and the number after its last.
  Bitmap lowest(std::size_t most) const;

  Bitmap& operator|=(const Bitmap& other);
  Bitmap operator-(const Bitmap& other) const;
  Bitmap operator&(const Bitmap& other) const { return *this - (*this - other); }
  bool operator==(const Bitmap&) const = default;

  void write(Writer& writer) const;
  static Bitmap read(Reader& reader);
  // As runs or as bits, whichever is shorter. So no choice of members costs more than a bit for each number.
  void write_shortest(Writer& writer) const;
  static Bitmap read_shortest(Reader& reader);

 private:
  void trim();
  bool is_shorter_as_bits() const { return (bound() + 7) / 8 < encode(*this).size(); }

  std::vector<std::uint64_t> words_;  // The last is never zero.
};

}  // namespace driftway

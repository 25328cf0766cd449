// Changes one field of an encoded value. Byte mutations seldom empty a list or resize one, since the counts around it
// must change with it.
#pragma once

#include "protocol/common/outbox.h"
#include "tests/fuzz/target.h"

namespace driftway::fuzz {

class Mutator {
 public:
  // With `inflates`, a list or set mostly becomes about as large as a message can hold.
  explicit Mutator(Random& random, bool inflates = false) : random_(random), inflates_(inflates) {}

  bool one_in(std::uint64_t times) { return random_.below(times) == 0; }

  template <typename T>
  void change(T& value) {
    if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(random_.below(static_cast<std::uint64_t>(T::kLast) + 1));
    } else if constexpr (std::integral<T>) {
      using Limits = std::numeric_limits<T>;
      const auto old = static_cast<std::uint64_t>(+value);
      const std::array<std::uint64_t, 7> choices{0,
                                                 old + 1,
                                                 old - 1,
                                                 random_.below(8),
                                                 random_.next(),
                                                 Limits::max(),
                                                 static_cast<std::uint64_t>(Limits::min())};
      value = static_cast<T>(choices[random_.below(choices.size())]);
    } else if constexpr (codec::kIsA<T, std::chrono::duration> || codec::kIsA<T, std::chrono::time_point>) {
      value = decode<T>(mutated<std::int64_t>(encode(value), random_));
    } else if constexpr (codec::kIsA<T, std::optional>) {
      value && !one_in(3) ? change(*value) : value ? value.reset() : void(value = typename T::value_type{});
    } else if constexpr (codec::kIsA<T, std::variant>) {
      std::visit([this](auto& held) { this->change(held); }, value);
    } else if constexpr (std::ranges::range<T>) {
      change_sequence(value);
    } else if constexpr (!std::is_empty_v<T>) {
      std::uint64_t before = random_.below(fields::count<T>());
      for_each_field(value, [&](auto& field) {
        if (before-- == 0) this->change(field);
      });
    }
  }

  void change(Bitmap& set) {
    if (inflates_) return set.add(Bitmap::kCapacity - 1);
    const auto member = static_cast<std::uint32_t>(random_.below(one_in(4) ? Bitmap::kCapacity : 8));
    one_in(8) ? void(set = {}) : set.has(member) ? set.remove(member) : set.add(member);
  }

  void change(Part& part) {
    if (one_in(4)) return change(part.slot);
    change_first_that_fits<Signed<Report>, Signed<Dealing>, Signed<List>, Signed<Change>, Signed<Proposal>,
                           Signed<Vote>, CertifiedVote, Signed<Opening>>(part.bytes);
  }

  // Throws Invalid unless the input begins with a Head. What follows that is kept.
  template <typename Head>
  static Bytes mutated(ByteView input, Random& random) {
    auto head = take_head<Head>(input);
    Mutator(random).change(head);
    return with_head(head, input);
  }

 private:
  static constexpr std::size_t kInflatedBytes = 900'000;

  template <typename Sequence>
  void change_sequence(Sequence& sequence) {
    if constexpr (!codec::kIsArray<Sequence>) {
      if (inflates_ && (sequence.empty() || !one_in(3))) {
        const auto last = sequence.empty() ? typename Sequence::value_type{} : sequence.back();
        return sequence.resize(kInflatedBytes / std::max(encode(last).size(), sizeof(last)), last);
      }
      if (sequence.empty() || one_in(8)) return sequence.resize(random_.below(sequence.size() + 2));
      const auto at = sequence.begin() + static_cast<std::ptrdiff_t>(random_.below(sequence.size()));
      if (one_in(8)) return void(sequence.erase(at));
      if (one_in(8)) return void(sequence.insert(at, typename Sequence::value_type(*at)));
    }
    change(sequence[random_.below(sequence.size())]);
  }

  template <typename... Values>
  void change_first_that_fits(Bytes& bytes) {
    const auto fits = [&]<typename Value>() {
      return !objection_to([&] {
        auto value = decode<Value>(bytes);
        change(value);
        bytes = encode(value);
      });
    };
    if (!(fits.template operator()<Values>() || ...)) change(bytes);
  }

  Random& random_;
  bool inflates_;
};

}  // namespace driftway::fuzz

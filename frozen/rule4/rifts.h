// A rift is what a pair of neighbours takes beyond the time that their claims and lines explain.
#pragma once

#include <array>
#include <vector>

#include "frozen/rule4/constants.h"

namespace driftway::rule4 {

// Deep rifts are rarer than shallow ones, so fewer of them show that chance is not the cause.
inline constexpr std::array kDepths = {kSlowestLine, 2 * kSlowestLine, 4 * kSlowestLine};

struct RiftCount {
  std::int64_t pairs = 0;
  std::array<std::int64_t, kDepths.size()> deeper{};

  void add(Ticks rift) {
    ++pairs;
    for (std::size_t depth = 0; depth < kDepths.size(); ++depth) deeper[depth] += rift > kDepths[depth] ? 1 : 0;
  }
};

// Whether so many hits, or more, come less than once in `odds` runs of these trials.
inline bool is_unlikely(std::int64_t hits, std::int64_t trials, Share rate, std::int64_t odds) {
  constexpr std::int64_t kCertain = std::int64_t{1} << 36;
  std::vector<std::int64_t> at_least(hits + 1);
  at_least.front() = kCertain;
  for (; trials > 0; --trials) {
    for (std::int64_t count = hits; count > 0; --count)
      at_least[count] += times(at_least[count - 1] - at_least[count], rate);
  }
  return at_least.back() * odds <= kCertain;
}

}  // namespace driftway::rule4

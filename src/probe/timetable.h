// When to ask whom.
//
// The window is cut into rounds, and a pair has one burst in each, at a private random time. A burst is usually one
// question, since samples that are close in time are late together. The regular rounds give a pair its samples. The
// spare rounds are used only by pairs that still lack answers. A burst that is overdue is skipped and never made up at
// once: later bursts grow instead, so after a pause a node asks at most twice as fast as usual.
#pragma once

#include <optional>
#include <queue>
#include <span>
#include <vector>

#include "base/random.h"
#include "probe/counts.h"
#include "probe/pacing.h"
#include "probe/pairs.h"
#include "probe/rate_limit.h"

namespace driftway {

inline constexpr int kLeastSamples = 12;
inline constexpr int kRegularRounds = 12;
inline constexpr int kProbeRounds = 16;
inline constexpr int kUsualBurst = kLeastSamples / kRegularRounds;
inline constexpr int kLargestBurst = 2;
static_assert(kLeastSamples / kLargestBurst >= 3, "a minimum is taken over at least three bursts");

inline constexpr Milliseconds kLongestDelay{250};  // Anything later than this is a pause, not a busy moment.
inline constexpr std::uint32_t kRelayClump = 4;    // Questions that may leave back to back.
inline constexpr std::uint32_t kMachineClump = 48;

struct PairTally {
  int asked = 0;  // Less those that were voided.
  int answered = 0;
  Nanoseconds least = Nanoseconds::max();
};

class Timetable {
 public:
  // If `pacing` cannot fit all the pairs between `starts` and `ends`, a random choice of them is never due.
  Timetable(std::span<const ProbePair> pairs, FineTime starts, FineTime ends, const Pacing& pacing,
            const Digest& entropy, ProbeCounts& counts);

  // A pair to ask now, if any. `tallies` are by pair.
  std::optional<std::uint32_t> take(FineTime now, std::span<const PairTally> tallies);
  FineTime next_due() const;

 private:
  struct Turn {
    FineTime at;  // `due`, or later if its relay's limit has held it back.
    FineTime due;
    std::uint32_t pair = 0;
    std::uint32_t task = 0;
    int round = 0;
    int burst_left = 0;  // Zero until the burst begins.
    bool operator>(const Turn& other) const { return at > other.at; }
  };

  void book_burst(Turn turn, int round, FineTime now);

  FineTime starts_;
  Nanoseconds round_;
  Nanoseconds burst_gap_;
  Random random_;
  ProbeCounts& counts_;
  RateLimit machine_limit_;
  std::vector<RateLimit> relay_limits_;  // By task.
  std::priority_queue<Turn, std::vector<Turn>, std::greater<>> turns_;
};

}  // namespace driftway

// When to ask whom.
//
// A pair's time is cut into rounds, and it gets one turn in each, at a private random time: one question to each of
// the partner's addresses. A pair's turns go singly, since samples that are close in time are late together. The
// regular rounds give a pair its samples. The spare rounds are half as long, and are used only by pairs that still lack
// answers. A pair whose quickest answers disagree has probably had none that did not wait for a core or a line. It gets
// extra turns in that time instead, as far as the node has rate to spare.
//
// A node that asks often enough to fill a line or a core may be the cause of that wait. It does the opposite, and
// spreads fewer turns over the rest of its window.
//
// The pairs of a batch share that time, and nothing else: each is booked, limited, skipped and dropped by itself.
//
// A question that is overdue is skipped and never made up at once. The pair's later rounds shrink instead: to half, or
// further if that is too slow for the time that is left, but never beyond the pace of a node that has started late.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/random.h"
#include "probe/batches.h"
#include "probe/counts.h"
#include "probe/pacing.h"
#include "probe/pairs.h"
#include "probe/rate_limit.h"

namespace driftway {

inline constexpr int kLeastSamples = 12;
inline constexpr int kLeastSamplesIfShort =
    4;  // Of time. The quickest of so few is a little longer, but better than none.
inline constexpr int kProbeRounds = 16;
inline constexpr int kExtraTurns = 32;

inline constexpr Milliseconds kLongestDelay{250};  // Anything later than this is a pause, not a busy moment.
inline constexpr Milliseconds kLongestHold{2};     // An answer that waits this long looks 200 km farther off.
inline constexpr std::uint32_t kRelayClump = 4;    // Questions that may leave back to back.
inline constexpr std::uint32_t kMachineClump = 48;
static_assert(kLargestBatch * kFamilies <= kMachineClump);

struct PairRecord {
  struct Samples {
    int answered = 0;
    std::array<Nanoseconds, 3> quickest{Nanoseconds::max(), Nanoseconds::max(), Nanoseconds::max()};  // In order.

    void add(Nanoseconds time);
    Nanoseconds least() const { return quickest.front(); }
    bool disagree() const;
  };

  int asked = 0;              // Turns.
  ByFamily<Samples> samples;  // By the partner's endpoint.
};

class Timetable {
 public:
  struct Window {
    FineTime starts;
    FineTime ends;
    FineTime overtime_ends;  // For pairs that have fallen behind.
  };

  // If `pacing` cannot fit even the fewest turns of all pairs into the window, a random choice of them is never due.
  Timetable(std::span<const ProbePair> pairs, const Window& window, const Pacing& pacing, const Digest& entropy,
            ProbeCounts& counts);

  // The least with which every pair gets its samples.
  static Pacing pacing_for(std::span<const ProbePair> pairs, const Window& window);

  // A pair whose turn it is now, if any. `records` are by pair.
  std::optional<std::uint32_t> take(FineTime now, std::span<const PairRecord> records);
  FineTime next_due() const;
  bool is_over() const { return turns_.empty(); }

  // For good, once answers wait in a queue. It does nothing if the node asks too seldom to have caused that.
  void slow_down();
  bool has_slowed_down() const { return has_slowed_down_; }

  // Turns fall due at secret and random times, so they wait for the thread as long as partners' questions do. If over
  // three in four wait too long, then so do all the questions of many a partner.
  bool is_starved() const { return 4 * held_turns_ > 3 * due_turns_; }

 private:
  struct Turn {
    FineTime due;
    FineTime round_ends;
    Nanoseconds round{};
    std::uint32_t pair = 0;
    std::uint32_t task = 0;
    std::uint32_t questions = 0;
    bool is_extra = false;

    // Partners can bring extra turns about, and those fall close together, so they do not show starving.
    bool is_sampled_at(FineTime at) const { return due == at && !is_extra; }
  };

  Nanoseconds round_for(int lacking, FineTime starts, FineTime limit) const;
  FineTime time_in_round(const Turn& turn, int asked);
  void book(Turn turn, int asked, FineTime now);
  std::optional<Nanoseconds> slowed_round(int asked, FineTime starts) const;
  void book_in_round(Turn turn, int asked, FineTime starts);
  bool wants_extra_turn(const PairRecord& record, int asked) const;
  void book_extra(Turn turn, int asked, FineTime now);
  void queue(const Turn& turn, FineTime at);
  Turn draw_next();
  void count_held_turns(FineTime now);

  Window window_;
  Nanoseconds usual_round_;
  Nanoseconds extra_round_{};
  Nanoseconds shortest_round_{1};  // In which the rate limits let every pair have a question,
  std::int64_t pairs_ = 0;         // of those that have not been given up.
  bool can_fill_a_queue_ = false;
  bool has_slowed_down_ = false;
  FineTime looked_at_;
  std::size_t due_turns_ = 0;
  std::size_t held_turns_ = 0;  // For longer than kLongestHold.
  Random random_;
  ProbeCounts& counts_;
  std::int64_t batch_size_ = 1;
  std::vector<Batches> batches_;                    // By how many turns a pair has had.
  std::vector<std::vector<FineTime>> batch_times_;  // By that, and by batch. The last that was drawn.
  RateLimit machine_limit_;
  FineTime resumes_at_;                          // Once that limit is used up, it is left to refill for a whole batch.
  std::vector<RateLimit> relay_limits_;          // By task.
  std::map<FineTime, std::vector<Turn>> turns_;  // By when they are due, or later if a relay's limit holds them back.
};

}  // namespace driftway

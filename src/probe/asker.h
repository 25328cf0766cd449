// Asks one plan's questions and keeps the least round trip to each partner.
//
// A time can only be too long. It starts before the question is built, it ends at an answer that repeats a nonce which
// was secret until then, and it is thrown away if the clock stepped in between.
#pragma once

#include <deque>

#include "probe/timetable.h"

namespace driftway {

inline constexpr Milliseconds kAnswerWait{1500};

class Asker {
 public:
  struct Question {
    std::uint32_t pair = 0;
    Probe probe;
  };

  Asker(const ProbePlan& plan, std::span<const ProbePair> pairs, const Pacing& pacing, FineTime now,
        const Digest& entropy, ProbeCounts& counts);

  // Its time starts at `now`.
  std::optional<Question> next_question(FineTime now);
  void last_question_was_not_sent();

  // `answer` is authentic.
  void answered(std::uint32_t pair, const Probe& answer, FineTime at);

  void host_lost_packets(std::uint32_t host, FineTime now);  // Silence towards its open questions now proves nothing.
  void void_open_questions();

  std::optional<ProbeResults> take_results(FineTime now);  // Once, when the asking has ended.
  FineTime wake_at() const;

 private:
  struct Sent {
    FineTime at;
    Nonce nonce;
    std::uint32_t pair = 0;
    bool open = true;
  };

  FineTime ends_at() const;
  void expire(FineTime now);
  void void_question(Sent& sent);

  std::span<const ProbePair> pairs_;
  ProbeCounts& counts_;
  FineTime ends_;
  FineTime overtime_ends_;
  std::optional<ProbeResults> results_;  // All "not asked" until the end.
  Timetable timetable_;
  Random nonces_;
  std::vector<PairTally> tallies_;     // By pair.
  std::vector<FineTime> last_losses_;  // By host.
  std::deque<Sent> sent_;              // By serial. Its first is open.
  std::uint32_t first_serial_ = 0;
  FineTime last_ran_;
  FineTime last_sample_at_;  // Of a question that its pair cannot do without.
};

}  // namespace driftway

// Asks one plan's questions and keeps the least round trip to each partner.
//
// A time can only be too long. It starts before the question is built, it ends at an answer that repeats a nonce which
// was secret until then, and it is thrown away if the clock stepped in between.
//
// Nothing that a partner does makes it "not asked". A question counts from when it falls due, whatever becomes of it:
// the partner chose its destination, and anyone can fill a socket. Only four things excuse the asker, and none is
// about one partner. It ran out of time; or it was cut off, which a single partner that answers disproves; or it was
// starved of CPU; or a queue spoiled its times with most of its strangers, whom no liar can choose. In the last two
// cases it answers late as well, and the rule takes a pair's slower time, so its word would be a wrong one.
#pragma once

#include <deque>
#include <map>

#include "probe/queueing.h"
#include "probe/shortfall.h"
#include "probe/timetable.h"

namespace driftway {

inline constexpr Milliseconds kAnswerWait{1500};

class Asker {
 public:
  struct Question {
    std::uint32_t pair = 0;
    Endpoint to;
    Probe probe;
  };

  Asker(const ProbePlan& plan, std::span<const ProbePair> pairs, const Pacing& pacing, FineTime now,
        const Digest& entropy, ProbeCounts& counts);

  // Its time starts at `now`.
  std::optional<Question> next_question(FineTime now);

  // `answer` is authentic.
  void answered(std::uint32_t pair, const Probe& answer, Families family, FineTime at);

  void expect(std::uint32_t pair, const Probe& answer) const;  // As Prober::expect. It may be forged.

  void shorten(FineTime ends, FineTime overtime_ends);  // Turns that fall after that are not taken.

  void void_open_questions();  // Their answers will be ignored.

  std::optional<ProbeResults> take_results(FineTime now);    // Once, when the asking has ended.
  const Shortfall& shortfall() const { return shortfall_; }  // Once the results are taken.
  FineTime wake_at() const;

 private:
  struct Sent {
    FineTime at;
    Nonce nonce;
    std::uint32_t pair = 0;
    std::uint32_t endpoint = 0;  // A place in the pair's.
    bool open = true;
  };

  FineTime ends_at() const;
  void expire(FineTime now);
  void watch_queue(const Sent& sent, Nanoseconds waited);
  void void_question(Sent& sent);
  std::vector<Families> connected_tasks() const;
  RoundTrip round_trip_of(std::size_t pair, const std::vector<Families>& connected) const;

  std::span<const ProbePair> pairs_;
  ProbeCounts& counts_;
  bool tells_ipv6_alone_;
  std::map<RelayIndex, std::size_t> hosted_;  // Their tasks.
  FineTime ends_;
  FineTime overtime_ends_;
  std::optional<ProbeResults> results_;  // All "not asked" until the end.
  Shortfall shortfall_;
  Timetable timetable_;
  Queueing queueing_;
  Random nonces_;
  std::vector<PairRecord> records_;  // By pair.
  std::deque<Sent> sent_;            // By serial. Its first is open.
  std::uint32_t first_serial_ = 0;
  std::uint32_t turn_ = 0;          // The pair whose turn it is,
  std::uint32_t left_in_turn_ = 0;  // and its questions that are still to go.
  FineTime last_ran_;
  FineTime last_sample_at_;  // Of a question that its pair cannot do without.
};

}  // namespace driftway

#include "probe/timetable.h"

namespace driftway {
namespace {

constexpr int kBookedPercent = 85;  // Of a rate limit. Random times need the rest as slack.
constexpr int kRoundsInHand = (kProbeRounds - kLeastSamples) / 2;  // The time that the spare rounds take.
// These go at half of the rate limit at most, since the line also carries the answers to the partners' questions. Only
// a pair's quickest answer counts, so the later rounds may then fill it.
constexpr int kSlowRounds = kRoundsInHand;
constexpr int kRatePerExtraQuestion = 8;
constexpr Milliseconds kWidestAgreement{1};
constexpr std::uint32_t kLeastRateThatQueues = 500;  // Of questions. With the partners', 0.6 Mbit/s each way.
constexpr int kSlowdown = 3;                         // Then a pair has about seven turns in all.

Nanoseconds time_for(std::int64_t questions, std::uint32_t per_second) {
  return questions * Nanoseconds{Seconds{1}} * 100 / (std::int64_t{kBookedPercent} * per_second);
}

Nanoseconds usual_round_of(const Timetable::Window& window) {
  return (window.ends - window.starts) / (kLeastSamples + kRoundsInHand);
}

}  // namespace

void PairRecord::Samples::add(Nanoseconds time) {
  ++answered;
  for (Nanoseconds& kept : quickest) {
    if (time < kept) std::swap(time, kept);
  }
}

bool PairRecord::Samples::disagree() const {
  return answered >= std::ssize(quickest) && quickest.back() - quickest.front() > kWidestAgreement;
}

Pacing Timetable::pacing_for(std::span<const ProbePair> pairs, const Window& window) {
  const auto rate_for = [round = std::max(usual_round_of(window), Nanoseconds{1})](std::int64_t questions) {
    const std::int64_t rate = time_for(questions + kFamilies, 1) / round + 1;
    return static_cast<std::uint32_t>(std::min<std::int64_t>(rate, std::numeric_limits<std::uint32_t>::max()));
  };
  std::map<std::uint32_t, std::int64_t> by_task;
  std::int64_t most = 0;
  std::int64_t all = 0;
  for (const ProbePair& pair : pairs) {
    most = std::max(most, by_task[pair.task] += std::ssize(pair.endpoints));
    all += std::ssize(pair.endpoints);
  }
  return {rate_for(most), rate_for(all)};
}

Timetable::Timetable(std::span<const ProbePair> pairs, const Window& window, const Pacing& pacing,
                     const Digest& entropy, ProbeCounts& counts)
    : window_(window),
      usual_round_(usual_round_of(window)),
      random_(entropy, "probe-times"),
      counts_(counts),
      machine_limit_(pacing.machine_questions_per_second, kMachineClump) {
  const std::size_t tasks = pairs.empty() ? 0 : std::ranges::max(pairs, {}, &ProbePair::task).task + 1;
  relay_limits_.assign(tasks, RateLimit(pacing.relay_questions_per_second, kRelayClump));
  batch_size_ = static_cast<std::int64_t>(batch_size_for(tasks));
  batches_ = draw_batches(pairs, batch_size_, kProbeRounds, random_);
  for (const Batches& batches : batches_) batch_times_.emplace_back(batches.count, FineTime::min());
  std::vector<std::int64_t> booked(tasks);
  std::int64_t all_booked = 0;
  std::vector<Turn> first;
  for (const std::uint32_t pair : random_.permutation(pairs.size())) {
    const std::uint32_t task = pairs[pair].task;
    // Room for the most questions, so that a second address does not make a partner likelier to be left out.
    const Nanoseconds needed = std::max(time_for(booked[task] + kFamilies, pacing.relay_questions_per_second),
                                        time_for(all_booked + kFamilies, pacing.machine_questions_per_second));
    if (needed * kLeastSamplesIfShort > window.overtime_ends - window.starts) continue;
    const auto questions = static_cast<std::uint32_t>(pairs[pair].endpoints.size());
    booked[task] += questions;
    all_booked += questions;
    shortest_round_ = std::max(shortest_round_, needed);
    first.push_back({.round_ends = window.starts, .pair = pair, .task = task, .questions = questions});
  }
  pairs_ = std::ssize(first);
  can_fill_a_queue_ = time_for(all_booked, kLeastRateThatQueues) > std::max(usual_round_, shortest_round_);
  extra_round_ = std::max(usual_round_ * kRoundsInHand / kExtraTurns, shortest_round_ * kRatePerExtraQuestion);
  for (const Turn& turn : first) book(turn, 0, window.starts);
}

Nanoseconds Timetable::round_for(int lacking, FineTime starts, FineTime limit) const {
  const auto to_end_by = [&](FineTime end) { return (end - starts) / (lacking + kRoundsInHand); };
  const Nanoseconds gentle = std::clamp(to_end_by(window_.ends), usual_round_ / 2, usual_round_);
  return std::min(gentle, to_end_by(limit));
}

// A round never starts in the past, so a time that is shared is one at which nothing has been sent yet.
FineTime Timetable::time_in_round(const Turn& turn, int asked) {
  const FineTime starts = turn.round_ends - turn.round;
  const int round = asked % kProbeRounds;
  FineTime& shared = batch_times_[round][batches_[round].by_pair[turn.pair]];
  if (shared < starts || shared >= turn.round_ends) shared = starts + Nanoseconds{random_.below(turn.round.count())};
  return shared;
}

// A pair that can no longer get the fewest samples leaves the time to those that can.
void Timetable::book(Turn turn, int asked, FineTime now) {
  const FineTime starts = std::max(turn.round_ends, now);
  if (has_slowed_down_) {
    if (const std::optional<Nanoseconds> round = slowed_round(asked, starts)) {
      turn.round = *round;
      return book_in_round(turn, asked, starts);
    }
    if (asked >= kLeastSamplesIfShort) return;
  }
  const int lacking = kLeastSamples - asked;
  const bool has_lost_time = lacking > 0 || turn.round_ends > window_.ends;
  const FineTime limit = has_lost_time ? window_.overtime_ends : window_.ends;
  turn.round = std::max(lacking > 0 ? round_for(lacking, starts, limit) : std::min(turn.round, usual_round_ / 2),
                        shortest_round_);
  if (asked >= kProbeRounds || starts + std::max(kLeastSamplesIfShort - asked, 1) * turn.round > limit) {
    if (asked < kLeastSamplesIfShort) shortest_round_ -= shortest_round_ / pairs_--;
    return;
  }
  if (asked < kSlowRounds && starts + (kLeastSamplesIfShort + kSlowRounds - asked + 1) * shortest_round_ <= limit) {
    turn.round = std::max(turn.round, 2 * shortest_round_);
  }
  book_in_round(turn, asked, starts);
}

void Timetable::book_in_round(Turn turn, int asked, FineTime starts) {
  turn.round_ends = starts + turn.round;
  turn.due = time_in_round(turn, asked);
  queue(turn, turn.due);
}

void Timetable::slow_down() {
  if (can_fill_a_queue_ && !std::exchange(has_slowed_down_, true)) counts_.add(ProbeEvent::kSlowdown);
}

// The rest of the window is cut evenly, and holds the fewest turns. Empty if it is too short to go any slower.
std::optional<Nanoseconds> Timetable::slowed_round(int asked, FineTime starts) const {
  const Nanoseconds usual = std::max(usual_round_, shortest_round_);
  const Nanoseconds slow = kSlowdown * usual;
  const Nanoseconds left = window_.ends - starts;
  const std::int64_t rounds = std::max<std::int64_t>((left + slow / 2) / slow, kLeastSamplesIfShort - asked);
  if (asked >= kProbeRounds || rounds <= 0 || left < rounds * usual) return std::nullopt;
  return left / rounds;
}

// In a short window an extra round would be longer than a spare one, so there are none.
bool Timetable::wants_extra_turn(const PairRecord& record, int asked) const {
  return asked >= kLeastSamples && asked < kLeastSamples + kExtraTurns && extra_round_ < usual_round_ / 2 &&
         std::ranges::any_of(record.samples, &PairRecord::Samples::disagree);
}

void Timetable::book_extra(Turn turn, int asked, FineTime now) {
  turn.is_extra = true;
  turn.round = extra_round_;
  turn.round_ends = std::max(turn.round_ends, now) + turn.round;
  if (turn.round_ends > window_.ends) return;
  turn.due = time_in_round(turn, asked);
  queue(turn, turn.due);
}

void Timetable::queue(const Turn& turn, FineTime at) {
  std::vector<Turn>& together = turns_[at];
  together.reserve(batch_size_);
  together.push_back(turn);
}

// A batch leaves in a fresh order, so that none of its pairs is always last.
Timetable::Turn Timetable::draw_next() {
  std::vector<Turn>& together = turns_.begin()->second;
  const Turn turn = std::exchange(together[random_.below(together.size())], together.back());
  together.pop_back();
  if (turn.is_sampled_at(turns_.begin()->first)) ++due_turns_;
  if (together.empty()) turns_.erase(turns_.begin());
  return turn;
}

// Waiting for a rate limit does not count.
void Timetable::count_held_turns(FineTime now) {
  const FineTime since = std::max(std::exchange(looked_at_, now), resumes_at_);
  for (auto at = turns_.upper_bound(since); at != turns_.end() && now - at->first > kLongestHold; ++at) {
    held_turns_ += std::ranges::count_if(at->second, [&](const Turn& turn) { return turn.is_sampled_at(at->first); });
  }
}

std::optional<std::uint32_t> Timetable::take(FineTime now, std::span<const PairRecord> records) {
  count_held_turns(now);
  while (next_due() <= now) {
    const Turn turn = draw_next();
    const PairRecord& record = records[turn.pair];
    RateLimit& relay_limit = relay_limits_[turn.task];
    const auto has_enough = [](const PairRecord::Samples& each) { return each.answered >= kLeastSamples; };
    if (std::ranges::all_of(record.samples, has_enough) && !wants_extra_turn(record, record.asked)) continue;
    if (now - turn.due > kLongestDelay) {
      counts_.add(ProbeEvent::kBurstSkipped);
      book(turn, record.asked, now);
      continue;
    }
    if (relay_limit.allows_at() > now) {
      queue(turn, relay_limit.allows_at());
      continue;
    }
    relay_limit.take(now, turn.questions);
    machine_limit_.take(now, turn.questions);
    if (machine_limit_.allows_at() > now) resumes_at_ = machine_limit_.allows_at(batch_size_);
    const int asked = record.asked + 1;
    wants_extra_turn(record, asked) ? book_extra(turn, asked, now) : book(turn, asked, now);
    return turn.pair;
  }
  return std::nullopt;
}

FineTime Timetable::next_due() const {
  return turns_.empty() ? FineTime::max() : std::max(turns_.begin()->first, resumes_at_);
}

}  // namespace driftway

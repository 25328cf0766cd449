#include "probe/timetable.h"

namespace driftway {
namespace {

constexpr Milliseconds kWidestBurstGap{20};  // Long enough for a passing queue to drain.
constexpr int kBookedPercent = 85;           // Of a rate limit. Random times need the rest as slack.

std::int64_t pairs_that_fit(std::uint32_t per_second, Nanoseconds round) {
  const std::int64_t questions = std::chrono::floor<Milliseconds>(round).count() * per_second / 1000;
  return questions * kBookedPercent / 100 / kUsualBurst;
}

int burst_size(const PairTally& tally, int round) {
  const int rounds_left = std::max(kRegularRounds - round, 1);
  return std::clamp((kLeastSamples - tally.asked + rounds_left - 1) / rounds_left, kUsualBurst, kLargestBurst);
}

}  // namespace

Timetable::Timetable(std::span<const ProbePair> pairs, FineTime starts, FineTime ends, const Pacing& pacing,
                     const Digest& entropy, ProbeCounts& counts)
    : starts_(starts),
      round_((ends - starts) / kProbeRounds),
      burst_gap_(std::min<Nanoseconds>(kWidestBurstGap, round_ / 8)),
      random_(entropy, "probe-times"),
      counts_(counts),
      machine_limit_(pacing.machine_questions_per_second, kMachineClump) {
  const std::size_t tasks = pairs.empty() ? 0 : pairs.back().task + 1;
  relay_limits_.assign(tasks, RateLimit(pacing.relay_questions_per_second, kRelayClump));
  std::vector<std::int64_t> relay_room(tasks, pairs_that_fit(pacing.relay_questions_per_second, round_));
  std::int64_t machine_room = pairs_that_fit(pacing.machine_questions_per_second, round_);
  for (const std::uint32_t pair : random_.permutation(pairs.size())) {
    const std::uint32_t task = pairs[pair].task;
    if (machine_room <= 0 || relay_room[task] <= 0) continue;
    --machine_room;
    --relay_room[task];
    book_burst({.pair = pair, .task = task}, 0, starts);
  }
}

void Timetable::book_burst(Turn turn, int round, FineTime now) {
  const auto choices = static_cast<std::uint64_t>((round_ - burst_gap_).count());
  for (; round < kProbeRounds; ++round) {
    const FineTime due = starts_ + round * round_ + Nanoseconds{random_.below(choices)};
    if (due < now) continue;  // Drawing again from what is left would crowd the end of the round.
    turns_.push({due, due, turn.pair, turn.task, round, 0});
    return;
  }
}

std::optional<std::uint32_t> Timetable::take(FineTime now, std::span<const PairTally> tallies) {
  while (next_due() <= now) {
    Turn turn = turns_.top();
    turns_.pop();
    const PairTally& tally = tallies[turn.pair];
    RateLimit& relay_limit = relay_limits_[turn.task];
    if (tally.answered >= kLeastSamples) continue;
    if (now - turn.due > kLongestDelay) {
      counts_.add(ProbeEvent::kBurstSkipped);
      book_burst(turn, turn.round + 1, now);
      continue;
    }
    if (relay_limit.allows_at() > now) {
      turn.at = relay_limit.allows_at();
      turns_.push(turn);
      continue;
    }
    relay_limit.take(now);
    machine_limit_.take(now);
    if (turn.burst_left == 0) turn.burst_left = burst_size(tally, turn.round);
    if (--turn.burst_left > 0) {
      turn.at = turn.due = now + burst_gap_;
      turns_.push(turn);
    } else {
      book_burst(turn, turn.round + 1, now);
    }
    return turn.pair;
  }
  return std::nullopt;
}

FineTime Timetable::next_due() const {
  return turns_.empty() ? FineTime::max() : std::max(turns_.top().at, machine_limit_.allows_at());
}

}  // namespace driftway

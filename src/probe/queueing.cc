#include "probe/queueing.h"

namespace driftway {
namespace {

constexpr Milliseconds kWidestJitter{3};
constexpr std::size_t kFewestStrangers = 9;  // A relay has 12. With 15%, colluders are so many once in 200,000 epochs.

}  // namespace

Queueing::Queueing(std::span<const ProbePair> pairs)
    : pairs_(pairs), strangers_(std::ranges::count_if(pairs, &ProbePair::is_stranger)), has_waited_(pairs.size()) {}

void Queueing::note(std::uint32_t pair, const PairRecord::Samples& earlier, Nanoseconds time) {
  if (!pairs_[pair].is_stranger || earlier.answered == 0) return;
  if (has_waited_[pair]) --waiting_;
  has_waited_[pair] = time - earlier.least() > kWidestJitter;
  if (has_waited_[pair]) ++waiting_;
}

bool Queueing::has_spoiled(std::span<const PairRecord> records) const {
  std::array<std::size_t, 2> all{};  // The settled, and the others.
  std::array<std::size_t, 2> strangers{};
  for (std::size_t pair = 0; pair < pairs_.size(); ++pair) {
    const PairRecord::Samples& samples = records[pair].samples.front();
    if (samples.answered == 0) continue;
    const std::size_t kind = samples.quickest[1] - samples.least() > kLongestHold ? 1 : 0;
    ++all[kind];
    if (pairs_[pair].is_stranger) ++strangers[kind];
  }
  return outnumber_colluders(strangers[1]) && strangers[1] > 2 * strangers[0] && all[1] > 2 * all[0];
}

bool Queueing::outnumber_colluders(std::size_t strangers) const {
  return strangers >= kFewestStrangers && 3 * strangers > strangers_;
}

}  // namespace driftway

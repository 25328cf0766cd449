#include "frozen/rule4/proofs.h"

#include <limits>

namespace driftway::rule4 {
namespace {

std::int64_t colluders_of(const Evidence& evidence) { return (evidence.size() * kColluders + kWhole - 1) / kWhole; }

}  // namespace

// Each of the relay's picks is a colluder with a chance of at most colluders / pool, and each pick of each colluder is
// the relay with one of at most 1 / pool. This adds up those trials exactly, but that every chance is rounded up.
std::int64_t unlikely_count(std::int64_t colluders, std::int64_t picks, std::int64_t pool, std::int64_t odds,
                            bool is_in_pool) {
  constexpr std::int64_t kNever = std::numeric_limits<std::int64_t>::max();
  constexpr std::uint64_t kCertain = std::uint64_t{1} << 38;
  constexpr std::uint64_t kTrial = std::uint64_t{1} << 24;
  if (pool <= colluders) return kNever;
  std::array<std::uint64_t, kMostPartners / 2> at_least{kCertain};  // The chance of each count or more.
  const auto add_trials = [&](std::int64_t trials, std::int64_t hits) {
    const std::uint64_t chance = (hits * kTrial + pool - 1) / pool;
    for (; trials > 0; --trials) {
      for (std::size_t count = at_least.size() - 1; count > 0; --count)
        at_least[count] = (at_least[count - 1] * chance + at_least[count] * (kTrial - chance) + kTrial - 1) / kTrial;
    }
  };
  add_trials(picks, colluders);
  if (is_in_pool) add_trials(picks * colluders, 1);
  const auto* rare = std::ranges::find_if(at_least, [odds](std::uint64_t chance) { return chance * odds <= kCertain; });
  return rare == at_least.end() ? kNever : rare - at_least.begin();
}

Proofs::Proofs(const Evidence& evidence, const Draw& draw)
    : evidence_(evidence), jurors_needed_(unlikely_count(colluders_of(evidence), kJurors, draw.jury_pool, kProofOdds)) {
  const auto witnesses =
      std::ranges::count_if(evidence.subjects, [](const Subject& each) { return each.standing.witness; });
  for (const bool is_witness : {false, true})
    strangers_needed_[is_witness] =
        unlikely_count(colluders_of(evidence), kStrangers[is_witness], witnesses, kRejectionOdds, is_witness);
}

// A juror's time puts the answering host in a disc around that juror. It counts only if all of that disc is within
// kFalseKm of the claim, so several far hosts do no better than one.
bool Proofs::is_proven(std::uint32_t relay) const {
  const auto confirms = [&](const Timing& timing) {
    return timing.juror && timing.heard && timing.km + kRoundingKm < kFalseKm &&
           timing.said < rounded_down(evidence_.fastest(kFalseKm - kRoundingKm - timing.km));
  };
  return std::ranges::count_if(evidence_.timings_of(relay), confirms) >= jurors_needed_;
}

bool Proofs::beats_light(std::uint32_t relay) const {
  const auto accuses = [](const Timing& timing) { return timing.stranger && timing.heard && timing.early; };
  return std::ranges::count_if(evidence_.timings_of(relay), accuses) >=
         strangers_needed_[evidence_.standing(relay).witness];
}

}  // namespace driftway::rule4

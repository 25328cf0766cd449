#include "frozen/rule1/charges.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/parallel.h"

namespace driftway::rule1 {
namespace {

// An exposed cohort's pair with a witness of another cohort in its region.
struct Ballot {
  const Timing* timing = nullptr;
  std::uint32_t cohort = 0;  // The witness's.
  std::uint16_t voice = 0;
};

struct Case {
  std::uint32_t cohort = 0;
  std::vector<Ballot> ballots;
};

// The n pairs with one side share a route, so they weigh √n, and never more than that side has relays.
std::vector<Case> open_cases(const Evidence& evidence, const Cohorts& cohorts) {
  std::vector<Case> cases;
  std::vector<std::int64_t> pairs(cohorts.sides.size());
  std::vector<std::uint16_t> voices(cohorts.sides.size());
  for (std::uint32_t cohort = 0; cohort < cohorts.all.size(); ++cohort) {
    if (cohorts.all[cohort].kind != Cohort::Kind::kExposed) continue;
    std::vector<Ballot>& ballots = cases.emplace_back(cohort).ballots;
    for (const std::uint32_t relay : cohorts.all[cohort].relays) {
      for (const Timing& timing : evidence.timings_of(relay)) {
        const std::uint32_t other = cohorts.cohort_of[timing.witness];
        if (other == cohort || !timing.votes()) continue;
        ballots.push_back({&timing, other});
        ++pairs[cohorts.side_of[timing.witness]];
      }
    }
    for (Ballot& ballot : ballots) {
      const std::uint32_t side = cohorts.side_of[ballot.timing->witness];
      if (const std::int64_t alike = std::exchange(pairs[side], 0); alike > 0) {
        const auto root = static_cast<std::int64_t>(square_root(square(Rivals::kFullVoice) * alike));
        voices[side] = std::max<std::int64_t>(std::min(root, Rivals::kFullVoice * cohorts.sides[side].size) / alike, 1);
      }
      ballot.voice = voices[side];
    }
  }
  return cases;
}

std::int64_t memory_of(const Evidence& evidence, const Cohort& cohort) {
  std::int64_t sum = 0;
  for (const std::uint32_t relay : cohort.relays) {
    const Standing& standing = evidence.subjects[relay].standing;
    if (standing.streak > 0) sum -= kMemory;
    if (standing.was_refused_within(kMemoryEpochs)) sum += kMemory;
  }
  return sum / cohort.size();
}

std::int64_t late_share(const Case& exposed, const std::vector<bool>& heard) {
  std::int64_t all = kPresumedPairs * Rivals::kFullVoice;
  std::int64_t late = all / 10;
  for (const Ballot& ballot : exposed.ballots) {
    if (!heard[ballot.cohort] || !ballot.timing->from_other_town()) continue;
    all += ballot.voice;
    late += ballot.timing->late ? ballot.voice : 0;
  }
  return kWhole * late / all;
}

// In its own towns only proven cohorts vote, since any other is a party to the dispute.
std::int64_t proof_share(const Case& exposed, const Evidence& evidence, const Rivals& rivals,
                         const std::vector<bool>& trusted, const std::vector<bool>& proven) {
  Tally tally(rivals);
  for (const Ballot& ballot : exposed.ballots) {
    if ((ballot.timing->from_other_town() ? trusted : proven)[ballot.cohort]) {
      tally.add(ballot.timing->offset, evidence.testimony(*ballot.timing), ballot.voice);
    }
  }
  return tally.proof();
}

// The charge at which a cohort with no record is refused. Late crowds beyond what bad routes explain are evidence of
// more like them, with better hosts.
std::int64_t refusal_bar(const Cohorts& cohorts, const std::vector<Case>& cases, const Charges& charges) {
  const std::int64_t roster = std::ssize(cohorts.cohort_of);
  std::int64_t surplus = -kUsualLate * roster;
  for (const Case& exposed : cases) {
    const Charge& charge = charges.of[exposed.cohort];
    if (charge.outvoted || charge.from_outside() < kWhole) continue;
    surplus += std::min(kWhole * cohorts.all[exposed.cohort].size(), kUsualLate * roster);
  }
  return kWhole - std::clamp<std::int64_t>(kWhole * surplus / (kSurplusRange * roster + 1), 0, kWhole);
}

// The refused cannot be many more than the colluders, and the strays who are present have used up some of that
// room. The outvoted go first, and then the most charged. Both parties to a dispute may be refused though only one
// lies, so the larger takes less room by its opponents, down to half.
void refuse(const Cohorts& cohorts, const Dissent& dissent, const std::vector<Case>& cases, Charges& charges) {
  std::int64_t room = kCeiling * std::ssize(cohorts.cohort_of) / kWhole;
  for (const Cohort& cohort : cohorts.all) {
    if (cohort.kind == Cohort::Kind::kStray && cohorts.present[cohort.relays.front()]) --room;
  }
  const std::int64_t bar = refusal_bar(cohorts, cases, charges);
  std::vector<std::uint32_t> list;
  for (const Case& exposed : cases) {
    const Charge& charge = charges.of[exposed.cohort];
    if (charge.total() >= (charge.memory < 0 ? kWhole : bar)) list.push_back(exposed.cohort);
  }
  std::ranges::sort(list, {}, [&](std::uint32_t cohort) {
    return std::tuple(!charges.of[cohort].outvoted, -charges.of[cohort].total(), cohort);
  });
  for (const std::uint32_t cohort : list) {
    const Cohort& refused = cohorts.all[cohort];
    const std::int64_t opponents = charges.of[cohort].outvoted ? 0 : dissent.opponents(refused);
    const std::int64_t needed = refused.size() - std::min(opponents, refused.size() / 2);
    // The ceiling protects those whom a few can dispute, and not those whom their own towns outnumber.
    if (needed > room && !charges.of[cohort].outvoted) continue;
    room -= needed;
    charges.accepted[cohort] = charges.proven[cohort] = false;
  }
}

}  // namespace

Charges bring_charges(const LatencyModel& model, const Evidence& evidence, const Cohorts& cohorts, Dissent& dissent) {
  const std::vector<Case> cases = open_cases(evidence, cohorts);
  Charges charges{.of = std::vector<Charge>(cohorts.all.size())};
  for (const Cohort& cohort : cohorts.all) {
    charges.accepted.push_back(cohort.kind != Cohort::Kind::kStray);
    charges.proven.push_back(cohort.kind == Cohort::Kind::kAnchor);
  }

  std::vector<bool> heard = charges.proven;
  for (const Case& exposed : cases) {
    const Cohort& cohort = cohorts.all[exposed.cohort];
    charges.of[exposed.cohort] = {
        .dissent = dissent.charge(cohort), .memory = memory_of(evidence, cohort), .outvoted = dissent.outvotes(cohort)};
    heard[exposed.cohort] = !charges.of[exposed.cohort].outvoted;
  }
  std::vector<bool> trusted = charges.proven;
  for (const Case& exposed : cases) {
    charges.of[exposed.cohort].late_share = late_share(exposed, heard);
    trusted[exposed.cohort] = heard[exposed.cohort] && charges.of[exposed.cohort].total() < kWhole;
  }

  // Only cohorts that nobody disputes testify at first, and then those that they prove.
  const Rivals rivals(model, Rivals::Subject::kCohort);
  const auto spread_proof = [&] {
    in_parallel(cases.size(), loop_threads, [&](std::size_t number) {
      const Case& exposed = cases[number];
      charges.of[exposed.cohort].proof_share = proof_share(exposed, evidence, rivals, trusted, charges.proven);
    });
    for (const Case& exposed : cases) {
      const Charge& charge = charges.of[exposed.cohort];
      trusted[exposed.cohort] = charge.total() < kWhole;
      charges.proven[exposed.cohort] = charge.total() < kWhole && charge.proof_share >= kProofShare;
    }
  };
  spread_proof();

  // Those first proven cohorts test the dissenters. The mean over a wide cohort hides that it has lost its busiest
  // towns to them, so that counts apart.
  dissent.dismiss_laggards(charges.proven);
  for (const Case& exposed : cases) {
    const Cohort& cohort = cohorts.all[exposed.cohort];
    charges.of[exposed.cohort].dissent =
        dissent.charge(cohort) + (dissent.outvotes(cohort, charges.proven) ? kWhole : 0);
  }
  for (int round = 1; round < kProofRounds; ++round) spread_proof();
  refuse(cohorts, dissent, cases, charges);
  return charges;
}

}  // namespace driftway::rule1

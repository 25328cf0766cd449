#include "frozen/rule2/charges.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/parallel.h"
#include "frozen/rule2/record.h"

namespace driftway::rule2 {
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

// An anchor is too large to be all liars, but a few can join it by a chain of claims. So it does not shield a side that
// is disputed or late, unless that is too large by itself.
void cut_branches(const Evidence& evidence, const Dissent& dissent, Cohorts& cohorts) {
  std::vector<std::int64_t> pairs(cohorts.sides.size(), kPresumedPairs);
  std::vector<std::int64_t> late(cohorts.sides.size());
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    if (cohorts.kind_of(relay) != Cohort::Kind::kAnchor) continue;
    for (const Timing& timing : evidence.timings_of(relay)) {
      if (!timing.from_other_town() || cohorts.kind_of(timing.witness) != Cohort::Kind::kAnchor) continue;
      ++pairs[cohorts.side_of[relay]];
      late[cohorts.side_of[relay]] += timing.late && !timing.impossible ? kWhole : 0;
    }
  }
  for (std::uint32_t side = 0; side < cohorts.sides.size(); ++side) {
    if (cohorts.all[cohorts.sides[side].cohort].kind != Cohort::Kind::kAnchor) continue;
    if (kWhole * cohorts.sides[side].size > kAnchorShare * evidence.size()) continue;
    if (dissent.charge(side) >= kWhole || late[side] >= kLateShare * pairs[side]) cohorts.cut_off(evidence, side);
  }
}

// The n pairs with one side share a route, so they weigh √n, and never more than that side has relays.
std::vector<Case> open_cases(const Evidence& evidence, const Cohorts& cohorts, std::uint32_t first = 0) {
  std::vector<Case> cases;
  std::vector<std::int64_t> pairs(cohorts.sides.size());
  std::vector<std::uint16_t> voices(cohorts.sides.size());
  for (std::uint32_t cohort = first; cohort < cohorts.all.size(); ++cohort) {
    if (cohorts.all[cohort].kind != Cohort::Kind::kExposed) continue;
    std::vector<Ballot>& ballots = cases.emplace_back(cohort).ballots;
    for (const std::uint32_t relay : cohorts.all[cohort].relays) {
      for (const Timing& timing : evidence.timings_of(relay)) {
        const std::uint32_t other = cohorts.cohort_of[timing.witness];
        if (other == cohort || !timing.votes() || !evidence.relays[timing.witness].vouches) continue;
        // The links of a chain of claims must not prove its end, so a branch takes no good word from outlying towns.
        const bool is_link = cohorts.sides[cohorts.side_of[timing.witness]].outlying && timing.from_other_town();
        if (cohorts.all[cohort].is_branch && is_link && !timing.late) continue;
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
    if (has_credit(standing)) sum -= kMemory;
    if (has_fresh_debt(standing)) sum += kMemory;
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

// A mean lets the members in undisputed places speak for the rest, and pooled pairs lend them the others' proof. So a
// side with the most dissent that counts must answer alone. The rest of its cohort can prove it only if that is proven.
void cut_disputed(const Evidence& evidence, const Dissent& dissent, const Rivals& rivals, std::vector<bool> heard,
                  std::vector<bool> trusted, Cohorts& cohorts, std::vector<Case>& cases, Charges& charges) {
  const auto first = static_cast<std::uint32_t>(cohorts.all.size());
  for (const Case& exposed : cases) {
    const std::vector<std::uint32_t> sides = cohorts.all[exposed.cohort].sides;
    if (sides.size() == 1 || charges.of[exposed.cohort].total() >= kWhole) continue;
    for (const std::uint32_t side : sides) {
      if (dissent.charge(side) < kMostDissent) continue;
      cohorts.cut_off(evidence, side);
      trusted[exposed.cohort] = charges.proven[exposed.cohort];
    }
  }
  for (std::vector<bool>* by_cohort : {&heard, &trusted, &charges.proven}) by_cohort->resize(cohorts.all.size());
  charges.accepted.resize(cohorts.all.size(), true);
  for (Case& exposed : open_cases(evidence, cohorts, first)) {
    const Cohort& cohort = cohorts.all[exposed.cohort];
    charges.of.push_back({.late_share = late_share(exposed, heard),
                          .memory = memory_of(evidence, cohort),
                          .outvoted = dissent.outvotes(cohort)});
    cases.push_back(std::move(exposed));
  }
  // Those that are proven first then vote on the others of their towns.
  for (int round = 1; round < kProofRounds; ++round) {
    std::vector<bool> proven = charges.proven;
    for (const Case& exposed : std::span(cases).last(cohorts.all.size() - first)) {
      Charge& charge = charges.of[exposed.cohort];
      charge.dissent = kMostDissent + (dissent.outvotes(cohorts.all[exposed.cohort], charges.proven) ? kWhole : 0);
      charge.proof_share = proof_share(exposed, evidence, rivals, trusted, charges.proven);
      proven[exposed.cohort] = charge.total() < kWhole;
    }
    charges.proven = std::move(proven);
  }
  std::erase_if(cases, [&](const Case& exposed) { return cohorts.all[exposed.cohort].relays.empty(); });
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

bool is_mostly(const Cohorts& cohorts, const Cohort& cohort, std::int64_t Side::* part) {
  std::int64_t members = 0;
  for (const std::uint32_t side : cohort.sides) members += cohorts.sides[side].*part;
  return 2 * members > cohort.size();
}

// The refused cannot be many more than the colluders, and the strays who may be liars have used up some of that
// room. The outvoted go first, and then the most charged. Both parties to a dispute may be refused though only one
// lies, so the larger takes less room by its opponents, down to half.
void refuse(const Evidence& evidence, const Cohorts& cohorts, const Dissent& dissent, const std::vector<Case>& cases,
            Charges& charges) {
  const std::int64_t roster = std::ssize(cohorts.cohort_of);
  std::int64_t room = kCeiling * roster / kWhole;
  std::int64_t passing = 0;  // Room that only new refusals lack.
  std::int64_t lapsed = 0;   // Strays in credit, of which a wide fault makes many.
  for (std::uint32_t relay = 0; relay < roster; ++relay) {
    if (cohorts.kind_of(relay) != Cohort::Kind::kStray || !cohorts.present[relay]) continue;
    if (dissent.dissents(relay) == false) continue;  // A slow line explains it.
    ++(has_credit(evidence.subjects[relay].standing) ? lapsed : passing);
  }
  passing += std::min(lapsed, kMostCarried * roster / kWhole);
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
    // The ceiling protects those whom a few can dispute, and not those whom their own towns outnumber. A fault can make
    // any number of strays, and outvote any number in credit, so neither lifts a refusal.
    const bool outvoted = charges.of[cohort].outvoted;
    const bool stays = is_mostly(cohorts, refused, &Side::in_debt) && charges.of[cohort].total() >= kWhole;
    if (needed > room - (stays ? 0 : passing) && !outvoted) continue;
    if (outvoted && is_mostly(cohorts, refused, &Side::in_credit)) {
      passing += needed;
    } else {
      room -= needed;
    }
    charges.accepted[cohort] = charges.proven[cohort] = false;
  }
}

}  // namespace

Charges bring_charges(const LatencyModel& model, const Evidence& evidence, Cohorts& cohorts, Dissent& dissent) {
  cut_branches(evidence, dissent, cohorts);
  std::vector<Case> cases = open_cases(evidence, cohorts);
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
    trusted[exposed.cohort] = heard[exposed.cohort] && charges.of[exposed.cohort].may_prove();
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
      trusted[exposed.cohort] = charge.may_prove();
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
  cut_disputed(evidence, dissent, rivals, heard, trusted, cohorts, cases, charges);
  refuse(evidence, cohorts, dissent, cases, charges);
  return charges;
}

}  // namespace driftway::rule2

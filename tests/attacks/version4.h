#pragma once

#include "frozen/rule4/rule4.h"

namespace driftway::attacks {

// What a made-up network needs of a version of the rule.
struct Version4 {
  using Subject = rule4::Subject;
  using Standing = rule4::Standing;
  using Draw = rule4::Draw;
  using Judgement = rule4::Judgement;

  static constexpr auto draw = rule4::draw;
  static constexpr auto judge = rule4::judge;

  static Standing founder(const Claim& /*claim*/) { return Standing::of_founder(); }
  static bool is_witness(const Subject& subject) { return subject.standing.witness; }
  static bool is_proven(const Judgement& judgement, std::uint32_t relay) { return judgement.proven.at(relay); }

  static void renumber(Subject& subject) { subject.standing = subject.standing.at_new_address(); }
  static void unlist(Subject& subject) {
    subject.standing = {.accuses = subject.standing.accuses};
    subject.is_unlisted_witness = true;
  }

  // As if the keeper had once drawn a partner in another town, and had timed it so.
  static void keep_pair(Subject& keeper, const Subject& partner, RoundTrip time) {
    constexpr std::size_t kSlotOfARing = 29;
    keeper.standing.panel[kSlotOfARing] = rule4::Slot::of(partner.standing.tag, time.units / rule4::Slot::kStep);
  }
};

}  // namespace driftway::attacks

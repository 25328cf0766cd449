// What the rule saw of one relay, for a reader. Nothing here is sealed, and anyone can derive it from the block.
#pragma once

#include <functional>
#include <vector>

#include "past/rule2/audit.h"

namespace driftway {

struct Explanation {
  // One partner's part in the vote.
  struct Ballot {
    bool believed = false;     // It is a witness whose own claim stands.
    std::uint32_t weight = 0;  // On the first of `rivals`. 0 if it is not placed to tell that place from the claim.
    bool supports = false;     // The pair was too quick for the relay to be at that rival.
  };

  // A far place that the claim must be told from.
  struct Rival {
    Kilometres distance;
    std::uint16_t bearing_tenths = 0;  // Of a degree, clockwise from north.
    std::uint8_t score_percent = 0;    // The share of the weight that says "too quick to be there".
    bool ruled_out = false;
  };

  // Witnesses that are quick with each other, and so stand or fall together.
  struct Group {
    std::uint32_t members = 0;
    std::uint32_t members_in_town = 0;   // Those in the relay's town.
    std::vector<RelayIndex> dissenters;  // Witnesses of that town who are slow with all of them.
    std::vector<RelayIndex> absent;      // Those who have just gone absent, if that counts against it.
    bool disputed = false;               // Some dissent counts against it, in whichever town.
    std::uint8_t late_percent = 0;       // Of its pairs with other towns, those that are far too slow for the claims.
    std::uint8_t proof_percent = 0;      // Of other towns' weight, the share that rules out its worst rival.
    bool refused = false;
    bool anchor = false;  // It is larger than the colluders can be, so it needs no proof and has neither percentage.
  };

  // What kept it unverified, where its times do not show that.
  enum class Obstacle : std::uint8_t {
    kNone,
    kRareFamily,  // It is new at its address, and too few witnesses around it share an address family with it.
    kRationed     // It won its vote only narrowly, and its town has all the narrow winners that it may have.
  };

  Finding finding;
  Obstacle obstacle = Obstacle::kNone;
  Standing standing;            // After the epoch.
  std::vector<Ballot> ballots;  // In step with Schedule::partners_of.
  std::vector<Rival> rivals;    // The least ruled out first. Empty if the claim was not put to the vote.
  std::optional<Group> group;   // Empty for a relay that is judged alone.
};

using Explainer = std::function<Explanation(RelayIndex)>;

// Judges the epoch once, and then answers for any relay in well under a millisecond. The arguments must outlive the
// result, which may be called from several threads. Throws Invalid if the epoch is incomplete.
Explainer explain(const AuditParameters& parameters, std::span<const Subject> subjects, const Schedule& schedule,
                  const Measurements& measurements, Epoch epoch);

}  // namespace driftway

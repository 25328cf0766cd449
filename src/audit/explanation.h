// What the rule saw of one relay, for a reader. Nothing here is sealed, and anyone can derive it from the block.
#pragma once

#include <functional>
#include <vector>

#include "audit/finding.h"

namespace driftway {

struct Explanation {
  // Why a partner could not have proved the claim, however quick its answer.
  enum class Mute : std::uint8_t {
    kNone,
    kTooFar,
    kNoWitness,
    kBarred,      // It is offline, unlisted or rejected.
    kInDoubt,     // It is estranged, or the town is split.
    kUnanchored,  // Its own place is not proved closely enough.
    kDistrusted   // The proof hears it, and the fitted part does not.
  };

  // One partner's part in the vote, or from version 5 on in the proof.
  struct Ballot {
    bool believed = false;     // It is a witness whose own claim stands.
    std::uint32_t weight = 0;  // 0 if it is not placed to tell the claim from the first of `rivals`, or to prove it.
    bool supports = false;     // The pair was too quick for the relay to be at that rival, or far off at all.

    // From version 3 on.
    bool juror = false;
    bool stranger = false;
    bool beats_light = false;            // By the partner's report.
    std::optional<Microseconds> before;  // The pair's least time in earlier epochs, if it was kept.
    bool slower = false;                 // Than that, by more than queues explain.

    // From version 5 on.
    bool in_town = false;
    Mute mute = Mute::kNone;
    std::optional<Microseconds> needed;  // The slowest time that proves the claim. Only if kNone or kDistrusted.
  };

  // How a claim fared under version 5, which has no rivals or past.
  struct Proving {
    // The step at which it ended.
    enum class Step : std::uint8_t {
      kBarred,   // Its `reason` says why.
      kResting,  // It is back after long, and had only a few partners.
      kNoWitness,
      kWitnessesInDoubt,
      kTooSlow,
      kOutvoted,        // Some answers were quick enough, and too few others agree.
      kLostWitnesses,   // From version 6 on, as are the next two. Near witnesses who once found it quick no longer do.
      kJurors,          // A few witnesses who may be its town's true locals find it, or much of the town, far away.
      kElders,          // It is newer than its town's oldest witnesses, and too few of those find it quick.
      kProversRefused,  // The proof admits it, but only by witnesses whom the fitted part does not believe.
      kNoAddress,       // It admits it, but too few of those witnesses timed any one address.
      kRefused,         // It admits it, and the fitted part does not believe the claim.
      kEarlierProof,
      kProved
    };

    Step step = Step::kBarred;
    bool is_proved_now = false;               // In this epoch, with every witness believed.
    std::uint8_t proof_left = 0;              // Later epochs in which it can stand on its last proof.
    std::optional<std::uint8_t> far_percent;  // The fitted part's chance that it is over 1,000 km from its claim.
    Microseconds line{};                      // The least by which any of its pairs is slower than the fastest curve.

    bool estranged = false;  // It is a witness, and was not cleared.
    bool town_is_split = false;
    std::uint32_t town_witnesses = 0;
    std::vector<RelayIndex> town_dissenters;

    std::uint8_t streak = 0;     // Epochs proved in a row, with this one.
    std::uint8_t probation = 0;  // The streak that a witness needs.
  };

  // A far place that the claim must be told from.
  struct Rival {
    Kilometres distance;
    std::uint16_t bearing_tenths = 0;  // Of a degree, clockwise from north.
    std::uint8_t score_percent = 0;    // The share of the weight that says "too quick to be there".
    bool ruled_out = false;
  };

  // Witnesses that are quick with each other, and so stand or fall together. In version 5, a town's main party.
  struct Group {
    enum class Charge : std::uint8_t { kDissent, kRecord, kTooFast, kOdd };

    std::uint32_t members = 0;
    std::uint32_t members_in_town = 0;          // Those in the relay's town.
    std::vector<RelayIndex> dissenters;         // Witnesses of that town who are slow with all of them.
    std::vector<RelayIndex> absent;             // Those who have just gone absent, if that counts against it.
    bool disputed = false;                      // Some dissent counts against it, in whichever town.
    std::optional<std::uint8_t> late_percent;   // Of its pairs with other towns, those that are far too slow.
    std::optional<std::uint8_t> proof_percent;  // Of other towns' weight, the share that rules out its worst rival.
    bool refused = false;
    bool anchor = false;  // It is larger than the colluders can be, so it needs no proof and has neither percentage.
    std::vector<Charge> charges;  // The heaviest first. Version 3 has these in place of the percentages.
  };

  // What kept it unverified, where its times do not show that.
  enum class Obstacle : std::uint8_t {
    kNone,
    kRareFamily,  // Too few witnesses around it share an address family with it.
    kRationed,    // It won its vote only narrowly, and its town has all the narrow winners that it may have.
    kPastVotes,   // It won this vote, but not the mean of its last ones.
    kJury,        // Its jurors could tell its claim from a far place, and too few did.
    kUntried,     // So many founders of its town are missing that they could have dissented.
    kObjection    // Its town objects to it, or to too many like it.
  };

  // What its past shows, from version 3 on.
  struct Past {
    bool moved = false;
    bool in_fault = false;       // Its whole region is slow abroad, so those pairs are set aside.
    bool in_outage = false;      // Unusually many witnesses of its town are offline.
    std::uint8_t streak = 0;     // Epochs verified in a row, with this one.
    std::uint8_t probation = 0;  // The streak that a witness needs.
    std::uint8_t memory = 0;     // Epochs for which a move or a refusal is remembered.
  };

  Finding finding;
  Obstacle obstacle = Obstacle::kNone;
  bool witness = false;               // After the epoch.
  std::vector<Ballot> ballots;        // In step with Schedule::partners_of.
  std::vector<Rival> rivals;          // The least ruled out first. Empty if the claim was not put to the vote.
  std::optional<Group> group;         // Empty for a relay that is judged alone.
  std::vector<RelayIndex> objectors;  // With kObjection: the witnesses who find a part of its town far too slow.
  std::optional<Past> past;
  std::optional<Proving> proving;
};

// All of the relays that an Explanation::Group is about.
struct WholeGroup {
  // Its relays of one kind in one town, and the witnesses who speak against them.
  struct Side {
    std::vector<RelayIndex> members;
    std::vector<RelayIndex> dissenters;
    std::vector<RelayIndex> objectors;  // If their objection costs a member its verdict.
  };

  std::vector<Side> sides;
  std::uint32_t size = 0;
  bool refused = false;
  bool anchor = false;
};

// Called with a relay, it explains that one.
struct Explainer : std::function<Explanation(RelayIndex)> {
  using function::function;

  std::optional<std::vector<WholeGroup>> groups;  // The largest first. Versions before 3 do not list them.
};

}  // namespace driftway

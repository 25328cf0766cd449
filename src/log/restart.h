// A restart replaces a stalled committee inside the same log. This file says what makes one valid, and
// protocol/epoch/promises.h why no epoch then has two blocks.
//
// For example, epoch 700 is sealed and 701 stalls. A *record* with *base* 700 names a committee that begins at 720, the
// next term. Once a roster quorum (roster/electorate.h) has endorsed it, the log goes from 700 to 720.
//
// Its proposer cannot be trusted to say who survived. So the base's beacon fixes a few *draws* of *candidates* from the
// whole electorate, and a record only picks one draw and strikes a few names out. journal/restart.md has the odds.
#pragma once

#include "log/aggregate.h"
#include "roster/committee.h"
#include "roster/electorate.h"

namespace driftway {

inline constexpr std::uint8_t kRestartDraws = 32;
inline constexpr std::uint32_t kRestartCandidates = 300;
inline constexpr std::uint32_t kRestartSeats = 256;

// One try at going on from a base.
struct Attempt {
  Epoch first_epoch;  // It begins a term.
  std::uint8_t draw = 0;
  Bitmap struck_out;  // Positions among the draw's candidates. The others get the seats, in order.

  bool operator==(const Attempt&) const = default;
};

struct RestartRecord {
  Epoch base;        // A sealed epoch,
  Digest base_hash;  // and its statement's hash.
  // The last one seats the new committee. Any before it were valid records, whose committees stalled at once.
  std::vector<Attempt> attempts;

  bool operator==(const RestartRecord&) const = default;
  Digest hash() const { return hash_of("restart-record", *this); }
  Epoch first_epoch() const { return attempts.back().first_epoch; }

  // What it continues: the base, or the attempt before its last. Its endorsers have that as their head.
  Epoch stalled_epoch() const { return attempts.size() > 1 ? attempts[attempts.size() - 2].first_epoch : base + 1; }
  Digest parent_hash() const;

  void check(std::uint32_t term_epochs) const;  // Throws Invalid unless it is well formed. The others need that.
};

// An endorsement is a signature on the record's hash, in this scope.
Scope endorsement_scope(const NetworkId& network, const RestartRecord& record);

// The next three take the electorate and the beacon of the state that follows the base. Relays are places in its
// roster.
std::vector<std::uint32_t> restart_candidates(const Electorate& electorate, const Digest& beacon, std::uint8_t draw);

// By seat. Throws Invalid unless the attempt leaves exactly as many as a restart seats: 256, or just over half of a
// small electorate.
std::vector<std::uint32_t> seated_by(const Attempt& attempt, const Electorate& electorate, const Digest& beacon);

// What an honest proposer asks for: the draw with the most of `alive`, less as many of the others as may be struck out.
Attempt best_attempt(const Electorate& electorate, const Digest& beacon, const Bitmap& alive, Epoch first_epoch);

// The least that a record may have, if its endorsers' floors are at most `floor`.
Epoch least_first_epoch(Epoch stalled, Epoch floor, std::uint32_t term_epochs);

// A valid record.
struct Restart {
  RestartRecord record;
  Bitmap endorsers;
  Aggregate endorsements;

  // Throws Invalid unless the record is well formed, seats its committees, and has a roster quorum's endorsements.
  void check(const NetworkId& network, std::uint32_t term_epochs, const Electorate& electorate,
             const Digest& beacon) const;
};

}  // namespace driftway

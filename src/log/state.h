#pragma once

#include "log/genesis.h"
#include "log/rules.h"
#include "roster/attendance.h"
#include "roster/electorate.h"

namespace driftway {

// Names the one store that may vote for a key (tickets.h). The blank one, 0, is for keys that have yet to log another.
using Ticket = Number<struct TicketTag, std::uint64_t>;

// All that the log carries into an epoch. With genesis, it is enough to follow the log from there.
struct State {
  Epoch epoch;
  Digest previous_block;  // Zero in epoch 0.
  Digest beacon;  // Opened after the previous block. In epoch 0 it is the committee seed, and schedules nothing.
  WallTime closes_at;
  RuleVersion rules{1};
  std::optional<Upgrade> upgrade;
  Committee committee;
  Roster roster;
  FormerRelays former;
  std::vector<Ticket> tickets;  // By slot.
  // From version 5 on. A switch's first state lacks these, since version 4 seals it: so read participation_of.
  std::optional<Participation> participation;
  Digest weights;  // The Rules::weights that judged the last block. Zero if these rules have yet to judge one.

  bool takes_attendance() const { return rules >= kFirstRulesWithAttendance; }
  // A state with `participation` has the hash of its Electorate near its front, so that its first run proves that.
  static std::optional<Digest> electorate_hash_in(ByteView encoded);

  // Versions 1 and 2 of the rules seal states in an older form, and so the first state of version 3 has it too. It
  // lacks the tickets. The top bit of the encoded `rules` tells the forms apart.
  bool has_old_form() const { return tickets.empty(); }
  static bool has_old_form(ByteView encoded);
  static RuleVersion rules_of(ByteView encoded);
  void write(Writer& writer) const;
  static State read(Reader& reader);
  static constexpr Budget kBudget = kRosterBudget;

  static constexpr std::string_view kDomain = "state";
  Digest hash() const { return hash_of_encoded(encode(*this)); }
  static Digest hash_of_encoded(ByteView encoded);  // So that a download is checked before it is decoded.
};

// A state of the new form is hashed through this, so that each part of a download can be checked as it comes.
struct StateIndex {
  static constexpr std::size_t kLeafBytes = 1 << 16;

  std::vector<Digest> leaves;  // Of each run of that many bytes, and of the shorter rest, which may be empty.

  static StateIndex of(ByteView encoded_state);
  Digest hash() const { return hash_of("state-index", *this); }
};

State first_state(const Genesis& genesis);

// Both need a state that takes attendance.
Participation participation_of(const State& state);
Electorate electorate_of(const State& state);

}  // namespace driftway

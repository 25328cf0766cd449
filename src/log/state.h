#pragma once

#include "log/rules.h"
#include "roster/genesis.h"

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
  std::vector<Ticket> tickets;  // By slot. Empty until an epoch with tickets has been sealed.

  // Without tickets it has the bytes that it had before they came. With them the top bit of `rules` is set.
  void write(Writer& writer) const;
  static State read(Reader& reader);

  static constexpr std::string_view kDomain = "state";
  Digest hash() const { return hash_of(kDomain, *this); }
};

inline State first_state(const Genesis& genesis) {
  return {.beacon = genesis.committee_seed,
          .closes_at = genesis.first_close,
          .rules = genesis.first_rules(),
          .committee = first_committee(genesis.founders, genesis.seats, genesis.committee_seed),
          .roster = genesis.founders,
          .former = genesis.former};
}

}  // namespace driftway

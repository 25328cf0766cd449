// The rules of format 1's log that need no schedule or verdict: who signs, and who is in the roster.
#pragma once

#include "frozen/format1/structures.h"

namespace driftway::format1 {

// Every method throws Invalid unless what it is given is genuine.
struct Network {
  explicit Network(ByteView genesis_file);

  CommitteeKeys first_committee() const;
  CommitteeKeys next_committee(const State& last_of_term) const;

  void check(const CommitteeKeys& committee, const Decision& decision) const;

  // That the body is the header's, and the signatures on its parts: without the epoch's roster, only those of seats.
  void check(const CommitteeKeys& committee, const Block& block, const std::optional<Roster>& roster) const;

  // Applies a checked block's evictions and changes. Relays that stay keep the standing that they had before it.
  Roster roster_after(Roster roster, const Body& body, std::size_t seats) const;

  Genesis genesis;
  NetworkId id;
};

bool body_matches_header(const Block& block);

}  // namespace driftway::format1

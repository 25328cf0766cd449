#pragma once

#include <vector>

#include "roster/entry.h"

namespace driftway {

inline constexpr std::uint32_t kMostSeats = 1024;

// All the quorum arithmetic.
struct Thresholds {
  std::size_t seats = 1;

  std::size_t most_faulty() const { return (seats - 1) / 3; }
  std::size_t one_honest() const { return most_faulty() + 1; }
  // Any two quorums share an honest seat, and the honest seats alone are a quorum.
  std::size_t quorum() const { return (seats + most_faulty()) / 2 + 1; }
};

// By seat. It keeps the entries that it was drawn with, so a member that leaves the roster serves out its term.
using Committee = std::vector<Entry>;
using CommitteeKeys = std::vector<PublicKey>;

CommitteeKeys keys_of(const Committee& committee);
Digest committee_hash(const CommitteeKeys& keys);

Committee seat_from(std::vector<const Relay*> pool, std::uint32_t seats, const Digest& beacon);
Committee first_committee(const Roster& founders, std::uint32_t seats, const Digest& seed);

// Draws from the steady relays (listing.h) that were listed and reported at the last close. That pool is topped up to
// three quarters of the steady, so that an outage among the honest cannot hand the committee to the colluders.
// `roster` is that of `epoch`, and must have been final before `beacon` was opened.
Committee draw_committee(const Roster& roster, Epoch epoch, std::uint32_t seats, const Digest& beacon);

// Likewise, from version 4 on. In a small network the pool is topped up further, to fill the seats. That leaves out the
// replaced (listing.h), and as far as the pool stays safe, those that have stopped for lack of `rules`.
Committee draw_committee_under(RuleVersion rules, const Roster& roster, Epoch epoch, std::uint32_t seats,
                               const Digest& beacon);

// Likewise, but only from relays that have signalled that version. Empty if they are too few for a safe pool.
// A signal may be false, but nodes that have not upgraded then hold no seat, and the honest seats are still a quorum.
std::optional<Committee> draw_committee_that_knows(RuleVersion version, const Roster& roster, Epoch epoch,
                                                   std::uint32_t seats, const Digest& beacon);

std::size_t least_pool(const Roster& roster);  // The three quarters above.

// From version 5 on: the regulars (attendance.h) that were listed and reported at the last attended close (absence.h),
// topped up to three quarters of them. A small network then leaves seats out, rather than give them to the dead.
std::vector<const Relay*> pool_among(const Bitmap& regulars, const Roster& roster, const Digest& beacon);

// Those of that pool that signalled `version` at the last close. Empty if they are under three quarters of the
// regulars.
std::vector<const Relay*> pool_that_knows(RuleVersion version, const Bitmap& regulars, const Roster& roster,
                                          Epoch epoch, const Digest& beacon);

// Whether draw_committee_that_knows would have more dead relays than is bearable, and clearly more than
// draw_committee's. A relay's signal outlives it.
bool would_seat_more_dead(RuleVersion version, const Roster& roster, Epoch epoch, std::uint32_t seats);

}  // namespace driftway

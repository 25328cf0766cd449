#pragma once

#include <functional>
#include <span>

#include "client/mirrors.h"
#include "client/refresh_file.h"

namespace driftway::client {

// An old committee's keys may have leaked, so nothing that it signs later than this is believed.
inline constexpr std::chrono::days kLongestTrust{30};

// A committee that a client trusts, and what it needs in order to follow that committee's successors.
struct Checkpoint {
  std::uint8_t format = kFormatVersion;
  NetworkId network;
  std::uint32_t term_epochs = 0;
  Seconds epoch_length{};
  Epoch term_start;
  WallTime in_office_at;  // The latest time at which the committee is known to have served.
  CommitteeKeys committee;
  std::vector<MirrorAddress> mirrors;  // Of the last verdict that named any.

  static Checkpoint of(const Network& network);  // The first committee.

  Digest committee_id() const;  // Names this committee in this term of this network.

  void check() const;  // Throws Invalid unless well formed.
  bool is_too_old(WallTime now) const { return in_office_at < now - kLongestTrust; }
  void check_age(WallTime now) const;  // Throws Error, which says what to do, if it is too old.
  bool serves(Epoch epoch) const { return epoch >= term_start && epoch.value - term_start.value < term_epochs; }

  // For a checkpoint file, which has no list of former mirrors from which a second address could come back.
  void learn_mirrors(const Verdict& checked);

  // Moves on through the handovers, but not past the committee of `epoch`. Those already passed are ignored.
  // Returns the ids of the committees that it left behind. Throws Invalid at one that is not genuine.
  // `checked` is a statement whose certificate this committee is already known to have made, if there is one.
  // `leaving` is shown each committee that it leaves behind, with the last statement of that one's term.
  using Leaving = std::function<void(const Checkpoint& outgoing, const Statement& last)>;
  std::vector<Digest> follow(std::span<const Handover> handovers, Epoch epoch, const Statement* checked = nullptr,
                             const Leaving& leaving = {});
  std::vector<Digest> follow(std::span<const AggregateHandover> handovers, Epoch epoch, const Statement* checked);

  // Takes the date from a seal of this committee, and throws Invalid if it is not one. A handover's date is never used:
  // wrong clocks may have set it, and it would stand for a whole term.
  void renew(const AggregateSeal& seal, WallTime now);
};

}  // namespace driftway::client

#pragma once

#include <functional>
#include <span>

#include "client/mirrors.h"
#include "client/refresh_file.h"
#include "log/restart_proof.h"

namespace driftway {
struct Genesis;
struct Network;
}  // namespace driftway

namespace driftway::client {

// An old committee's keys may have leaked, so nothing that it signs later than this is believed.
inline constexpr std::chrono::days kLongestTrust{30};

// The numbers between these two are not in the log (log/gaps.h).
struct Skip {
  Epoch base;
  Epoch first_epoch;
  Digest base_hash;
};

// How a checkpoint came to its committee. It is in no file, so it encodes as nothing.
struct Trail {
  // The id of the committee before, for as long as a restart may start from that one's last epoch.
  std::optional<Digest> former;
  std::vector<Skip> restarts;  // That it has checked, in order.

  void write(Writer& /*writer*/) const {}
  static Trail read(Reader& /*reader*/) { return {}; }
};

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
  Trail trail;

  static Checkpoint of(const Genesis& genesis);  // The first committee.
  static Checkpoint of(const Network& network);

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
  // `leaving` is shown each committee that it leaves behind, with the last statement of that one's in the log.
  using Leaving = std::function<void(const Checkpoint& outgoing, const Statement& last)>;
  std::vector<Digest> follow(std::span<const Handover> handovers, Epoch epoch, const Statement* checked = nullptr,
                             const Leaving& leaving = {});
  std::vector<Digest> follow(std::span<const AggregateHandover> handovers, Epoch epoch, const Statement* checked);

  // Whether it could check a restart from that base. A committee's first seal may be an orphan's, so the base may be
  // the former one's last.
  bool may_restart_from(Epoch base) const { return serves(base) || (trail.former && base + 1 == term_start); }
  // Moves to the committee that the restart seats in `first_epoch`. Returns and throws as `follow` does.
  Digest follow(const RestartProof& proof, Epoch first_epoch, const Leaving& leaving = {});

  // Takes the date from a seal of this committee, and throws Invalid if it is not one. A handover's date is never used:
  // wrong clocks may have set it, and it would stand for a whole term.
  void renew(const AggregateSeal& seal, WallTime now);
};

}  // namespace driftway::client

#pragma once

#include <map>
#include <set>

#include "protocol/common/messages.h"
#include "protocol/peers/allowance.h"

namespace driftway {

inline constexpr std::size_t kNeighbours = 8;  // All eight are colluders for one node in four million.

// What a peer's conduct is charged to, since it keeps this when it reconnects.
using PeerName = std::variant<Endpoint, PublicKey>;

// When a peer must have spoken for its word to count.
struct Lately {
  SteadyTime since;
  SteadyTime backlog_ends{};  // What is read before this may have waited on its link from before `since`.
};

// One link, and what is known of the node at its far end.
struct Peer {
  bool dialled = false;
  IpAddress from;  // If it dialled.
  // Drawn in secret for the provider and the source that it dialled from. See room.cc.
  std::uint64_t providers_lot = 0;
  std::uint64_t sources_lot = 0;
  // Who is at the far end. Only Handshake decides these two.
  Bitmap seats;
  std::set<Endpoint> endpoints;  // At which it is known to listen.

  std::optional<std::size_t> place;  // 0 between members, or as Overlay draws. Without one, it dialled as a guest.
  bool overlay = false;              // This node wants reports to flow over the link.
  std::optional<Progress> progress;  // Empty until the handshake ends. `member` is set only if it has a seat,
  // or is taken for a go-between.
  bool says_member = false;
  bool is_relay = false;  // It dialled with a key that the log or the directory has.

  bool is_guest() const { return !dialled && !place; }
  void give_up_place() {  // It is then as if it had dialled without a key.
    key.reset();
    drawn_place.reset();
    is_relay = false;
  }
  bool knows_us() const { return progress && proof; }  // Both ends have said which seats they hold.
  std::optional<PeerName> name() const { return endpoints.empty() ? key : std::optional<PeerName>(*endpoints.begin()); }
  // A peer says how far it is only once it has been greeted, so a new link has no backlog.
  bool has_spoken(const Lately& lately) const {
    return progress && progress_at >= lately.since &&
           (progress_at >= lately.backlog_ends || greeted_at >= lately.since);
  }

  std::optional<Endpoint> via;  // What was dialled: by this node, or by the peer once it has said so.
  Digest challenge;
  Digest their_challenge;
  std::optional<std::uint64_t> session;
  std::optional<PublicKey> key;  // By which it claims a place, on a link that it dialled.
  std::optional<std::size_t> drawn_place;
  std::optional<ProveKeys> proof;  // Its last.
  std::set<PublicKey> keys;        // All that have been checked.
  std::optional<std::vector<const SecretKey*>> told_keys;
  SteadyTime greeted_at;
  SteadyTime heard_at;
  SteadyTime progress_at;
  SteadyTime wanted_at;
  std::optional<Progress> told;
  SteadyTime told_at;
  Allowance allowance;
};

using PeerTable = std::map<LinkId, Peer>;  // Oldest first.

}  // namespace driftway

// What `fetch` writes: the relays of a verdict that pass its options, in one of its formats.
#pragma once

#include <set>

#include "cli/clients/tor_view.h"
#include "client/system/selection.h"
#include "client/system/session.h"

namespace driftway {

inline constexpr const char* kHoldsStreams = "__LeaveStreamsUnattached";  // Tor's option.
inline constexpr const char* kMarkStart = "$d81f7aad";  // Of every mark. Real fingerprints are listed in capitals.

struct RelayList {
  std::string text;
  std::size_t relays = 0;
  std::optional<Epoch> epoch;              // Empty for a refusal.
  std::string refusal;                     // Its cause.
  WallTime valid_until = WallTime::max();  // By its verdict and its consensus.
  std::set<std::string> routers;           // Their fingerprints. This and the rest are only for a running Tor.
  client::TorSettings settings;
  std::string other_exits;  // The follower's part of ExcludeExitNodes.
};

struct ListOptions {
  client::Settings filter_settings;  // But for the next three.
  std::filesystem::path groups;
  std::filesystem::path consensus;
  std::string hop;  // Empty: any.
  std::string format = "csv";
  std::filesystem::path out;  // Empty: standard output.
  bool follows = false;
  bool allows_expired = false;
  bool is_behind_tor = false;  // The one that reads the torrc. See OwnedTor.
  Digest vanguard_secret = system_entropy();

  std::filesystem::path certificates() const;  // For the consensus. Empty without one.

  client::Selection selection() const;  // Reads the groups. Throws Error, naming the option.

  // Reads the consensus afresh, and tells what the filters removed and what the rest stand on. Throws Error, and so
  // also if there are too few relays. A torrc only closes the hop, and any other file states its expiry.
  RelayList list(const client::Snapshot& snapshot, const client::Selection& parsed, WallTime now,
                 const TorView* tor = nullptr) const;
  RelayList refusal(std::string cause) const;  // It lists only relays that do not exist.

  bool is_torrc() const { return format == "torrc"; }
  bool is_bare() const { return format == "ids" || is_torrc(); }  // So its reader may take no text for no limit.

  client::Hop torrc_hop() const { return client::hop_named(hop).value(); }
  client::TorSettings closing_settings() const;
  client::TorSettings unmarked_closing_settings() const;  // Which no follower opens.

  // One more relay that does not exist, by which a follower knows the Tor that reads its file.
  std::string mark() const;
};

}  // namespace driftway

// What `fetch` writes: the relays of a verdict that pass its options, in one of its formats.
#pragma once

#include <set>

#include "client/selection.h"
#include "client/session.h"

namespace driftway {

struct RelayList {
  std::string text;
  std::size_t relays = 0;
  std::optional<Epoch> epoch;              // Empty for a refusal.
  std::string refusal;                     // Its cause.
  WallTime valid_until = WallTime::max();  // By its verdict and its consensus.
};

struct ListOptions {
  client::Settings filter_settings;  // But for the next three.
  std::filesystem::path groups;
  std::filesystem::path consensus;
  std::string hop;  // Empty: any.
  std::string format = "csv";
  std::set<client::Hop> torrc_hops;  // One, unless a malformed command line leaves it in doubt.
  bool has_gate = false;             // See TorGate.
  Digest vanguard_secret = system_entropy();

  void keep_vanguards_of(const std::filesystem::path& torrc);  // If an earlier run wrote it, with its secret.

  std::filesystem::path certificates() const;  // For the consensus. Empty without one.

  client::Selection selection() const;  // Reads the groups. Throws Error, naming the option.

  // Reads the consensus afresh, and tells what the filters removed and what the rest stand on. Throws Error, and so
  // also if there are too few relays.
  RelayList list(const client::Snapshot& snapshot, const client::Selection& parsed, WallTime now) const;
  RelayList refusal(std::string cause) const;  // It lists only relays that do not exist.

  bool is_bare() const { return format == "ids" || format == "torrc"; }  // So its reader may take no text for no limit.
};

RelayList refusal_behind_open_gate(std::string cause);

std::optional<std::string> format_of_list(std::string_view text);  // If `fetch` may have written it.
std::set<client::Hop> hops_of_torrc(std::string_view text);

}  // namespace driftway

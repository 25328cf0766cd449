// What `fetch` writes: the relays of a verdict that pass its options, in one of its formats.
#pragma once

#include "client/session.h"
#include "client/tor.h"

namespace driftway {

struct RelayList {
  std::string text;
  std::size_t relays = 0;
  std::optional<Epoch> epoch;  // Empty for a refusal.
  std::string refusal;         // Its cause.
};

struct ListOptions {
  std::vector<std::pair<std::string, std::string>> filter_settings;  // As Filter::set takes them.
  std::filesystem::path groups;
  std::filesystem::path consensus;
  client::TorFilter tor;
  std::string format = "csv";

  client::Filter filter() const;  // Reads the groups. Throws Error, naming the option.

  // Reads the consensus afresh, and tells what the filters removed and what the rest stand on. Throws Error, and so
  // also if there are too few relays.
  RelayList list(const client::Snapshot& snapshot, const client::Filter& parsed, WallTime now) const;
  RelayList refusal(std::string cause) const;  // It lists only relays that do not exist.
};

}  // namespace driftway

// Which relays a person means.
#pragma once

#include "log/archive.h"
#include "log/verdict.h"

namespace driftway {

// The relay with this id or fingerprint, or else those at this IP address. A port narrows them to those that use it. If
// none does it is passed over, since the port that clients know a relay by is not in the roster.
std::vector<RelayIndex> relays_called(const Roster& roster, std::string_view name);

// The same without a roster, which takes ten times the memory.
struct Contact {
  Addresses addresses;
  std::array<std::uint16_t, 2> ports;

  static Contact of(const Relay& relay);
};
std::vector<RelayIndex> relays_called(std::span<const Audited> relays, std::span<const Contact> contacts,
                                      std::string_view name);

}  // namespace driftway

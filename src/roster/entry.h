#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/bitmap.h"
#include "beacon/sharing_key.h"
#include "geo/claim.h"
#include "roster/kept_standing.h"
#include "roster/upgrade.h"

namespace driftway {

inline constexpr std::size_t kMostRelays = 250'000;
inline constexpr std::size_t kLongestId = 64;

// The directory vouches for an address, not for its ports, so clients are never sent to another system service's.
inline bool may_be_mirror_port(std::uint16_t port) { return port == 80 || port >= 1024; }

// What an operator chooses about a relay.
struct Description {
  std::string id;  // As in Driftway's directory: printable ASCII.
  Addresses addresses;
  std::uint16_t probe_port = 0;  // UDP.
  std::uint16_t peer_port = 0;   // TCP. The relays of one node share it.
  Claim claim;
  std::uint16_t mirror_port = 0;  // Where clients may download over HTTP, or 0. One relay of a node has it.

  bool operator==(const Description&) const = default;
  void check() const;  // Throws Invalid.
  std::vector<Endpoint> probe_endpoints(Families theirs = kIpv4 | kIpv6) const;
  std::optional<Endpoint> peer_endpoint(Families theirs) const;
};

struct Entry {
  Description description;
  PublicKey key;
  SharingKey sharing_key;

  bool operator==(const Entry&) const = default;
  void check() const;  // Throws Invalid.
};

// A request to have an entry in the roster.
struct Enrolment {
  Entry entry;
  PossessionProof possession;

  static Enrolment of(const SecretKey& key, Description description, const std::optional<Digest>& salt = {});
  void check() const;  // Throws Invalid.
};

// What a table of version 1 or 2 of the rules said of a relay when it was last verified.
struct Stated {
  std::uint16_t margin = 0;
  std::vector<Country> countries;
};

inline constexpr std::uint32_t kEpochsOfDoubt = 8;

// What was found of a relay in those of the last kEpochsOfDoubt epochs that verified it (log/table.h). An epoch's
// margin and its bit are at its number modulo that.
struct RecentFindings {
  static constexpr std::uint8_t kNoMargin = UINT8_MAX;
  struct Possible {
    Country country;
    std::uint8_t epochs = 0;
  };

  std::array<std::uint8_t, kEpochsOfDoubt> margins{};
  std::vector<Possible> countries;  // Sorted.
};

inline constexpr std::uint8_t kClosesKept = 34;
inline constexpr std::uint8_t kArrearsOfAnEpoch = 4;

struct Relay {
  Entry entry;
  KeptStanding standing;
  std::optional<Epoch> last_report;
  // Only versions 1 and 2 of the rules keep these two, in place of `unlisted`. Read either through listing.h.
  std::uint8_t unlisted_epochs = 0;  // In a row.
  std::uint8_t arrears = 0;          // An unlisted epoch adds kArrearsOfAnEpoch, and a listed one takes off 1.
  std::variant<std::monostate, Stated, RecentFindings> stated;
  // Versions 1 and 2 of the rules leave the rest as it is here.
  std::uint64_t unlisted = 0;         // A bit for each of the closes kept, with the latest as the lowest.
  std::uint8_t closes = kClosesKept;  // Those of them at which its id was enrolled. A founder has all.
  Epoch last_change;                  // The epoch after the last block that changed its entry.
  RuleVersion last_signal;            // The newest rules that its last saved report knew.

  const std::string& id() const { return entry.description.id; }
};

// Sorted by id. No id or key appears twice.
using Roster = std::vector<Relay>;
inline constexpr Budget kRosterBudget{kOrdinaryBudget.extra_bytes +
                                      kMostRelays * sizeof(Relay)};  // For what holds one.

std::optional<RelayIndex> find_relay(const Roster& roster, std::string_view id);

}  // namespace driftway

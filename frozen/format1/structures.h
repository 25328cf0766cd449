// The structures of format 1, which release 0.1.0 wrote. They never change. Today's are in the enclosing namespace, and
// those used here, such as Certificate, Part, Vote and Openings, are the same in both formats.
#pragma once

#include "frozen/format1/door.h"

namespace driftway::format1 {

inline constexpr std::size_t kLargestRoster = 1 << 15;

// Encoded as today's, with a lower bound on its members.
struct Set : Bitmap {
  static Set read(Reader& reader) {
    Set set{Bitmap::read(reader)};
    require(set.bound() <= kLargestRoster, "a set's member is too large");
    return set;
  }
};

struct Standing {
  bool witness = false;
  std::optional<Epoch> verified_since;
  std::optional<std::uint8_t> pooled_percent;
  std::uint8_t streak = 0;
  std::uint8_t seniority = 0;
  std::uint8_t contradictions = 0;
  std::uint8_t pressure = 0;
};

struct Entry {
  std::string id;
  Addresses addresses;
  std::uint16_t probe_port = 0;
  std::uint16_t peer_port = 0;
  Claim claim;
  PublicKey key;
  SharingKey sharing_key;

  bool operator==(const Entry&) const = default;
};

struct Relay {
  Entry entry;
  Standing standing;
  std::optional<Epoch> last_report;

  const std::string& id() const { return entry.id; }
};
using Roster = std::vector<Relay>;  // Sorted by id.

struct Knot {
  Kilometres distance;
  Microseconds fastest{};
  Microseconds typical{};
  Microseconds slow{};
};

struct Market {
  Position centre;
  std::uint16_t per_mille = 0;
};

struct Genesis {
  std::uint8_t format = kFormat;
  std::string name;
  WallTime first_close;
  Seconds epoch_length{};
  Seconds deadline{};
  std::uint32_t seats = 0;
  std::uint32_t term_epochs = 0;
  std::uint32_t valid_epochs = 0;
  std::uint32_t most_changes = 0;
  std::uint32_t upgrade_notice_epochs = 0;
  Digest committee_seed;
  std::optional<Digest> predecessor;
  std::array<std::uint8_t, 2> bars_for_completeness{};
  Digest map;
  std::vector<Knot> model;
  std::vector<Market> markets;
  std::array<std::uint8_t, 7> bars_of_the_rule{};
  Roster founders;
};

struct Upgrade {
  std::uint16_t version = 0;
  Epoch starts;
};

struct State {
  Epoch epoch;
  Digest previous_block;
  Digest beacon;
  WallTime closes_at;
  std::uint16_t rules = 0;
  std::optional<Upgrade> upgrade;
  std::vector<Entry> committee;
  Roster roster;

  Digest hash() const { return hash_of("state", *this); }
};

struct Report {
  Epoch epoch;
  RelayIndex relay;
  std::uint16_t newest_rules = 0;
  std::vector<std::uint16_t> round_trips;
};

struct List {
  WallTime time;
  Set reports;
  std::vector<Digest> listings;
  Set listed;
  std::uint32_t directory_size = 0;
  bool previous_was_late = false;
};

struct Enrolment {
  Entry entry;
  PossessionProof possession;
};
struct Departure {
  std::string id;
};
struct Presence {
  std::string id;
};
struct Change {
  std::variant<Enrolment, Departure, Presence> request;
  Digest nonce;
};

struct Header {
  NetworkId network;
  Epoch epoch;
  Digest previous_block;
  Digest state;
  WallTime closed_at;
  WallTime next_close;
  std::uint32_t relays = 0;
  std::uint32_t reports = 0;
  std::uint32_t directory_size = 0;
  bool previous_was_late = false;
  Digest report_root;
  Digest other_parts;
  Digest recipients;
  Digest next_committee;

  Digest hash() const { return hash_of("header", *this); }
};

enum SectionNumber : std::uint8_t { kReports, kDealings, kLists, kChanges, kSectionCount };
using Body = std::array<std::vector<Part>, kSectionCount>;

struct Block {
  Header header;
  Body body;
};

struct StoredEnding {
  NetworkId none;  // Zeros, where that of a later format begins with its network.
  Block last;
  Genesis genesis;
};

struct Decision {
  Header header;
  View view;
  Certificate certificate;
};

struct Statement {
  NetworkId network;
  Epoch epoch;
  Digest block;
  bool complete = false;
  Digest verdict;
  WallTime closed_at;
  WallTime valid_until;
  Digest beacon;
  Digest next_state;
  Digest next_committee;
};

struct Seal {
  Statement statement;
  Certificate certificate;

  void check(const NetworkId& network, const CommitteeKeys& committee) const;  // Throws Invalid.
};

struct Handover {
  Seal seal;
  CommitteeKeys successor;

  void check(const NetworkId& network, const CommitteeKeys& outgoing) const;  // Throws Invalid.
};

struct Audited {
  std::string id;
  Addresses addresses;
  Claim claim;
};

struct Estimate {
  Position position;
  std::uint16_t radius_km = 0;
};

inline constexpr std::array kStatuses{"verified", "rejected", "unverified"};
inline constexpr std::array kReasons{"supported",    "contradicted", "outside-country", "offline",  "too-few-witnesses",
                                     "inconclusive", "contested",    "alibi",           "unopposed"};

struct Finding {
  std::uint8_t status = 0;  // A place in kStatuses.
  std::uint8_t reason = 0;  // A place in kReasons.
  std::uint8_t score_percent = 0;
  std::optional<Estimate> estimate;
  std::vector<Country> countries;
  std::optional<Epoch> since;
  std::uint16_t margin = 0;
};

struct Verdict {
  std::uint8_t format = kFormat;
  NetworkId network;
  Epoch epoch;
  bool complete = false;
  WallTime closed_at;
  std::uint32_t enrolled = 0;
  std::uint32_t directory_size = 0;
  std::vector<Audited> relays;
  std::vector<Finding> findings;
};

struct Quarantine {
  Digest nonce;
  std::optional<Epoch> votes_from;
};

struct Head {
  NetworkId network;
  Epoch epoch;  // The first that is not sealed.
  std::optional<Epoch> last_complete;
  std::optional<Quarantine> quarantine;
  std::optional<std::vector<PublicKey>> hosted;
  std::optional<std::array<Epoch, 2>> skipped;
};

}  // namespace driftway::format1

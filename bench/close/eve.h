// A large network just before a close: its log, its nodes and the reports that each of them holds.
#pragma once

#include <deque>

#include "base/fine_time.h"
#include "bench/close/requests.h"
#include "lab/world/dice.h"
#include "log/memory_archive.h"
#include "protocol/common/pool.h"
#include "protocol/settings.h"
#include "roster/directory.h"

namespace driftway::bench {

// From so long before the close until so long after it.
struct Span {
  double before_seconds = 0;
  double after_seconds = 0;

  Nanoseconds draw(Dice& dice) const;  // Since the close.
};

// When the colluders' second reports come.
enum class Doubles : std::uint8_t {
  kEarly,       // Each node has held one of the two for minutes.
  kSecondLate,  // All hold the first, and the second goes to half of its signer's links at the cutoff.
  kBothLate,    // Nobody holds either, and each of its signer's links gets one at the cutoff.
};

struct Plan {
  RuleVersion rules = kNewestRules;
  std::uint32_t relays = 30'000;
  std::uint32_t nodes = 23'000;
  std::uint32_t seats = 256;
  std::uint64_t seed = 1;
  // 15% of the nodes sign two reports and deliver nothing, 3% are down, and the leader and 5% lose power at the close.
  bool spoiled = false;
  bool colluders_list = false;
  Doubles doubles = Doubles::kEarly;
  Span doubles_span{3, 0};
  double absent_share = 0;  // Of the reports. Without any, the sets of reports take no room.
  std::uint32_t late_reports = 0;
  Span late_span{11, 2};  // For changes too.
  std::uint32_t joins = 0;
  std::uint32_t other_changes = 0;  // Of claims.
  double late_share_of_changes = 0.02;
  double phantom_share = 0;  // Of the members. Each names full quotas of changes that nobody can get.
  std::size_t collectors = NodeSettings{}.collectors;
  double line_mbit = 10;
  double judging_seconds = 1.3;
  double message_us = 50;  // Of the kernel and the links' thread, for each that is sent or received.
  Seconds warm_up{30};
};

enum class Fate : std::uint8_t { kHonest, kColludes, kIsDown, kLosesPower, kNamesPhantoms };

// What comes into the network at one node, near the close.
struct Arrival {
  Nanoseconds since_close;
  std::variant<Submitted, std::array<Items, 2>> what;  // Each of the node's links is sent one of the two.
};

struct Site {
  NodeSettings settings;
  Endpoint endpoint;
  Fate fate{};
  std::uint32_t pool = 0;
  bool is_member = false;
  std::vector<Arrival> arrivals;
  MemoryArchive store;  // What differs from the log that all share.
};

// The node whose journal has a part without bytes gets the pool of that number: see shared_work.cc.
struct Eve {
  explicit Eve(const Plan& plan);

  std::optional<std::uint32_t> site_at(const Endpoint& endpoint) const;
  View first_view_of_a_live_leader() const;

  std::shared_ptr<const Context> context;
  std::shared_ptr<const Directory> directory;
  MemoryArchive log;
  std::vector<Pool> pools;
  std::deque<Site> sites;
  std::vector<std::uint32_t> site_of_relay;
  Nanoseconds cost_of_a_context{};

 private:
  void scatter(const Plan& plan);
  std::uint32_t site_of(Seat seat) const;
  void draw_fates(const Plan& plan);
  void deal_reports(const Plan& plan, const std::array<std::vector<Part>, 2>& reports, Pool common);
  void deal_changes(const Plan& plan, const Requests& requests);
  void fill_stores(const Plan& plan);
};

}  // namespace driftway::bench

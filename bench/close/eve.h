// A large network just before a close: its log, its nodes and the reports that each of them holds.
#pragma once

#include <deque>

#include "base/fine_time.h"
#include "log/memory_archive.h"
#include "protocol/common/pool.h"
#include "protocol/settings.h"
#include "roster/directory.h"

namespace driftway::bench {

struct Plan {
  std::uint32_t relays = 30'000;
  std::uint32_t nodes = 23'000;
  std::uint32_t seats = 256;
  std::uint64_t seed = 1;
  // 15% of the nodes sign two reports and deliver nothing, 3% are down, and the leader and 5% lose power at the close.
  bool spoiled = false;
  bool colluders_list = false;
  double line_mbit = 10;
  double judging_seconds = 1.3;
  double message_us = 50;  // Of the kernel and the links' thread, for each that is sent or received.
  Seconds warm_up{30};
};

enum class Fate : std::uint8_t { kHonest, kColludes, kIsDown, kLosesPower };

struct Site {
  NodeSettings settings;
  Endpoint endpoint;
  Fate fate{};
  bool is_member = false;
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
  void fill_stores(const Plan& plan);
};

}  // namespace driftway::bench

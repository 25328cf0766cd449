// All that defines a cluster run. It is small: each machine derives the world, the keys and its own files from it.
#pragma once

#include <algorithm>
#include <filesystem>
#include <string>
#include <vector>

#include "lab/world/accuracy.h"
#include "lab/world/plot.h"
#include "roster/upgrade.h"

namespace driftway::lab {

using NodeIndex = std::uint32_t;

struct FaultPlan {
  // Moments of every measured epoch, as shares of its length: 0.5 is its middle and 1 its close. At each, the node that
  // leads and `kill_share` of all nodes get SIGKILL, and stay down for `down_seconds`.
  std::vector<double> kill_at;
  double kill_share = 0.1;
  double down_seconds = 10;
  std::uint32_t from_epoch = 0;  // Before it, nobody is killed, stalls or signs two reports.
  std::uint32_t last_epoch = 0;  // If not 0, the same goes after it.
  bool stall = false;            // Colluders report, but their seats do nothing.
  bool mute = false;             // Colluders file no reports.
  bool two_reports = false;      // Colluders sign two, so that no node can judge before the block is decided.
  bool evade = false;            // Colluders attack the probes themselves (evasion.h).
  bool stalling_third = false;   // Nodes with f seats of the first committee stall.
  double wrong_clocks = 0;       // The share of nodes that is 90 s fast or slow.
  bool lying_seats = false;      // See lying_seats.h.

  bool strike_in(Epoch epoch) const {
    return epoch.value >= from_epoch && (last_epoch == 0 || epoch.value <= last_epoch);
  }
};

// What comes to the closes of a run whose nodes send no probes. See arrivals.h.
struct ArrivalPlan {
  bool without_probes = false;
  double absent_share = 0;             // Of the honest relays. They answer, and never report.
  std::vector<std::uint32_t> late_in;  // The epochs in which `late_share` of reports and changes come at the cutoff:
  double late_share = 0.02;
  double late_before_seconds = 11;  // from this long before the close,
  double late_after_seconds = 2;    // until this long after it.
  std::vector<std::uint32_t>
      joins_in;                // The epochs in which `joins` relays join, beside a full quota of other changes.
  std::uint32_t joins = 2500;  // In each.

  std::size_t joins_by(Epoch epoch) const {
    return joins * std::ranges::count_if(joins_in, [epoch](std::uint32_t each) { return each <= epoch.value; });
  }
};

// Whole honest nodes die at one moment, as when a provider drops its relays.
struct LossPlan {
  double share = 0;                      // Of all relays, at least.
  double at = 1.5;                       // In epochs from the first close: 1.5 is the middle of epoch 2.
  bool one_region = false;               // They are the relays nearest to one place.
  std::uint32_t back_after_seconds = 0;  // 0 is never.
  // If not 0, the epoch of the loss must stall, and the directory's maintainer restarts the log then. It counts like
  // `at`. That may take every node that is left, so from that epoch on no seat stalls and nobody else is killed.
  double restart_at = 0;

  Epoch epoch() const { return {static_cast<std::uint32_t>(at) + 1}; }
  bool needs_restart_by(Epoch later) const { return restart_at != 0 && later >= epoch(); }
};

struct LinePlan {
  double mbit = 100;
  double slow_mbit = 10;
  double slow_share = 0.1;              // Of the nodes.
  double busy_share = 0;                // Of each line, taken by other traffic.
  std::uint32_t relays_per_line = 100;  // A node with more relays stands for a bigger machine, with a faster line.
};

struct Plan {
  std::uint64_t seed = 1;
  std::uint32_t relays = 0;
  double colluders = 0;
  std::string family = "spread";
  Settings settings;
  MeshFiles mesh;

  // The promise, which not every world meets.
  double least_verified = kLeastHonestVerified;
  double most_accepted = kMostFalseAccepted;

  std::uint32_t epochs = 0;  // Measured ones, after epoch 0.
  std::uint32_t epoch_seconds = 0;
  std::uint32_t deadline_seconds = 600;
  std::uint32_t seats = 256;
  std::uint32_t term_epochs = 2;
  std::uint32_t switch_at = 0;       // If not 0, the network starts on the rules before the newest, and switches here.
  std::uint32_t most_changes = 128;  // Of the roster, in one block.
  std::int64_t first_close_ms = 0;   // Of epoch 0, in Unix time.
  std::uint32_t warm_up_seconds = 10;     // Nodes start this long before it, or earlier.
  std::uint32_t calibration_seconds = 0;  // Before that, the machines measure their real paths.

  std::vector<std::string> addresses;        // By node.
  std::vector<std::string> spare_addresses;  // By node, if any: where its relays can move without moving in the world.
  std::vector<std::string> more_addresses;   // Dealt to the nodes in turn, which deal all theirs to their relays.
  std::uint16_t first_port = 7000;
  bool uneven = false;            // A few nodes host hundreds of relays, and most a handful.
  std::uint32_t lone_seats = 0;   // This many honest relays with a seat in the first committee get a node each,
  std::uint32_t lone_relays = 0;  // and this many without one.
  std::uint32_t members = 0;      // If not 0, the first committee is dealt evenly to about this many nodes.
  std::uint32_t worker_threads = 2;
  LinePlan lines;
  FaultPlan faults;
  LossPlan loss;
  ArrivalPlan arrivals;
  std::uint32_t downloads = 0;  // Of the verdict, by each node's clients after each close.
  bool time_sheets = false;     // See time_sheet.h.

  std::uint32_t nodes() const { return static_cast<std::uint32_t>(addresses.size()); }
  Case played() const { return {family, seed, relays, colluders, settings, mesh.read(), true}; }
  WallTime first_close() const { return WallTime{Milliseconds{first_close_ms}}; }
  WallTime loss_time() const { return first_close() + Milliseconds{std::llround(1000 * loss.at * epoch_seconds)}; }
  // The run's epochs have places from 0 to `epochs`. Those are their numbers too, until a restart leaves some out.
  Epoch epoch_at(std::size_t place) const;
  bool is_first_of_restart(Epoch epoch) const;  // It is empty, and has the close of the one that stalled.
  RuleVersion first_rules() const { return switch_at == 0 ? kNewestRules : kNewestRules - 1; }
  Digest committee_seed() const { return hash_of("lab committee", seed); }
};

// Both throw Error, naming the file.
Plan read_plan(const std::filesystem::path& file);
void write_plan(const std::filesystem::path& file, const Plan& plan);

std::vector<std::string> read_addresses(const std::filesystem::path& file);  // One IP address a line.

}  // namespace driftway::lab

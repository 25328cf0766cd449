// What a supervisor saw of its node. The records of all nodes are all that a run's summary needs.
#pragma once

#include "lab/cluster/histogram.h"
#include "lab/cluster/plan.h"
#include "lab/cluster/wait_profile.h"

namespace driftway::lab {

struct Usage {
  double cpu_seconds = 0;
  double traffic_bytes = 0;  // Links and probes, both ways. Downloads by clients are not counted.

  Usage operator+(const Usage& other) const {
    return {cpu_seconds + other.cpu_seconds, traffic_bytes + other.traffic_bytes};
  }
};

struct EpochRecord {
  std::uint32_t epoch = 0;
  std::int64_t closed_at_ms = 0;
  std::string verdict;  // The hash of the bytes that the node served.
  std::string block;
  bool complete = false;
  std::uint32_t reports_saved = 0;
  std::uint32_t view = 0;        // In which the block was finalized: above 0, a leader was replaced.
  std::uint32_t lost_seats = 0;  // On the nodes of the plan's loss.
  std::uint32_t colluding_seats = 0;
  Accuracy accuracy;
  std::uint32_t dead_addresses = 0;  // Offered as verified, though nothing answers there.

  double wait_seconds = 0;        // From the close until the verdict had been downloaded.
  double since_loss_seconds = 0;  // Likewise from the time of the plan's loss.
  bool was_down = false;          // During that wait.
  StepsMs steps_ms;               // Of that wait. It is filled in when the node stops.
  bool had_seat = false;
  Usage usage_so_far;
  Histogram probe_error_us;  // Its honest relays' minima, less the least round trip that was injected.
  Histogram download_ms;     // By its clients.
  std::uint32_t failed_downloads = 0;
};

struct NodeRecord {
  std::string network;
  NodeIndex node = 0;
  bool store_was_made = false;
  bool finished = false;  // It served every epoch, and passed or failed the last checks.
  std::uint32_t restarts = 0;
  std::uint32_t kills = 0;  // By the plan, as are the next.
  std::uint32_t leader_kills = 0;
  double peak_memory_bytes = 0;
  Usage usage;
  std::map<std::string, std::uint64_t> counters;  // Of its last process.
  std::vector<EpochRecord> epochs;                // By their places in the plan.
  std::vector<std::string> faults;                // Promises that this node alone broke.
};

NodeRecord read_record(const std::filesystem::path& file);
void write_record(const std::filesystem::path& file, const NodeRecord& record);

// How a node's process hands its probe errors to its supervisor.
void write_probe_errors(const std::filesystem::path& file, Epoch epoch, const Histogram& error_us);
Histogram read_probe_errors(const std::filesystem::path& file, Epoch epoch);  // Empty if that epoch left none.

}  // namespace driftway::lab

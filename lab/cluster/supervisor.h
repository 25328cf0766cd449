// Keeps one node running, kills it when the plan says so, and records what it serves. It needs no word from any other
// supervisor, so a run on one machine and a run on a thousand are the same code.
#pragma once

#include <future>
#include <mutex>
#include <set>
#include <thread>

#include "base/clock.h"
#include "lab/cluster/clients.h"
#include "lab/cluster/inspector.h"
#include "lab/cluster/node_status.h"
#include "lab/cluster/process.h"

namespace driftway::lab {

inline WallTime now() { return SystemClock().now().wall; }

// How far a supervisor has got.
struct Sighting {
  pid_t process = 0;  // The latest.
  std::optional<NodeStatus> status;
  NodeRecord record;
  bool done = false;  // The node has served every epoch, or never will. It runs on, for the sake of the others.
};

class Supervisor {
 public:
  // Starts at once, and goes on from the record if there is one. `recovered` says that the node's disk was lost.
  // It gives the node up `patience` after an epoch is overdue. `layout` and `network` must outlive it.
  Supervisor(const Layout& layout, const Network& network, NodeIndex node, NodePaths paths, bool recovered = false,
             Seconds patience = {});

  NodeIndex node() const { return node_; }
  const NodePaths& paths() const { return paths_; }
  Sighting sighting() const;

  void stop() { thread_.request_stop(); }  // Ends the node, and then checks its disk if it served every epoch.
  NodeRecord finish();                     // Waits for that.

 private:
  void supervise(const std::stop_token& stop);
  void keep_running();
  void went_down(Milliseconds for_time);
  void strike();
  void suffer_the_loss();
  void watch_status();
  void watch_verdict(const std::stop_token& stop);
  void fetch_again();
  void collect_surge();
  void shut_down();
  void publish();
  std::optional<WallTime> moment_time(std::size_t moment) const;
  WallTime next_look() const;

  const Layout& layout_;
  const NodeIndex node_;
  const NodePaths paths_;
  const Milliseconds patience_;
  bool recovered_;
  Inspector inspector_;

  Sighting seen_;
  std::optional<Process> process_;
  Usage earlier_usage_;  // Of the processes that have ended.
  WallTime starts_at_;
  WallTime last_down_;
  WallTime last_progress_;
  std::optional<WallTime> fetched_at_;  // The hourly file of the epoch that it waits for.
  std::uint32_t crashes_ = 0;
  std::set<Epoch> seated_;
  std::set<std::pair<Epoch, std::size_t>> moments_past_;
  bool served_all_ = false;
  bool was_lost_ = false;
  std::future<Surge> surge_;  // After the last epoch in the record.

  mutable std::mutex mutex_;
  Sighting published_;
  std::jthread thread_;
};

}  // namespace driftway::lab

// Records where a node's time goes, for bench/cluster/table.py. Each line of the file is a JSON object, of one of
// three kinds, and `at` is in Unix milliseconds:
//
//   {"at", "machine": {...}}      The process has started. It says what the machine hosts, and how fast it is.
//   {"at", "job", "ms", "cpu"}    A judging, or another long job, has ended. It took so long, and so much processor
//   time.
//   {"at", COUNTER: growth, ...}  Since the last such line, in milliseconds or kilobytes.
//
//   host.idle, .steal          Of the machine's mean core. A wait for the disk counts as idle.
//   cpu.all, .lab, thread.NAME Processor time: the node's, its supervisor's, and that of the node's threads by name
//   line.up, .down, disk       How long each was busy. The disk is, while a commit is under way.
//   step.KIND, in.KIND, out.KIND  The protocol's processor time for a kind of event, and the kilobytes of messages
//
// Counters are read every 50 ms around a close, and otherwise once a second, as those of the last row always are.
#pragma once

#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "lab/cluster/layout.h"
#include "lab/wire/wire.h"
#include "node/node.h"

namespace driftway::lab {

class TimeSheet {
 public:
  TimeSheet(const Layout& layout, NodeIndex node, const std::filesystem::path& file,
            std::shared_ptr<WiredMachine> lines);

  void watch(Environment& environment);  // Wraps its store and protocol, which this must outlive.

 private:
  class TimedProtocol;
  class TimedStore;
  using Counters = std::map<std::string, std::int64_t>;  // In microseconds or bytes.

  void run(const std::stop_token& stop);
  Counters read_counters();
  void write(nlohmann::json line);

  const Plan& plan_;
  const std::shared_ptr<WiredMachine> lines_;
  std::map<pid_t, std::string> threads_;

  std::mutex mutex_;  // For the rest.
  std::ofstream file_;
  Counters by_kind_;
  Nanoseconds disk_busy_{};
  std::optional<FineTime> committing_since_;

  std::jthread thread_;
};

}  // namespace driftway::lab

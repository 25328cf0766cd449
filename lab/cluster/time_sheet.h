// Records where a node's time goes, for bench/cluster/table.py. Each line of the file is a JSON object, of one of
// three kinds. Times are in milliseconds, and `at` is Unix time.
//
//   {"at", "machine": {...}}      The process has started. It says what the machine hosts, and how fast it is.
//   {"at", "job", "ms", "cpu"}    A long job has ended. It took so much time, and so much processor time.
//   {"at", COUNTER: growth, ...}  Since the last such line: 50 ms after a close, and otherwise a second.
//
//   host.idle, host.steal         Of the machine's mean core. A wait for the disk counts as idle.
//   cpu.all, cpu.lab              The processor time of the node, and of its supervisor
//   thread.NAME, step.KIND        That of the node's threads, and of the protocol for each kind of event
//   line.up, line.down, disk      How long each was busy. The disk is, while a commit is under way.
//   in.KIND, out.KIND             The bytes of the messages that the protocol took and made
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

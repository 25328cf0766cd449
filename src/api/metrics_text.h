// Prometheus's text format, and the metrics that a node and `watch` have in common.
#pragma once

#include <map>
#include <span>

#include "base/clock.h"
#include "history/index.h"
#include "log/verdict.h"

namespace driftway {

inline constexpr const char* kMetricsType = "text/plain; version=0.0.4; charset=utf-8";

std::string_view program_version();

// Each of these returns whole families, with their help texts. A name gets the program's prefix.
std::string gauge_text(std::string_view name, std::string_view help, std::int64_t value);
std::string version_metric();
std::string country_metrics(const Verdict& verdict);
std::string counter_metrics(std::map<std::string, std::uint64_t> counters);  // With 0 for those that it lacks.

// Shows the last examined epoch's alarms, and each other that the node has raised for an epoch's length from when it is
// first scraped. So none is missed because the node, or Prometheus, was down for its epoch.
class AlarmMetrics {
 public:
  std::string text(const history::Index& history, Epoch open_epoch, SteadyTime now, Seconds epoch_length);

 private:
  std::map<Epoch, SteadyTime> first_shown_;
};

struct RelayMetrics {
  std::string_view id;
  std::string_view machine;  // May be empty.
  std::string_view status;
  std::string_view reason;
  bool is_offered = false;
};
std::string relay_metrics(std::span<const RelayMetrics> relays);

}  // namespace driftway

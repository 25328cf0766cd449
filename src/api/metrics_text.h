// Prometheus's text format, and the metrics that a node and `watch` have in common.
#pragma once

#include <map>
#include <span>

#include "history/index.h"
#include "log/verdict.h"

namespace driftway {

inline constexpr const char* kMetricsType = "text/plain; version=0.0.4; charset=utf-8";

std::string_view program_version();

// Each of these returns whole families, with their help texts. A name gets the program's prefix.
std::string gauge_text(std::string_view name, std::string_view help, std::int64_t value);
std::string version_metric();
std::string country_metrics(const Verdict& verdict);
std::string alarm_metrics(const history::Index& history, Epoch open_epoch);  // Empty if the history cannot tell.
std::string counter_metrics(std::map<std::string, std::uint64_t> counters);  // With 0 for those that it lacks.

struct RelayMetrics {
  std::string_view id;
  std::string_view machine;  // May be empty.
  std::string_view status;
  std::string_view reason;
};
std::string relay_metrics(std::span<const RelayMetrics> relays);

}  // namespace driftway

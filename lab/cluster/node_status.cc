#include "lab/cluster/node_status.h"

#include <nlohmann/json.hpp>

#include "lab/cluster/download.h"
#include "probe/packet.h"

namespace driftway::lab {
namespace {

constexpr Seconds kLongestWait{1};
constexpr std::size_t kUdpHeadersBytes = 28;

}  // namespace

double NodeStatus::traffic_bytes() const {
  // A node that has only just started has no counters yet.
  const auto count = [&](const char* name) { return counters.contains(name) ? counters.at(name) : 0; };
  // As many probes come in as go out.
  const std::uint64_t probes = 2 * (count("probe_questions_sent") + count("probe_answers_sent"));
  return static_cast<double>(count("link_bytes_sent") + count("link_bytes_received") +
                             probes * (kProbeBytes + kUdpHeadersBytes));
}

std::optional<NodeStatus> fetch_status(const Endpoint& node) {
  const std::optional<std::string> body = try_download(node, "/v1/status", kLongestWait);
  if (!body) return std::nullopt;
  const auto status = nlohmann::json::parse(*body);
  return NodeStatus{.epoch = {status.at("epoch")},
                    .stage = status.at("stage"),
                    .closes_at = WallTime{Milliseconds{status.at("closes_at_ms").get<std::int64_t>()}},
                    .has_seat = !status.at("seats").empty(),
                    .leads = status.at("is_leader"),
                    .peers = status.at("peers"),
                    .reports_held = status.at("reports_held"),
                    .counters = status.at("counters")};
}

}  // namespace driftway::lab

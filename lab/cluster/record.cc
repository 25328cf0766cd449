#include "lab/cluster/record.h"

#include <fstream>

#include "lab/cluster/accuracy_json.h"
#include "lab/cluster/json_file.h"

namespace driftway::lab {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Histogram, counts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Usage, cpu_seconds, traffic_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(EpochRecord, epoch, closed_at_ms, verdict, block, complete,
                                                reports_saved, view, lost_seats, colluding_seats, accuracy,
                                                dead_addresses, wait_seconds, since_loss_seconds, was_down, steps_ms,
                                                had_seat, usage_so_far, probe_error_us, download_ms, failed_downloads)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeRecord, network, node, store_was_made, finished, restarts, kills, leader_kills,
                                   peak_memory_bytes, usage, counters, epochs, faults)

NodeRecord read_record(const std::filesystem::path& file) { return read_json<NodeRecord>(file); }
void write_record(const std::filesystem::path& file, const NodeRecord& record) { write_json(file, record); }

// One line an epoch. It is not synced, so as not to hold up the node that it measures.
void write_probe_errors(const std::filesystem::path& file, Epoch epoch, const Histogram& error_us) {
  std::ofstream(file, std::ios::app) << nlohmann::json::array({epoch.value, error_us}).dump() + "\n";
}

Histogram read_probe_errors(const std::filesystem::path& file, Epoch epoch) {
  std::ifstream lines(file);
  for (std::string line; std::getline(lines, line);) {
    const auto entry = nlohmann::json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (entry.is_array() && entry.at(0) == epoch.value) return entry.at(1);
  }
  return {};
}

}  // namespace driftway::lab

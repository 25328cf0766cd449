// A study's round trips, from CSV or from RIPE Atlas.
#pragma once

#include "study/files.h"

namespace driftway {

struct PingTargets {
  // Ids of the roster. If a ping's address and its name are those of different hosts, one of these gets it.
  std::span<const std::string> sought;
  // If this is set, an unknown host that a known one timed is added here, and numbered on from the roster's end.
  std::vector<std::string>* others = nullptr;
  std::span<const std::string> trusted;  // Ids of the roster. If there are any, only their pings will count.
};

// Rows that name an id outside the roster are left out, with a notice. One in which a host times itself has a notice
// too, and gives a sample with no time.
std::vector<LatencySample> read_pings(std::span<const std::filesystem::path> paths, const StudyRoster& roster,
                                      const Notice& notice, const PingTargets& targets = {});

// The same, without the pings that got no reply.
std::vector<LatencySample> read_round_trips(const std::filesystem::path& path, const StudyRoster& roster,
                                            const Notice& notice);

Microseconds round_trip_in(CsvRow& row, std::string_view column);  // From milliseconds. Throws Invalid unless positive.

}  // namespace driftway

// The files of the study commands (docs/studies.md).
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "files/csv_reader.h"
#include "geo/latency_check.h"
#include "past/rule2/audit.h"

namespace driftway {

// Receives what a person should know about a file that can be used all the same.
using Notice = std::function<void(std::string_view)>;

// Sorted by id, so that no result depends on the order of a file's rows.
struct StudyRoster {
  std::vector<std::string> ids;
  std::vector<Claim> claims;

  std::vector<Position> positions() const;
};

// A claim outside its country is kept, with a notice: one bad claim never stops an epoch.
StudyRoster read_study_roster(const std::filesystem::path& path, const Notice& notice);

// Rows that name an id outside the roster are left out, with a notice. One in which a host times itself has a notice
// too, and gives a sample with no time.
std::vector<LatencySample> read_round_trips(const std::filesystem::path& path, const StudyRoster& roster,
                                            const Notice& notice);

Microseconds round_trip_in(CsvRow& row, std::string_view column);  // From milliseconds. Throws Invalid unless positive.
Digest parse_beacon(std::string_view hex);

// What a missing row means, from a relay that has other rows.
enum class Missing : std::uint8_t { kNoAnswer, kNotAsked };

// Unscheduled samples are ignored, and of repeated ones the least is taken. A notice counts each kind.
Measurements measurements_of(const Schedule& schedule, std::span<const LatencySample> samples, Missing missing,
                             const Notice& notice);
// Drops the samples that those measurements ignore.
void keep_counted(std::vector<LatencySample>& samples, const Schedule& schedule, const Measurements& measurements);
// Only for a mesh that gives most pairs once. A host that nobody timed still gets no time on its own word.
void fill_in_missing_directions(const Schedule& schedule, Measurements& measurements, const Notice& notice);
void keep_least_of_repeats(std::vector<LatencySample>& samples, const Notice& notice);
Schedule schedule_sampled(std::size_t relays, std::span<const LatencySample> samples);  // Every pair that was timed.

std::string pairs_csv(const StudyRoster& roster, const Schedule& schedule);

// In an incomplete epoch every relay is unverified, for the reason "incomplete".
std::string verdict_csv(const StudyRoster& roster, const Judgement& judgement, const std::vector<bool>& proven = {});

}  // namespace driftway

// The files of the study commands (docs/studies.md).
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "audit/finding.h"
#include "audit/schedule.h"
#include "base/hash.h"
#include "files/csv_reader.h"
#include "geo/latency_check.h"
#include "study/probe_line.h"

namespace driftway {

// Receives what a person should know about a file that can be used all the same.
using Notice = std::function<void(std::string_view)>;

// Sorted by id, so that no result depends on the order of a file's rows.
struct StudyRoster {
  std::vector<std::string> ids;
  std::vector<Claim> claims;
  std::map<std::string, std::string> ids_by_alias;  // Other names that round trips may use, such as addresses.
  ProbeLines lines;

  std::vector<Position> positions() const;
};

// An IPv6 address has many spellings, and a host name any letter case. Empty for any other id.
std::optional<std::string> usual_spelling(const std::string& id);

std::string read_study_file(const std::filesystem::path& path);  // Throws Error unless it is text.

// A place that RIPE Atlas has guessed or disputes can be judged, but not relied on.
enum class Places : std::uint8_t { kJudged, kReliedOn };

// From CSV or RIPE Atlas. A claim outside its country is kept, with a notice: one bad claim never stops an epoch.
StudyRoster read_study_roster(const std::filesystem::path& path, const Notice& notice, Places use = Places::kReliedOn);

// The time of a ping that got no reply.
inline constexpr Microseconds kNoReply = Microseconds::max();
inline bool got_no_reply(const LatencySample& sample) { return sample.time == kNoReply; }

Digest parse_beacon(std::string_view hex);

// What a missing row means, from a relay that has other rows.
enum class Missing : std::uint8_t { kNoAnswer, kNotAsked };

// Unscheduled samples are ignored, and of repeated ones the least is taken. A notice counts each kind.
Measurements measurements_of(const Schedule& schedule, std::span<const LatencySample> samples, Missing missing,
                             const Notice& notice);
// Drops the samples that those measurements ignore, and those with no reply.
void keep_counted(std::vector<LatencySample>& samples, const Schedule& schedule, const Measurements& measurements);
// Only for a mesh that gives most pairs once. A host that nobody timed still gets no time on its own word.
void fill_in_missing_directions(const Schedule& schedule, Measurements& measurements, const Notice& notice);
void keep_least_of_repeats(std::vector<LatencySample>& samples, const Notice& notice);
Schedule schedule_sampled(std::size_t relays, std::span<const LatencySample> samples);  // Every pair that was timed.

std::string pairs_csv(const StudyRoster& roster, const Schedule& schedule);

// With no findings, every relay is unverified for the reason "incomplete". One without a claim has only its estimate.
struct StudyFinding {
  Finding finding;
  std::string_view reason;  // In place of the finding's own.
};
StudyFinding study_finding(std::span<const Finding> findings, const std::vector<bool>& has_claim, std::size_t row);

std::string verdict_csv(std::span<const std::string> ids, std::span<const Finding> findings,
                        const std::vector<bool>& has_claim = {});

}  // namespace driftway

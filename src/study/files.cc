#include "study/files.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <set>
#include <utility>

#include "audit/pairs.h"
#include "base/address.h"
#include "base/quoted_text.h"
#include "files/claim_csv.h"
#include "files/content.h"
#include "files/csv_writer.h"
#include "files/finding_csv.h"
#include "files/whole_file.h"
#include "roster/entry.h"
#include "study/atlas.h"
#include "study/json_records.h"

namespace driftway {
namespace {

struct RosterRow {
  Claim claim;
  std::size_t line = 0;
};
using RosterRows = std::map<std::string, RosterRow>;

StudyRoster roster_of_rows(const RosterRows& rows, std::string_view name) {
  if (rows.size() > kMostRelays)
    throw Error("{} has {} relays, and a roster can have at most {}", name, rows.size(), kMostRelays);
  StudyRoster roster;
  for (const auto& [id, row] : rows) {
    roster.ids.push_back(id);
    roster.claims.push_back(row.claim);
  }
  return roster;
}

StudyRoster roster_of_csv(std::string_view text, std::string_view name, const Notice& notice) {
  RosterRows rows;
  parse_claims_csv(text, name, {"id"}, [&](CsvRow& row, const Claim& claim) {
    const std::string_view id = row.text("id");
    const auto [entry, added] = rows.try_emplace(std::string(id), RosterRow{claim, row.line()});
    if (!added) throw Invalid("duplicate id {}, which is also on line {}", quoted_text(id), entry->second.line);
    if (id.starts_with('#')) {
      notice(fmt::format("{}: {} is read as an id, since CSV has no comments", row.where(), quoted_text(id)));
    }
    if (const auto problem = claim_problem(claim)) {
      notice(fmt::format("{}: the claim of {} is refused: {}", row.where(), quoted_text(id), *problem));
    }
  });
  if (rows.empty()) throw Error("{}: there are no rows below the header", name);
  StudyRoster roster = roster_of_rows(rows, name);
  for (const std::string& id : roster.ids) {
    if (const auto address = usual_spelling(id)) roster.ids_by_alias.emplace(*address, id);
  }
  return roster;
}

// Pages that were downloaded in turn can overlap. An address that probes share, as behind one router, names none.
StudyRoster roster_of_atlas(std::string_view text, std::string_view name, Places use, const Notice& notice) {
  RosterRows rows;
  std::map<std::string, std::set<std::string>> holders;
  ProbeLines lines;
  for (const AtlasProbe& probe : parse_atlas_probes(text, name, use, notice)) {
    for (const std::string& alias : probe.aliases) holders[usual_spelling(alias).value_or(alias)].insert(probe.id);
    if (!probe.place) continue;
    if (rows.try_emplace(probe.id, RosterRow{*probe.place}).first->second.claim != probe.place) {
      throw Error("{}: probe {} is listed at two places", name, probe.id);
    }
    ProbeLine& line = lines[probe.id];
    line.networks.insert(line.networks.end(), probe.line.networks.begin(), probe.line.networks.end());
    line.broken |= probe.line.broken;
  }
  StudyRoster roster = roster_of_rows(rows, name);
  roster.lines = std::move(lines);
  for (const auto& [alias, ids] : holders) {
    if (ids.size() == 1 && rows.contains(*ids.begin())) roster.ids_by_alias.emplace(alias, *ids.begin());
  }
  const auto is_refused = [](const auto& row) { return claim_problem(row.second.claim).has_value(); };
  if (const auto first = std::ranges::find_if(rows, is_refused); first != rows.end()) {
    notice(fmt::format("{}: probes whose places are refused: {}, such as {}: {}", name,
                       std::ranges::count_if(rows, is_refused), first->first,
                       claim_problem(first->second.claim).value()));
  }
  return roster;
}

RoundTrip round_trip_of(const LatencySample& sample) {
  return got_no_reply(sample) ? RoundTrip{RoundTrip::kNoAnswer} : RoundTrip::of(sample.time);
}

void tell_of_repeats(std::size_t rows, const Notice& notice) {
  if (rows > 0) notice(fmt::format("rows that repeat an earlier from and to: {}; the least time is used", rows));
}

}  // namespace

std::optional<std::string> usual_spelling(const std::string& id) {
  if (!id.contains(':')) {
    return id.contains('.') ? std::optional(boost::to_lower_copy(id, std::locale::classic())) : std::nullopt;
  }
  try {
    return to_string(parse_ip(id));
  } catch (const Invalid&) {
    return std::nullopt;
  }
}

std::vector<Position> StudyRoster::positions() const {
  std::vector<Position> all(claims.size());
  std::ranges::transform(claims, all.begin(), &Claim::position);
  return all;
}

std::string read_study_file(const std::filesystem::path& path) {
  std::string content = read_file(path, SIZE_MAX);  // A day of RIPE Atlas's results has gigabytes.
  if (is_compressed(content)) throw Error("{}: it is compressed; unpack it first", path.string());
  content.erase(0, content.size() - as_text(content, path.string()).size());
  return content;
}

StudyRoster read_study_roster(const std::filesystem::path& path, const Notice& notice, Places use) {
  const std::string text = read_study_file(path);
  return is_json_records(text) ? roster_of_atlas(text, path.string(), use, notice)
                               : roster_of_csv(text, path.string(), notice);
}

Digest parse_beacon(std::string_view hex) {
  try {
    return from_hex<Digest>(hex);
  } catch (const Invalid& error) {
    throw Error("--beacon: {}", error.what());
  }
}

Measurements measurements_of(const Schedule& schedule, std::span<const LatencySample> samples, Missing missing,
                             const Notice& notice) {
  Measurements measurements(schedule.partners.size());
  std::vector<bool> reported(schedule.first.size() - 1);
  std::size_t unscheduled = 0;
  std::size_t repeated = 0;
  for (const LatencySample& sample : samples) {
    if (sample.from == sample.to) continue;
    const std::optional<std::uint32_t> entry = entry_of(schedule, {sample.from}, {sample.to});
    if (!entry) {
      ++unscheduled;
      continue;
    }
    reported[sample.from] = true;
    RoundTrip& least = measurements[*entry];
    repeated += least.asked() ? 1 : 0;
    least.units = std::min(least.units, round_trip_of(sample).units);
  }
  if (unscheduled > 0) notice(fmt::format("unscheduled rows ignored: {}", unscheduled));
  tell_of_repeats(repeated, notice);

  for (std::size_t relay = 0; relay < reported.size(); ++relay) {
    if (!reported[relay] || missing == Missing::kNotAsked) continue;
    std::replace(measurements.begin() + schedule.first[relay], measurements.begin() + schedule.first[relay + 1],
                 RoundTrip{RoundTrip::kNotAsked}, RoundTrip{RoundTrip::kNoAnswer});
  }
  return measurements;
}

void keep_counted(std::vector<LatencySample>& samples, const Schedule& schedule, const Measurements& measurements) {
  std::erase_if(samples, [&](const LatencySample& sample) {
    const std::optional<std::uint32_t> entry = entry_of(schedule, {sample.from}, {sample.to});
    return !entry || got_no_reply(sample) || measurements[*entry].units != round_trip_of(sample).units;
  });
}

void fill_in_missing_directions(const Schedule& schedule, Measurements& measurements, const Notice& notice) {
  const Measurements given = measurements;
  const Measurements heard = incoming(schedule, given);
  const auto rows = static_cast<std::size_t>(std::ranges::count_if(given, &RoundTrip::asked));
  if (4 * rows >= 3 * given.size()) return;  // Half of the pairs have both.
  std::size_t filled = 0;
  for (RelayIndex host; host.value + 1 < schedule.first.size(); ++host.value) {
    if (std::ranges::none_of(schedule.part_of(heard, host), &RoundTrip::asked)) continue;
    for (std::uint32_t entry = schedule.first[host.value]; entry < schedule.first[host.value + 1]; ++entry) {
      if (heard[entry].asked()) continue;
      measurements[entry_of(schedule, schedule.partners[entry], host).value()] = given[entry];
      ++filled;
    }
  }
  if (filled > 0) notice(fmt::format("pairs that have a row one way only: {}; it counts for both", filled));
}

void keep_least_of_repeats(std::vector<LatencySample>& samples, const Notice& notice) {
  boost::unordered_flat_map<std::pair<std::uint32_t, std::uint32_t>, std::size_t> places;
  std::size_t kept = 0;
  for (const LatencySample& sample : samples) {
    const auto [place, is_first] = places.try_emplace({sample.from, sample.to}, kept);
    if (is_first) samples[kept++] = sample;
    samples[place->second].time = std::min(samples[place->second].time, sample.time);
  }
  tell_of_repeats(samples.size() - kept, notice);
  samples.resize(kept);
}

Schedule schedule_sampled(std::size_t relays, std::span<const LatencySample> samples) {
  std::vector<Pair> pairs;
  for (const LatencySample& sample : samples) pairs.push_back({sample.from, sample.to});
  return schedule_of(relays, pairs);
}

std::string pairs_csv(const StudyRoster& roster, const Schedule& schedule) {
  std::string cells;  // Side by side, since they are read in no order and should stay in the cache.
  std::vector<std::size_t> starts{0};
  std::size_t size = 0;
  for (std::uint32_t relay = 0; relay < roster.ids.size(); ++relay) {
    const std::string cell = CsvWriter().cell(roster.ids[relay]).take();
    starts.push_back(cells.append(cell).size());
    size += (cell.size() + 1) * schedule.partners_of({relay}).size();
  }
  std::string text = "a,b\n";
  text.resize(text.size() + size);
  char* next = &text[text.size() - size];
  const auto write = [&](std::uint32_t relay, char ending) {
    next = std::copy(cells.data() + starts[relay], cells.data() + starts[relay + 1], next);
    *next++ = ending;
  };
  for (std::uint32_t relay = 0; relay < roster.ids.size(); ++relay) {
    for (const RelayIndex partner : schedule.partners_of({relay})) {
      if (partner.value < relay) continue;
      write(relay, ',');
      write(partner.value, '\n');
    }
  }
  return text;
}

StudyFinding study_finding(std::span<const Finding> findings, const std::vector<bool>& has_claim, std::size_t row) {
  if (findings.empty()) return {{}, "incomplete"};
  const Finding& found = findings[row];
  if (has_claim.empty() || has_claim[row]) return {found, to_string(found.reason)};
  return {{.estimate = found.estimate, .countries = found.countries}, "no-claim"};
}

std::string verdict_csv(std::span<const std::string> ids, std::span<const Finding> findings,
                        const std::vector<bool>& has_claim) {
  CsvWriter writer;
  writer.cell("id").row(kFindingColumns);
  for (std::size_t row = 0; row < ids.size(); ++row) {
    const auto [finding, reason] = study_finding(findings, has_claim, row);
    auto cells = finding_cells(finding);
    cells[std::ranges::find(kFindingColumns, "reason") - kFindingColumns.begin()] = reason;
    writer.cell(ids[row]).row(cells);
  }
  return writer.take();
}

}  // namespace driftway

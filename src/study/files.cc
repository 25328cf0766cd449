#include "study/files.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>
#include <map>
#include <utility>

#include "audit/pairs.h"
#include "base/quoted_text.h"
#include "files/claim_csv.h"
#include "files/csv_writer.h"
#include "files/finding_csv.h"

namespace driftway {
namespace {

constexpr double kLongestMs = 3'600'000;  // Longer times are read as this.

// A large roster's ids do not fit in the cache. Looked up in batches, their misses overlap.
class SampleReader {
 public:
  explicit SampleReader(const StudyRoster& roster) {
    index_of_.reserve(roster.ids.size());
    for (std::uint32_t relay = 0; relay < roster.ids.size(); ++relay) index_of_.emplace(roster.ids[relay], relay);
    samples_.reserve(roster.ids.size() * kMostPartners);
  }

  void add(CsvRow& row) {
    Row& kept = batch_[waiting_++];
    kept.from = row.text("from");
    kept.to = row.text("to");
    const bool of_itself = kept.from == kept.to;  // The diagonal of a mesh, which holds 0, nothing or a filler.
    of_themselves_ += of_itself ? 1 : 0;
    kept.time = of_itself ? Microseconds{} : round_trip_in(row, "rtt_ms");
    kept.line = row.line();
    if (waiting_ == batch_.size()) look_up();
  }

  std::vector<LatencySample> finish(const std::filesystem::path& path, const Notice& notice) && {
    look_up();
    if (of_themselves_ > 0) {
      notice(fmt::format("{}: rows ignored in which a host times itself: {}", path.string(), of_themselves_));
    }
    if (strangers_ > 0) {
      const bool ascii = std::ranges::all_of(first_stranger_, [](unsigned char letter) { return letter < 0x80; });
      notice(fmt::format("{}, line {}: unknown id {}{}; rows ignored for an unknown id: {}", path.string(),
                         first_stranger_line_, quoted_text(first_stranger_),
                         ascii ? "" : " (the roster may encode the same letters differently)", strangers_));
    } else if (samples_.empty()) {
      notice(fmt::format("{}: there are no rows below the header", path.string()));
    }
    return std::move(samples_);
  }

 private:
  struct Row {
    std::string from;
    std::string to;
    Microseconds time{};
    std::size_t line = 0;
  };

  void look_up() {
    auto from = index_of_.end();  // Rows mostly come in runs from one relay.
    for (const Row& row : std::span(batch_).first(std::exchange(waiting_, 0))) {
      if (from == index_of_.end() || from->first != row.from) from = index_of_.find(row.from);
      const auto to = index_of_.find(row.to);
      if (from != index_of_.end() && to != index_of_.end()) {
        samples_.push_back({from->second, to->second, row.time});
      } else if (strangers_++ == 0) {
        first_stranger_ = from == index_of_.end() ? row.from : row.to;
        first_stranger_line_ = row.line;
      }
    }
  }

  boost::unordered_flat_map<std::string, std::uint32_t> index_of_;
  std::array<Row, 64> batch_;
  std::size_t waiting_ = 0;
  std::vector<LatencySample> samples_;
  std::size_t of_themselves_ = 0;  // Rows, as is the next.
  std::size_t strangers_ = 0;
  std::string first_stranger_;
  std::size_t first_stranger_line_ = 0;
};

void tell_of_repeats(std::size_t rows, const Notice& notice) {
  if (rows > 0) notice(fmt::format("rows that repeat an earlier from and to: {}; the least time is used", rows));
}

}  // namespace

std::vector<Position> StudyRoster::positions() const {
  std::vector<Position> all(claims.size());
  std::ranges::transform(claims, all.begin(), &Claim::position);
  return all;
}

StudyRoster read_study_roster(const std::filesystem::path& path, const Notice& notice) {
  struct Entry {
    Claim claim;
    std::size_t line;
  };
  std::map<std::string, Entry> entries;
  read_claims_csv(path, {"id"}, [&](CsvRow& row, const Claim& claim) {
    const std::string_view id = row.text("id");
    const auto [entry, added] = entries.try_emplace(std::string(id), Entry{claim, row.line()});
    if (!added) throw Invalid("duplicate id {}, which is also on line {}", quoted_text(id), entry->second.line);
    if (id.starts_with('#')) {
      notice(fmt::format("{}: {} is read as an id, since CSV has no comments", row.where(), quoted_text(id)));
    }
    if (const auto problem = claim_problem(entry->second.claim)) {
      notice(fmt::format("{}: the claim of {} is refused: {}", row.where(), quoted_text(id), *problem));
    }
  });
  if (entries.empty()) throw Error("{}: there are no rows below the header", path.string());
  StudyRoster roster;
  for (const auto& [id, entry] : entries) {
    roster.ids.push_back(id);
    roster.claims.push_back(entry.claim);
  }
  return roster;
}

Microseconds round_trip_in(CsvRow& row, std::string_view column) {
  const double milliseconds = row.number(column);
  if (milliseconds <= 0) throw Invalid("{} is {}, but a round trip must be positive", column, milliseconds);
  return Microseconds{std::max(std::llround(std::min(milliseconds, kLongestMs) * 1000), 1LL)};
}

std::vector<LatencySample> read_round_trips(const std::filesystem::path& path, const StudyRoster& roster,
                                            const Notice& notice) {
  SampleReader reader(roster);
  read_csv(path, {{"from", "to", "rtt_ms"}}, [&](CsvRow& row) { reader.add(row); });
  return std::move(reader).finish(path, notice);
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
    least.units = std::min(least.units, RoundTrip::of(sample.time).units);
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
    return !entry || measurements[*entry].units != RoundTrip::of(sample.time).units;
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

std::string verdict_csv(const StudyRoster& roster, const Judgement& judgement, const std::vector<bool>& proven) {
  auto unjudged = finding_cells({});
  unjudged[std::ranges::find(kFindingColumns, "reason") - kFindingColumns.begin()] = "incomplete";
  CsvWriter writer;
  writer.cell("id").row(kFindingColumns);
  for (std::size_t relay = 0; relay < roster.ids.size(); ++relay) {
    auto cells = judgement.complete ? finding_cells(judgement.findings[relay]) : unjudged;
    if (!proven.empty() && proven[relay])
      cells[std::ranges::find(kFindingColumns, "basis") - kFindingColumns.begin()] = "proven";
    writer.cell(roster.ids[relay]).row(cells);
  }
  return writer.take();
}

}  // namespace driftway

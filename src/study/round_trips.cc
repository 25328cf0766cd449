#include "study/round_trips.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>
#include <ranges>
#include <set>
#include <utility>

#include "base/quoted_text.h"
#include "study/atlas.h"
#include "study/json_records.h"

namespace driftway {
namespace {

constexpr double kLongestMs = 3'600'000;  // Longer times are read as this.
constexpr double kNoReplyMs = -1;
constexpr std::size_t kUsualToRareAddress = 5;

Microseconds positive_time(double milliseconds, std::string_view column) {
  if (milliseconds <= 0) throw Invalid("{} is {}, but a round trip must be positive", column, milliseconds);
  return Microseconds{std::max(std::llround(std::min(milliseconds, kLongestMs) * 1000), 1LL)};
}

bool is_address(std::string_view alias) {
  return alias.contains(':') || alias.find_first_not_of("0123456789.") == std::string_view::npos;
}

// A large roster's ids do not fit in the cache. Looked up in batches, their misses overlap.
class SampleReader {
 public:
  SampleReader(const StudyRoster& roster, const PingTargets& targets)
      : hosts_(roster.ids.size()),
        other_targets_(targets.others),
        lines_(roster.lines),
        is_sought_(hosts_),
        is_heard_(hosts_, targets.trusted.empty()) {
    index_of_.reserve(roster.ids.size());
    for (std::uint32_t relay = 0; relay < roster.ids.size(); ++relay) index_of_.emplace(roster.ids[relay], relay);
    for (const auto& [alias, id] : roster.ids_by_alias) {
      const std::uint32_t host = index_of_.at(id);
      index_of_.emplace(alias, host);
      if (is_address(alias)) with_listed_address_.emplace(host, alias.contains(':'));
    }
    for (const std::string& id : targets.sought) is_sought_[index_of_.at(id)] = true;
    for (const std::string& id : targets.trusted) is_heard_[index_of_.at(id)] = true;
    samples_.reserve(roster.ids.size() * kMostPartners);
  }

  void read(const std::filesystem::path& path, const Notice& notice) {
    const std::string text = read_study_file(path);
    const std::string name = path.string();
    file_ = {};
    const bool is_atlas = is_json_records(text);
    if (is_atlas) {
      parse_atlas_pings(text, name, lines_, notice, [&](const AtlasPing& ping) { add(ping); });
      add_pings_by_name(name, notice);
    } else {
      parse_csv(text, name, {{"from", "to", "rtt_ms"}, {"to_country"}}, [&](CsvRow& row) { add(row); });
    }
    look_up();
    if (file_.of_themselves > 0) {
      notice(fmt::format("{}: rows ignored in which a host times itself: {}", name, file_.of_themselves));
    }
    if (file_.strangers > 0) {
      const bool ascii = std::ranges::all_of(file_.first_stranger, [](unsigned char letter) { return letter < 0x80; });
      notice(fmt::format("{}, line {}: unknown id {}{}; rows ignored for an unknown id: {}", name,
                         file_.first_stranger_line, quoted_text(file_.first_stranger),
                         ascii ? "" : " (the roster may encode the same letters differently)", file_.strangers));
    }
    if (file_.rows == 0) notice(fmt::format("{}: there are no {}", name, is_atlas ? "pings" : "rows below the header"));
  }

  std::vector<LatencySample> take() { return std::move(samples_); }

 private:
  struct Row {
    std::string from;
    std::string to;
    Microseconds time{};
    std::size_t line = 0;
  };
  struct FileCounts {
    std::size_t rows = 0;
    std::size_t of_themselves = 0;
    std::size_t strangers = 0;
    std::string first_stranger;
    std::size_t first_stranger_line = 0;
  };

  void add(CsvRow& row) {
    const std::string_view from = row.text("from");
    const std::string_view to = row.text("to");
    if (from == to) {  // The diagonal of a mesh, which holds 0, nothing or a filler.
      ++file_.of_themselves;
      add(from, to, {}, row.line());
      return;
    }
    // `history round-trips` leaves the cell empty for no answer, and fills those after it.
    const std::string_view cell = row.optional_text("rtt_ms");
    const bool is_unanswered = cell == "*" || (cell.empty() && !row.optional_text("to_country").empty());
    const double milliseconds = is_unanswered ? kNoReplyMs : row.number("rtt_ms");
    add(from, to, milliseconds == kNoReplyMs ? kNoReply : positive_time(milliseconds, "rtt_ms"), row.line());
  }

  void add(const AtlasPing& ping) {
    const auto rank = [&](const std::string& id) {
      const std::optional<std::uint32_t> host = find(id);
      return std::pair(host.has_value(), host && *host < hosts_ && is_sought_[*host]);
    };
    const std::string address(ping.target_address);
    const std::string name = usual_spelling(std::string(ping.target_name)).value_or(std::string(ping.target_name));
    const Microseconds time = ping.least_ms ? positive_time(*ping.least_ms, "rtt") : kNoReply;
    if (rank(name) <= rank(address)) return add(ping.probe, address, time, ping.line);
    by_name_[{name, address.contains(':')}][address].push_back({ping.probe, "", time, ping.line});
  }

  // A resolver that filters or lies sends a few probes to some machine near them, whose quick reply would accuse.
  // Where the roster gives the host's address, these went to another. Otherwise the usual addresses are the host's.
  void add_pings_by_name(std::string_view file, const Notice& notice) {
    const auto probes_of = [&](const auto& address) {
      std::set<std::uint32_t> probes;
      for (const Row& row : address.second) {
        if (const auto probe = find(row.from); probe && *probe < hosts_ && is_heard_[*probe]) probes.insert(*probe);
      }
      return probes.size();
    };
    for (const auto& [target, by_address] : std::exchange(by_name_, {})) {
      const std::size_t most = std::ranges::max(std::views::transform(by_address, probes_of));
      const bool is_listed = with_listed_address_.contains({find(target.first).value(), target.second});
      std::size_t astray = 0;
      for (const auto& address : by_address) {
        if (is_listed || probes_of(address) * kUsualToRareAddress < most) {
          astray += address.second.size();
          continue;
        }
        for (const Row& row : address.second) add(row.from, target.first, row.time, row.line);
      }
      if (astray > 0)
        notice(fmt::format("{}: results ignored in which {} led to an address that {}: {}", file,
                           quoted_text(target.first), is_listed ? "is not its own" : "few probes got", astray));
    }
  }

  void add(std::string_view from, std::string_view to, Microseconds time, std::size_t line) {
    Row& kept = batch_[waiting_++];
    kept.from = from;
    kept.to = to;
    kept.time = time;
    kept.line = line;
    ++file_.rows;
    if (waiting_ == batch_.size()) look_up();
  }

  void look_up() {
    const std::string* last_from = nullptr;  // Rows mostly come in runs from one relay.
    std::optional<std::uint32_t> from;
    for (const Row& row : std::span(batch_).first(std::exchange(waiting_, 0))) {
      if (last_from == nullptr || *last_from != row.from) from = find(row.from);
      last_from = &row.from;
      if (from >= hosts_) from.reset();
      std::optional<std::uint32_t> to = find(row.to);
      if (from && !to && other_targets_ != nullptr) {
        to = index_of_[row.to] = hosts_ + other_targets_->size();
        other_targets_->push_back(row.to);
      }
      if (from && to) {
        samples_.push_back({*from, *to, row.time});
      } else if (file_.strangers++ == 0) {
        file_.first_stranger = from ? row.to : row.from;
        file_.first_stranger_line = row.line;
      }
    }
  }

  std::optional<std::uint32_t> find(const std::string& id) const {
    const auto found = index_of_.find(id);
    return found == index_of_.end() ? std::nullopt : std::optional(found->second);
  }

  std::size_t hosts_;
  std::vector<std::string>* other_targets_;
  const ProbeLines& lines_;
  std::vector<bool> is_sought_;
  std::vector<bool> is_heard_;  // On which address a name has.
  boost::unordered_flat_map<std::string, std::uint32_t> index_of_;
  std::set<std::pair<std::uint32_t, bool>> with_listed_address_;  // A host, and whether that address is IPv6.
  // By name and whether it is IPv6, and then by address.
  std::map<std::pair<std::string, bool>, std::map<std::string, std::vector<Row>>> by_name_;
  std::array<Row, 64> batch_;
  std::size_t waiting_ = 0;
  std::vector<LatencySample> samples_;
  FileCounts file_;
};

}  // namespace

std::vector<LatencySample> read_pings(std::span<const std::filesystem::path> paths, const StudyRoster& roster,
                                      const Notice& notice, const PingTargets& targets) {
  SampleReader reader(roster, targets);
  for (const std::filesystem::path& path : paths) reader.read(path, notice);
  return reader.take();
}

std::vector<LatencySample> read_round_trips(const std::filesystem::path& path, const StudyRoster& roster,
                                            const Notice& notice) {
  std::vector<LatencySample> samples = read_pings({&path, 1}, roster, notice);
  std::erase_if(samples, got_no_reply);
  return samples;
}

Microseconds round_trip_in(CsvRow& row, std::string_view column) { return positive_time(row.number(column), column); }

}  // namespace driftway

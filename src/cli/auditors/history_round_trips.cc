#include "base/quoted_text.h"
#include "cli/auditors/checked_export.h"
#include "cli/auditors/history.h"
#include "client/system/client_files.h"
#include "config/node_files.h"
#include "explain/relay_lookup.h"
#include "files/csv_writer.h"
#include "files/whole_file.h"
#include "geo/country_codes.h"
#include "geo/sphere.h"
#include "history/indexing.h"
#include "http/client/client.h"
#include "http/json.h"
#include "roster/committee.h"

namespace driftway {
namespace {

constexpr std::array kTripColumns{"from", "to", "rtt_ms", "distance_km", "from_country", "to_country"};

struct TimedEpoch {
  Epoch epoch;
  Roster roster;
  history::Timings timings;
};

TimedEpoch timed_epoch_from(const Url& node, const std::string& epoch, const HistoryOptions& options) try {
  const Egress egress = options.asked.egress();
  const auto network = options.genesis.empty() ? network_served_by(egress, node) : read_genesis_file(options.genesis);
  std::optional<TrustedCommittee> trusted;
  if (const auto& file = options.asked.checkpoint; !file.empty()) {
    const client::Checkpoint checkpoint = client::read_client_file(file).checkpoint();
    require(checkpoint.network == network->id, "it is not the checkpoint's network");
    trusted = {checkpoint.term_start, committee_hash(checkpoint.committee)};
  }
  EpochExport exported = checked_export(egress, {.node = node, .epoch = epoch}, network, trusted);
  Context context(network, std::move(exported.state));
  history::Timings timings = history::timings_of(context, exported.record.body);
  return {exported.epoch, std::move(context.state.roster), std::move(timings)};
} catch (const Invalid& cause) {
  throw Error("the log of {} fails the check: {}", node, cause.what());
}

// By relay: its pairs are wanted.
std::vector<bool> ends_wanted(const TimedEpoch& timed, const std::string& name, std::span<const Country> countries) {
  const std::vector<RelayIndex> called = relays_called(timed.roster, name);
  if (!name.empty() && called.empty()) {
    throw Error("--relay: no relay of epoch {} has the id or address {}", timed.epoch.value, quoted_text(name));
  }
  std::vector<bool> wanted;
  for (RelayIndex relay; relay.value < timed.roster.size(); ++relay.value) {
    wanted.push_back((name.empty() || std::ranges::binary_search(called, relay)) &&
                     (countries.empty() ||
                      std::ranges::count(countries, timed.roster[relay.value].entry.description.claim.country) > 0));
  }
  return wanted;
}

// There are millions of rows, so they leave a relay's at a time.
class TripWriter {
 public:
  explicit TripWriter(bool is_json) : is_json_(is_json) {
    if (!is_json_) csv_.row(kTripColumns);
  }

  void add(const Description& from, const Description& to, RoundTrip trip) {
    const Kilometres away = distance(from.claim.position, to.claim.position);
    const std::string time = trip.answered() ? decimal_text(trip.time().count(), 3) : is_json_ ? "null" : "";
    if (is_json_) {
      json_ +=
          fmt::format(R"({}{{"from":{},"to":{},"rtt_ms":{},"distance_km":{},"from_country":{:?},"to_country":{:?}}})",
                      rows_ == 0 ? "\n" : ",\n", json_text(from.id), json_text(to.id), time, away.value,
                      from.claim.country.text(), to.claim.country.text());
    } else {
      csv_.row({from.id, to.id, time, std::to_string(away.value), from.claim.country.text(), to.claim.country.text()});
    }
    ++rows_;
  }
  void flush() { write_output(is_json_ ? std::exchange(json_, {}) : std::exchange(csv_, {}).take()); }
  std::size_t rows() const { return rows_; }

 private:
  bool is_json_;
  CsvWriter csv_;
  std::string json_;
  std::size_t rows_ = 0;
};

}  // namespace

void print_round_trips(const HistoryOptions& options) {
  const std::string& code = options.query.at("country");
  const std::vector<Country> countries = code.empty() ? std::vector<Country>{} : parse_countries(code);
  TimedEpoch timed;
  bool is_behind = false;
  const std::string epoch = options.epoch.empty() ? "latest" : options.epoch;
  options.asked.ask_in_turn(epoch, [&](const Url& node, WhenBusy when_busy) {
    is_behind = epoch == "latest" && !options.asked.has_caught_up(node, when_busy);
    timed = timed_epoch_from(node, epoch, options);
  });
  const std::vector<bool> wanted = ends_wanted(timed, options.query.at("relay"), countries);
  const auto& [schedule, measurements, entered] = timed.timings;

  const bool is_json = options.format == "json";
  if (is_json) write_output(fmt::format(R"({{"epoch":{},"rows":[)", timed.epoch.value));
  TripWriter writer(is_json);
  for (RelayIndex from; from.value < timed.roster.size(); ++from.value) {
    for (auto entry = schedule.first[from.value]; const RelayIndex to : schedule.partners_of(from)) {
      const RoundTrip trip = measurements[entry++];
      if (!trip.asked() || (!wanted[from.value] && !wanted[to.value])) continue;
      writer.add(timed.roster[from.value].entry.description, timed.roster[to.value].entry.description, trip);
    }
    writer.flush();
  }
  if (is_json) write_output("\n]}\n");
  tell("{} rows for epoch {}", writer.rows(), timed.epoch.value);
  if (is_behind) throw Error("the node is behind, or the log has stalled: ask another node, or give --epoch");
}

}  // namespace driftway

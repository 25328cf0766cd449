#include "api/verdict_text.h"
#include "base/quoted_text.h"
#include "cli/auditors/checked_export.h"
#include "cli/auditors/history.h"
#include "client/groups.h"
#include "client/system/client_files.h"
#include "config/node_files.h"
#include "explain/relay_lookup.h"
#include "files/csv_writer.h"
#include "files/utc_time.h"
#include "files/whole_file.h"
#include "geo/sphere.h"
#include "history/indexing.h"
#include "http/client/client.h"
#include "http/json.h"
#include "roster/committee.h"

namespace driftway {
namespace {

constexpr std::array kTripColumns{"from", "to", "rtt_ms", "distance_km", "from_country", "to_country", "epoch"};

CheckedExport epoch_from(const Url& node, const std::string& epoch, const HistoryOptions& options) try {
  const Egress egress = options.asked.egress();
  const auto network = options.genesis.empty() ? network_served_by(egress, node) : read_genesis_file(options.genesis);
  std::optional<TrustedCommittee> trusted;
  if (const auto& file = options.asked.checkpoint; !file.empty()) {
    const client::Checkpoint checkpoint = client::read_client_file(file).checkpoint();
    require(checkpoint.network == network->id, "it is not the checkpoint's network");
    trusted = {checkpoint.term_start, committee_hash(checkpoint.committee)};
  }
  return checked_export(egress, {.node = node, .epoch = epoch}, network, trusted);
} catch (const Invalid& cause) {
  throw Error("the log of {} fails the check: {}", node, cause.what());
}

// By relay: its pairs are wanted.
std::vector<bool> ends_wanted(const Roster& roster, const std::string& name, const client::CountryList& countries) {
  const std::vector<RelayIndex> called = relays_called(roster, name);
  std::vector<bool> wanted;
  for (RelayIndex relay; relay.value < roster.size(); ++relay.value) {
    wanted.push_back((name.empty() || std::ranges::binary_search(called, relay)) &&
                     (countries.empty() || countries.covers(roster[relay.value].entry.description.claim)));
  }
  return wanted;
}

// There are millions of rows, so they leave a relay's at a time.
class TripWriter {
 public:
  // `head` is what the JSON says before its rows.
  TripWriter(bool is_json, std::string_view head) : is_json_(is_json) {
    if (is_json_) json_ = fmt::format(R"({{{}"rows":[)", head);
    if (!is_json_) csv_.row(kTripColumns);
  }

  void add(const CheckedExport& checked, const std::vector<bool>& wanted) {
    const Context context(checked.network, checked.exported.state);
    const Roster& roster = context.state.roster;
    const auto [schedule, measurements, entered] = history::timings_of(context, checked.exported.record.body);
    const std::string epoch = std::to_string(context.epoch().value);
    for (RelayIndex from; from.value < roster.size(); ++from.value) {
      for (auto entry = schedule.first[from.value]; const RelayIndex to : schedule.partners_of(from)) {
        const RoundTrip trip = measurements[entry++];
        if (trip.asked() && (wanted[from.value] || wanted[to.value]))
          add(roster[from.value].entry.description, roster[to.value].entry.description, trip, epoch);
      }
      flush();
    }
  }
  void finish() {
    json_ += "\n]}\n";
    flush();
  }
  std::size_t rows() const { return rows_; }

 private:
  void add(const Description& from, const Description& to, RoundTrip trip, std::string_view epoch) {
    const Kilometres away = distance(from.claim.position, to.claim.position);
    const std::string time = trip.answered() ? decimal_text(trip.time().count(), 3) : is_json_ ? "null" : "";
    if (is_json_) {
      json_ += fmt::format(
          R"({}{{"from":{},"to":{},"rtt_ms":{},"distance_km":{},"from_country":{:?},"to_country":{:?},"epoch":{}}})",
          rows_ == 0 ? "\n" : ",\n", json_text(from.id), json_text(to.id), time, away.value, from.claim.country.text(),
          to.claim.country.text(), epoch);
    } else {
      csv_.row({from.id, to.id, time, std::to_string(away.value), from.claim.country.text(), to.claim.country.text(),
                epoch});
    }
    ++rows_;
  }
  void flush() { write_output(is_json_ ? std::exchange(json_, {}) : std::exchange(csv_, {}).take()); }

  bool is_json_;
  CsvWriter csv_;
  std::string json_;
  std::size_t rows_ = 0;
};

// The columns of a node's verdict.csv, and three more.
void add_findings(CheckedExport checked, const std::vector<bool>& wanted, CsvWriter& csv) {
  const auto accounts = accounts_in(std::move(checked));
  if (!accounts) return;
  const Verdict& verdict = accounts->verdict();
  const std::string epoch = std::to_string(verdict.epoch.value);
  const std::string closed_at = utc_text(verdict.closed_at);
  for (RelayIndex relay; relay.value < wanted.size(); ++relay.value) {
    if (!wanted[relay.value]) continue;
    add_verdict_cells(verdict, relay.value, csv);
    csv.row({to_string(accounts->location_of(relay)), epoch, closed_at});
  }
}

}  // namespace

void print_round_trips(const HistoryOptions& options) {
  const std::string& code = options.query.at("country");
  const std::string& name = options.query.at("relay");
  const auto countries = code.empty() ? client::CountryList() : client::Groups::built_in().list_of(code);
  const bool is_period = !options.query.at("from").empty();
  std::vector<std::string> epochs{options.epoch.empty() ? "latest" : options.epoch};
  bool is_whole = true;
  if (is_period) {
    const ListedEpochs listed = epochs_in_period(options);
    epochs.clear();
    for (const Epoch epoch : listed.epochs) epochs.push_back(std::to_string(epoch.value));
    is_whole = listed.is_whole;
  }

  std::optional<TripWriter> trips;
  if (is_period) trips.emplace(options.format == "json", "");
  CsvWriter findings;
  add_verdict_columns(findings);
  findings.row({"location", "epoch", "closed_at"});
  bool has_relay = name.empty();
  for (const std::string& epoch : epochs) {
    CheckedExport checked;
    options.asked.ask_in_turn(epoch, [&](const Url& node, WhenBusy when_busy) {
      if (epoch == "latest") is_whole = options.asked.has_caught_up(node, when_busy);
      checked = epoch_from(node, epoch, options);
    });
    const Epoch number = checked.exported.epoch;
    has_relay |= !relays_called(checked.exported.state.roster, name).empty();
    if (!has_relay && !is_period) break;
    if (!trips) trips.emplace(options.format == "json", fmt::format(R"("epoch":{},)", number.value));
    const std::vector<bool> wanted = ends_wanted(checked.exported.state.roster, name, countries);
    const std::size_t before = trips->rows();
    trips->add(checked, wanted);
    if (!options.verdicts.empty()) add_findings(std::move(checked), wanted, findings);
    tell("{} rows for epoch {}", trips->rows() - before, number.value);
  }
  if (!has_relay) throw Error("--relay: no relay of those epochs has the id or address {}", quoted_text(name));
  trips.value().finish();
  if (!options.verdicts.empty()) write_file_atomically(options.verdicts, findings.take());
  if (epochs.empty() && is_whole) tell("no epoch closed in that period");
  if (is_whole) return;
  throw Error("the node is behind{}: ask another node{}",
              is_period ? ", or its history lacks some of that period" : ", or the log has stalled",
              is_period ? ", such as an archive node" : ", or give --epoch");
}

}  // namespace driftway

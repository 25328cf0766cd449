// status --fleet: a row for each of an operator's machines.

#include "cli/common/local_node.h"
#include "cli/operators/commands.h"
#include "config/fleet.h"
#include "explain/relay_health.h"
#include "files/claim_csv.h"
#include "files/csv_writer.h"

#include "base/parallel.h"
#include "base/quoted_text.h"

namespace driftway {
namespace {

constexpr std::size_t kMostMachinesAskedAtOnce = 64;
constexpr std::array kFleetColumns{"machine", "state",  "version",  "epoch",   "peers",
                                   "seats",   "relays", "verified", "offered", "problem"};

struct InventoryRelay {  // With what the inventory has columns for.
  std::optional<Addresses> addresses;
  std::optional<Claim> claim;
};
using InventoryRelays = std::map<std::string, InventoryRelay>;

struct FleetMachine {
  std::string name;
  Url url;                 // Empty if the inventory has none.
  InventoryRelays relays;  // Empty if it has no ids.
  std::optional<NodeConfig> config;
};

InventoryRelay listed_in(CsvRow& row) {
  InventoryRelay relay;
  if (!row.optional_text("address").empty()) relay.addresses = parse_addresses(row.text("address"));
  const auto has = [&](const char* column) { return !row.optional_text(column).empty(); };
  if (has("country") && has("lat") && has("lon")) {
    const double latitude = row.number("lat");
    relay.claim = make_claim(row.text("country"), latitude, row.number("lon"));
  }
  return relay;
}

std::vector<FleetMachine> machines_in(const std::filesystem::path& inventory) {
  Machines monitors;
  std::map<std::string, InventoryRelays> relays;
  const CsvColumns columns{{"machine", "monitor"}, {"id", "address", "country", "lat", "lon"}, "claimed_"};
  read_csv(inventory, columns, [&](CsvRow& row) {
    const std::string name = add_machine(monitors, row);
    if (!row.has_column("id")) return;
    const std::string_view id = row.text("id");
    if (!relays[name].emplace(id, listed_in(row)).second) throw Invalid("id {} appears twice", quoted_text(id));
  });
  if (monitors.empty()) throw Error("{} lists no machine", inventory.string());
  std::vector<FleetMachine> machines;
  for (const auto& [name, monitor] : monitors) {
    machines.push_back({name, monitor ? "http://" + to_string(*monitor) : "", std::move(relays[name])});
  }
  return machines;
}

// Of a relay that is not leaving. Empty if the node runs it as the inventory has it.
std::string_view difference(const Json& relay, const InventoryRelays& inventory) {
  const auto found = inventory.find(relay.at("id").get<std::string>());
  if (found == inventory.end()) return "not in the inventory for this machine, and not leaving";
  const auto& [addresses, claim] = found->second;
  if (!relay.contains("address")) return "";  // A node of release 0.5.0 does not say.
  if (addresses && *addresses != parse_addresses(relay.at("address").get<std::string>())) {
    return "at another address than in the inventory";
  }
  const Claim running =
      make_claim(relay.at("country").get<std::string>(), relay.at("lat").get<double>(), relay.at("lon").get<double>());
  return claim && *claim != running ? "with another claim than in the inventory" : "";
}

// Relays that are in the same condition are named together. One that changes its key leaves with the old one.
std::vector<std::string> relay_problems(const LocalNode& node, const InventoryRelays& inventory) {
  std::map<std::string, std::vector<std::string>> failing;
  std::map<std::string, bool> stays;
  for (const Json& relay : node.relays) {
    const auto id = relay.at("id").get<std::string>();
    const bool is_staying = relay.at("health") != to_string(Health::kLeaving);
    stays[id] |= is_staying;
    if (relay.at("failing") == true) failing[relay.at("summary").get<std::string>()].push_back(id);
    if (!is_staying || inventory.empty()) continue;
    if (const std::string words(difference(relay, inventory)); !words.empty()) failing[words].push_back(id);
  }
  for (const auto& [id, listed] : inventory) {
    if (!stays.contains(id)) {
      failing["not on this node"].push_back(id);
    } else if (!stays.at(id)) {
      failing["leaving, though the inventory has it"].push_back(id);
    }
  }
  std::vector<std::string> problems;
  problems.reserve(failing.size());
  for (const auto& [summary, ids] : failing) problems.push_back(fmt::format("{}: {}", summary, short_list(ids)));
  return problems;
}

Json fleet_row(const Egress& egress, const FleetMachine& machine) {
  Json row;
  for (const char* column : kFleetColumns) row[column] = nullptr;
  row.update({{"machine", machine.name}, {"state", "down"}});
  std::vector<std::string> problems;
  try {
    if (machine.url.empty()) throw Error("the inventory has no monitor address for it");
    const LocalNode node = LocalNode::at(egress, machine.url);
    const auto is_verified = [](const Json& relay) { return relay.at("health") == "verified"; };
    row.update({{"state", "failing"},
                {"version", node.status.value("version", Json())},
                {"epoch", node.status.at("epoch")},
                {"peers", node.status.at("peers")},
                {"seats", node.status.at("seats").size()},
                {"relays", node.relays.size()},
                {"verified", std::count_if(node.relays.begin(), node.relays.end(), is_verified)}});
    // A node of release 0.4.0 does not say.
    if (std::ranges::all_of(node.relays, [](const Json& relay) { return relay.contains("offered"); })) {
      row["offered"] =
          std::ranges::count_if(node.relays, [](const Json& relay) { return relay.at("offered") == true; });
    }
    problems = relay_problems(node, machine.relays);
    if (machine.config) node.require_relays_of(*machine.config);
    node.require_health(machine.config);
  } catch (const Json::exception&) {
    problems.push_back(fmt::format("{} is not a Driftway Audit node", machine.url));
  } catch (const std::exception& cause) {
    problems.emplace_back(cause.what());
  }
  if (problems.empty()) row["state"] = "ok";
  row["problem"] = fmt::to_string(fmt::join(problems, "; "));
  return row;
}

// Side by side, since a dead machine answers only by a timeout.
std::vector<Json> fleet_rows(const std::vector<FleetMachine>& machines) {
  std::vector<Url> urls(machines.size());
  std::ranges::transform(machines, urls.begin(), &FleetMachine::url);
  const Egress egress = Egress::of_environment(urls);
  std::vector<Json> rows(machines.size());
  in_parallel(rows.size(), kMostMachinesAskedAtOnce,
              [&](std::size_t place) { rows[place] = fleet_row(egress, machines[place]); });
  return rows;
}

std::string fleet_table(const std::vector<Json>& rows, bool as_csv) {
  std::vector<std::vector<std::string>> lines{{kFleetColumns.begin(), kFleetColumns.end()}};
  for (const Json& row : rows) {
    lines.emplace_back();
    for (const Json& cell : row) lines.back().push_back(cell_text(cell));
  }
  CsvWriter csv;
  std::array<std::size_t, kFleetColumns.size()> widths{};
  for (const auto& cells : lines) {
    csv.row(cells);
    for (std::size_t column = 0; column < cells.size(); ++column)
      widths.at(column) = std::max(widths.at(column), cells[column].size());
  }
  if (as_csv) return csv.take();
  std::string text;
  for (const auto& cells : lines) {
    for (std::size_t column = 0; column < cells.size(); ++column)
      text += fmt::format("{:<{}}  ", cells[column], widths.at(column));
    text.replace(text.find_last_not_of(' ') + 1, std::string::npos, "\n");
  }
  return text;
}

}  // namespace

void run_fleet_status(const HealthOptions& options) {
  std::vector<FleetMachine> machines;
  if (options.fleet.empty()) {
    const auto config = options.node.empty() ? std::optional(read_config(options.config)) : std::nullopt;
    const Url url = config ? local_url(*config) : options.node;
    machines = {{.name = url.shown(), .url = url, .config = config}};
  } else {
    machines = machines_in(options.fleet);
  }
  const std::vector<Json> rows = fleet_rows(machines);
  write_output(options.format == "json" ? json_text(Json{{"machines", rows}}) + "\n"
                                        : fleet_table(rows, options.format == "csv"));
  const auto unwell = std::ranges::count_if(rows, [](const Json& row) { return row.at("state") != "ok"; });
  if (unwell != 0) throw Error("machines that need attention: {} of {}", unwell, rows.size());
}

}  // namespace driftway

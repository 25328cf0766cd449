#include "cli/operators/node_plan.h"

#include <set>

#include "base/loopback.h"
#include "cli/operators/bindings.h"
#include "explain/relay_health.h"
#include "files/whole_file.h"
#include "http/client/url_text.h"

namespace driftway {
namespace {

namespace fs = std::filesystem;

std::set<IpAddress> addresses_of(std::span<const RelayConfig> relays) {
  std::set<IpAddress> all;
  for (const RelayConfig& relay : relays) {
    for (const IpAddress& ip : relay.description.addresses.all()) all.insert(ip);
  }
  return all;
}

// A list that served the old addresses serves the new ones. Any other is for a proxy or a NAT, and stays.
void follow_addresses(std::vector<Endpoint>& listen, const std::set<IpAddress>& before,
                      const std::set<IpAddress>& after) {
  if (listen.empty() || after.empty()) return;
  const std::uint16_t port = listen.front().port;
  const auto serves = [&](const IpAddress& ip) {
    return std::ranges::any_of(listen, [&](const Endpoint& each) { return receives(each, {ip, port}); });
  };
  if (!before.empty() && std::ranges::none_of(before, serves)) return;
  const bool has_wildcard =
      std::ranges::any_of(listen, [](const auto& each) { return each.ip == wildcard_of(each.ip); });
  std::erase_if(listen, [&](const Endpoint& each) { return before.contains(each.ip) && !after.contains(each.ip); });
  for (const IpAddress& ip : after) {
    if (before.contains(ip) || serves(ip)) continue;
    const bool is_first_of_family =
        std::ranges::none_of(listen, [&](const Endpoint& each) { return family_of(each.ip) == family_of(ip); });
    listen.push_back({has_wildcard && is_first_of_family && !is_loopback(ip) ? wildcard_of(ip) : ip, port});
  }
}

// As a relay at the same address does, since a NAT may forward to another port.
void choose_probe_sockets(RelayConfig& relay, const NodePlan& plan) {
  const std::vector<RelayConfig>& others = plan.present->relays;
  Description& description = relay.description;
  const auto alike = std::ranges::find(others, description.addresses,
                                       [](const RelayConfig& other) { return other.description.addresses; });
  if (alike != others.end()) {
    description.probe_port = alike->description.probe_port;
    relay.probe_listen = alike->probe_listen;
    return;
  }
  const bool has_nat = plan.is_for_this_machine
                           ? !std::ranges::all_of(description.addresses.all(), is_own_address)
                           : std::ranges::any_of(others, [](const auto& each) { return !each.probe_listen.empty(); });
  const std::uint16_t port = relay.probe_listen.empty() ? description.probe_port : relay.probe_listen.front().port;
  relay.probe_listen = has_nat ? listeners({&description, 1}, port) : std::vector<Endpoint>();
}

// Of an id's tables, the one with its present key. The others have keys that it is giving up.
RelayConfig& current_among(const std::vector<RelayConfig*>& tables, const NodePlan& plan) {
  const auto staying = std::ranges::find(tables, false, &RelayConfig::leaving);
  if (staying != tables.end()) return **staying;
  if (tables.size() == 1) return *tables.front();
  throw Error("{} has several keys for relay {:?}, which are all `leaving`. Unmark the one that the directory lists",
              plan.settings_file().string(), tables.front()->description.id);
}

}  // namespace

fs::path usual_key_file(const std::string& id) { return "keys/" + url_escaped(id) + ".key"; }

std::vector<Description> descriptions_in(std::span<const RelayConfig> relays) {
  std::vector<Description> descriptions(relays.size());
  std::ranges::transform(relays, descriptions.begin(), &RelayConfig::description);
  return descriptions;
}

std::vector<Endpoint> listeners(std::span<const Description> relays, std::uint16_t port) {
  if (port == 0) return {};
  std::set<Endpoint> endpoints;
  for (const Description& relay : relays) {
    for (const IpAddress& ip : relay.addresses.all()) endpoints.insert({is_loopback(ip) ? ip : wildcard_of(ip), port});
  }
  std::vector<Endpoint> needed;
  std::ranges::copy_if(endpoints, std::back_inserter(needed), [&](const Endpoint& each) {
    return !is_loopback(each.ip) || !endpoints.contains({wildcard_of(each.ip), port});
  });
  return needed;
}

void add_former_machines(std::vector<NodePlan>& plans, const fs::path& fleet_folder) {
  std::set<fs::path> former;
  for (const fs::path& folder : entries_of(fleet_folder)) {
    if (!fs::is_symlink(folder) && fs::exists(folder / "node.toml")) former.insert(folder);
  }
  for (const NodePlan& plan : plans) former.erase(plan.folder);
  for (const fs::path& folder : former) {
    const std::vector<RelayConfig> hosted = read_config(folder / "node.toml").relays;
    const auto stays_in_place = [](const RelayConfig& one, const RelayConfig& other) {
      return one.description.id == other.description.id && one.description.addresses == other.description.addresses;
    };
    const auto renamed = std::ranges::find_if(plans, [&](const NodePlan& plan) {
      return !fs::exists(plan.folder) &&
             std::ranges::find_first_of(hosted, plan.relays, stays_in_place) != hosted.end();
    });
    if (renamed == plans.end()) {
      plans.push_back({.folder = folder, .is_for_this_machine = false});
      continue;
    }
    renamed->new_name = std::exchange(renamed->folder, folder);
  }
}

NodeConfig changed_config(const NodePlan& plan, const MachineOfRelay& machines, std::vector<std::string>& changes) {
  const NodeConfig& present = *plan.present;
  NodeConfig config = present;
  std::map<std::string, std::vector<std::string>> ids_by_change;
  std::set<std::string> wanted;
  for (const RelayConfig& relay : plan.relays) wanted.insert(relay.description.id);

  std::erase_if(config.relays, [&](const RelayConfig& relay) {
    const auto machine = machines.find(relay.description.id);
    if (machine == machines.end() || wanted.contains(machine->first)) return false;
    ids_by_change["gone to " + machine->second].push_back(machine->first);
    return true;
  });
  std::map<std::string, std::vector<RelayConfig*>> tables;
  for (RelayConfig& relay : config.relays) {
    tables[relay.description.id].push_back(&relay);
    if (!wanted.contains(relay.description.id) && !std::exchange(relay.leaving, true)) {
      ids_by_change["leaving the audit"].push_back(relay.description.id);
    }
  }

  std::vector<RelayConfig> added;
  for (const RelayConfig& row : plan.relays) {
    const auto& [id, addresses, claim] = std::tie(row.description.id, row.description.addresses, row.description.claim);
    if (!tables.contains(id)) {
      if (config.peer_listen.empty()) throw Error("{} needs a peer_listen for relays", plan.settings_file().string());
      RelayConfig& relay = added.emplace_back(row);
      relay.description.peer_port = relay.description.probe_port = config.peer_listen.front().port;
      choose_probe_sockets(relay, plan);
      ids_by_change["added"].push_back(id);
      continue;
    }
    RelayConfig& relay = current_among(tables[id], plan);
    if (std::exchange(relay.leaving, false)) ids_by_change["joining again"].push_back(id);
    if (std::exchange(relay.description.claim, claim) != claim) {
      ids_by_change["with a new claim, whose standing has to be earned (the old one's is kept for six weeks)"]
          .push_back(id);
    }
    if (std::exchange(relay.description.addresses, addresses) != addresses) {
      choose_probe_sockets(relay, plan);
      ids_by_change["at a new address"].push_back(id);
    }
  }
  std::ranges::move(added, std::back_inserter(config.relays));

  follow_addresses(config.peer_listen, addresses_of(present.relays), addresses_of(config.relays));
  const auto of_mirror = [](const NodeConfig& node) {
    const auto first = std::ranges::find(node.relays, false, &RelayConfig::leaving);
    return addresses_of(first == node.relays.end() ? std::span(node.relays) : std::span(&*first, 1));
  };
  follow_addresses(config.public_http, of_mirror(present), of_mirror(config));
  for (RelayConfig& relay : config.relays) relay.description.mirror_port = 0;
  name_mirror(config);

  for (const auto& [change, ids] : ids_by_change) changes.push_back(fmt::format("{} {}", short_list(ids), change));
  if (plan.monitor && std::ranges::count(config.monitor_http, *plan.monitor) == 0) {
    config.monitor_http = {*plan.monitor};
    changes.emplace_back("a new monitor address");
  }
  return config;
}

}  // namespace driftway

// keygen, init and request: what an operator does before a node first runs.
#include <netinet/in.h>

#include <set>

#include "base/loopback.h"
#include "base/quoted_text.h"
#include "cli/common/doubts.h"
#include "cli/operators/bindings.h"
#include "cli/operators/commands.h"
#include "cli/operators/free_ports.h"
#include "cli/operators/missing_keys.h"
#include "cli/operators/restore.h"
#include "config/config.h"
#include "config/fleet.h"
#include "config/founding.h"
#include "config/node_files.h"
#include "explain/relay_health.h"
#include "files/claim_csv.h"
#include "files/whole_file.h"
#include "http/client/url_text.h"

namespace driftway {
namespace {

namespace fs = std::filesystem;

// The wildcard of each of the relays' families, which also works behind a NAT. Relays on loopback stay there.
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

Description checked(Description description) {
  description.check();
  if (const auto problem = claim_problem(description.claim)) throw Error("{}", *problem);
  return description;
}

// One node, before anything of it is written.
struct NodePlan {
  fs::path folder;
  std::vector<RelayConfig> relays;
  std::optional<Endpoint> monitor;
  bool is_for_this_machine = true;  // Only then can a NAT be noticed.
  std::optional<Restored> restored;
};

std::vector<Description> descriptions_in(std::span<const RelayConfig> relays) {
  std::vector<Description> descriptions(relays.size());
  std::ranges::transform(relays, descriptions.begin(), &RelayConfig::description);
  return descriptions;
}

fs::path usual_key_file(const std::string& id) { return "keys/" + url_escaped(id) + ".key"; }

// Of --relays, which makes one node, or of --fleet.
std::vector<NodePlan> plans_in_table(const InitOptions& options) {
  const bool is_fleet = !options.fleet.empty();
  const fs::path& table = is_fleet ? options.fleet : options.relays;
  std::vector<std::string_view> columns{"id", "address"};
  if (is_fleet) columns.emplace_back("machine");
  Machines machines;
  std::map<std::string, std::vector<RelayConfig>> relays;
  std::set<std::string> ids;
  const auto take = [&](CsvRow& row, const Claim& claim) {
    const std::string id(row.text("id"));
    if (!ids.insert(id).second) throw Invalid("id {} appears twice", quoted_text(id));
    relays[is_fleet ? add_machine(machines, row) : ""].emplace_back(
        checked({id, parse_addresses(row.text("address")), options.port, options.port, claim}), usual_key_file(id));
  };
  read_claims_csv(table, columns, take, {"monitor"});
  if (relays.empty()) throw Error("{} lists no relay", table.string());

  const bool makes_all = is_fleet && options.machine.empty();
  std::vector<NodePlan> plans;
  for (auto& [name, hosted] : relays) {
    if (!makes_all && name != options.machine) continue;
    plans.push_back(
        {makes_all ? options.folder / name : options.folder, std::move(hosted), machines[name], !makes_all});
  }
  if (plans.empty()) throw Error("{} has no machine {}", table.string(), quoted_text(options.machine));
  return plans;
}

std::vector<NodePlan> plans_of(const InitOptions& options) {
  if (options.restore) {
    Restored restored = restored_from_keys(options);
    return {{.folder = options.folder, .relays = restored.relays, .restored = std::move(restored)}};
  }
  if (!options.relays.empty() || !options.fleet.empty()) return plans_in_table(options);
  const Description relay =
      checked({options.id, parse_option("--address", [&] { return parse_addresses(options.address); }), options.port,
               options.port, make_claim(options.country, options.latitude, options.longitude)});
  return {
      {.folder = options.folder, .relays = {{relay, options.key.empty() ? "relay.key" : fs::absolute(options.key)}}}};
}

void require_different_ports(std::span<const std::pair<const char*, std::uint16_t>> others, std::uint16_t peer_port) {
  for (const auto& [name, port] : others) {
    if (port == peer_port) throw Error("--port and {} are both {}", name, port);
  }
}

// The log has only the port to which clients are sent. If the node cannot have that one, it is a proxy's.
std::uint16_t listening_port(const InitOptions& options, const Description& mirror) {
  if (options.public_http_port) return *options.public_http_port;
  if (mirror.mirror_port == 0 || mirror.mirror_port == kUsualPublicHttpPort) return kUsualPublicHttpPort;
  const bool is_own = mirror.mirror_port >= IPPORT_RESERVED &&
                      std::ranges::all_of(listeners({&mirror, 1}, mirror.mirror_port), can_listen_at);
  const std::uint16_t port = is_own ? mirror.mirror_port : kUsualPublicHttpPort;
  tell(
      "clients are sent to port {}, and the node will listen at {}. If a proxy or NAT forwards to another, edit "
      "public_http and mirror_port",
      mirror.mirror_port, port);
  return port;
}

NodeConfig config_of(const InitOptions& options, const NodePlan& plan) {
  const std::vector<Description> relays = descriptions_in(plan.relays);
  const std::uint16_t peer_port = relays.front().peer_port;
  const std::uint16_t logged_mirror_port = relays.front().mirror_port;
  const std::uint16_t public_port = listening_port(options, relays.front());
  const std::optional<Endpoint> monitor =
      options.monitor.empty() ? plan.monitor
                              : parse_option("--monitor", [&] { return parse_endpoint(options.monitor); });
  require_different_ports({{{"--public-http-port", public_port}, {"--local-http-port", options.local_http_port}}},
                          peer_port);
  if (monitor && (monitor->port == 0 || monitor->port == peer_port || monitor->port == public_port)) {
    throw Error("the monitor address {} needs a port of its own, such as 7403", to_string(*monitor));
  }
  NodeConfig config{.genesis = "genesis.bin",
                    .data = options.data,
                    .peer_listen = listeners(relays, peer_port),
                    .public_http = listeners(std::span(relays).first(1), public_port)};
  if (monitor) config.monitor_http = {*monitor};
  if (plan.restored) config.checkpoint = plan.restored->checkpoint;
  if (plan.restored) config.seeds = plan.restored->seeds;
  if (plan.restored && logged_mirror_port != public_port && public_port != 0) config.mirror_port = logged_mirror_port;
  set_directory(config, options);
  if (options.local_http_port != 0) config.local_http = {{parse_ip("127.0.0.1"), options.local_http_port}};
  config.relays = plan.relays;
  for (RelayConfig& relay : config.relays) {
    // Only where it is needed, since it does not follow a later change of address or port.
    if (plan.is_for_this_machine && !std::ranges::all_of(relay.description.addresses.all(), is_own_address)) {
      relay.probe_listen = listeners({&relay.description, 1}, relay.description.probe_port);
    }
  }
  name_mirror(config);
  return config;
}

// A fleet grows, so there a machine that has its settings keeps them, provided that they have the inventory's relays.
NodeConfig existing_config(const InitOptions& options, const NodePlan& plan) {
  const std::string file = plan.folder / "node.toml";
  if (plan.is_for_this_machine) throw Error("{} exists already: edit it, or choose another --dir", file);
  NodeConfig config = read_config(fs::absolute(file));
  const auto are_alike = [](const Description& one, const Description& other) {
    return one.id == other.id && one.addresses == other.addresses && one.claim == other.claim;
  };
  if (std::ranges::is_permutation(descriptions_in(config.relays), descriptions_in(plan.relays), are_alike))
    return config;
  const bool has_usual_keys = std::ranges::all_of(config.relays, [&](const RelayConfig& relay) {
    std::error_code absent;
    return !relay.leaving && fs::equivalent(relay.key_file, plan.folder / usual_key_file(relay.description.id), absent);
  });
  throw Error("{} has other relays than {} gives it. Edit it{}", file, options.fleet.string(),
              has_usual_keys ? ", or remove it to have it made again with the same keys" : "");
}

// --id and --relays name their keys differently, and a change of key brings a third name.
void check_for_keys_by_other_names(const NodePlan& plan, Doubts& doubts) {
  if (std::ranges::any_of(plan.relays, [&](const auto& relay) { return fs::exists(plan.folder / relay.key_file); }))
    return;
  for (const fs::path& file : files_that_may_be_keys(plan.folder)) {
    if (!plan.is_for_this_machine || (file != "relay.key" && !file.has_parent_path())) continue;
    doubts.add(
        fmt::format("{} would not be used, and a new key has no standing. If it is a relay's, rename it, as to {}",
                    (plan.folder / file).string(), plan.relays.front().key_file.string()));
  }
}

struct WrittenNodes {
  std::map<fs::path, SecretKey> new_keys;
  Directory rows;
  std::size_t settings = 0;
  std::size_t kept_keys = 0;  // Of nodes whose settings are new.
};

// The settings come last, so that a run which fails can be repeated.
void write_node(const InitOptions& options, const NodePlan& plan, const NodeConfig& config, WrittenNodes& written) {
  const bool is_new = !fs::exists(plan.folder / "node.toml");
  make_folder(plan.folder);
  std::vector<FoundingRequest> requests;
  for (const RelayConfig& relay : config.relays) {
    const fs::path file = plan.folder / relay.key_file;
    const bool is_kept = !written.new_keys.contains(file);
    if (is_kept && is_new) ++written.kept_keys;
    const SecretKey key = is_kept ? read_key_file(file, plan.folder / config.data) : written.new_keys.at(file);
    written.rows.by_id[relay.description.id] = {key.public_key(), relay.description.addresses};
    if (!options.network.empty()) requests.push_back(founding_request(options.network, key, relay.description));
  }
  if (!requests.empty()) write_file_atomically(plan.folder / "request.csv", requests_text(requests));
  if (plan.restored) write_file_atomically(plan.folder / config.genesis, plan.restored->genesis);
  if (!is_new) return;
  write_file_atomically(plan.folder / "node.toml", config_text(config));
  ++written.settings;
  const auto hidden = std::ranges::find_if(config.relays, [](const auto& each) { return !each.probe_listen.empty(); });
  if (hidden != config.relays.end()) {
    tell("this machine does not have {}. Unless a NAT forwards TCP and UDP port {} from there, correct the address",
         to_string(hidden->description.addresses), hidden->description.peer_port);
  }
}

void tell_next_steps(const InitOptions& options, const WrittenNodes& written) {
  const bool made_all = !options.fleet.empty() && options.machine.empty();
  const fs::path folder = made_all ? options.folder / "*" : options.folder;
  std::vector<std::string_view> lacking;
  if (!options.restore) lacking.emplace_back("the network's genesis.bin");
  if (options.directories == InitOptions().directories) lacking.emplace_back("Driftway's directory.csv");
  tell("wrote {}{}{}", (folder / "node.toml").string(), made_all ? fmt::format(" ({} new)", written.settings) : "",
       lacking.empty() ? "" : fmt::format(". Put {} beside it", fmt::join(lacking, " and ")));
  if (written.kept_keys != 0) {
    tell(
        "keys that were there, and are kept: {}. A node that still has its data folder needs no flag. If they have run "
        "and that folder is lost, stop their old machine for good, and start the node once with --recover, never with "
        "--new",
        written.kept_keys);
  }
  if (!written.new_keys.empty() && (written.kept_keys != 0 || !options.fleet.empty())) {
    std::vector<std::string> files;
    files.reserve(written.new_keys.size());
    for (const auto& [file, key] : written.new_keys) files.push_back(file.filename());
    tell("new keys, which have no standing: {}", short_list(files));
  }
  if (!options.network.empty())
    tell("send {} to the maintainers who make the genesis", (folder / "request.csv").string());
  if (!options.restore)
    tell("have the following put in Driftway's directory. The running node then asks to join by itself");
}

}  // namespace

void run_keygen(const fs::path& key_file) {
  const SecretKey key = fresh_key();
  write_key_file(key_file, key);
  write_output(to_hex(key.public_key()) + "\n");
}

void run_init(const InitOptions& options) {
  const std::vector<NodePlan> plans = plans_of(options);
  std::vector<Description> relays;
  std::vector<NodeConfig> configs;
  std::vector<MissingKey> missing;
  std::set<fs::path> key_files;
  Doubts doubts;
  for (const NodePlan& plan : plans) {
    configs.push_back(fs::exists(plan.folder / "node.toml") ? existing_config(options, plan)
                                                            : config_of(options, plan));
    std::ranges::move(descriptions_in(configs.back().relays), std::back_inserter(relays));
    for (const RelayConfig& relay : plan.relays) key_files.insert(relay.key_file);
    if (fs::exists(plan.folder / "node.toml") || !options.key.empty()) continue;
    for (const RelayConfig& relay : plan.relays) {
      if (!fs::exists(plan.folder / relay.key_file))
        missing.push_back({relay.description.id, plan.folder, relay.key_file});
    }
    check_for_keys_by_other_names(plan, doubts);
  }
  doubts.check_addresses(relays);
  if (!options.fleet.empty() && options.machine.empty()) find_on_other_machines(missing, options.folder, key_files);
  doubts.check_new_keys(listed_already(missing, options.directories));
  if (!options.restore) doubts.settle(options.force);  // The roster has those addresses already.
  WrittenNodes written;
  written.new_keys = supply_keys(missing);
  for (std::size_t node = 0; node < plans.size(); ++node) write_node(options, plans[node], configs[node], written);
  tell_next_steps(options, written);
  write_output(directory_text(written.rows));
}

void run_request(const RequestOptions& options) {
  std::vector<FoundingRequest> requests;
  const NodeConfig config = read_config(options.config);
  for (const RelayConfig& relay : config.relays) {
    if (relay.leaving) continue;
    requests.push_back(
        founding_request(options.network, read_key_file(relay.key_file, config.data), relay.description));
  }
  if (requests.empty()) throw Error("{} has no [[relay]] that is not leaving", options.config.string());
  if (options.tor_keys.empty()) return write_output(requests_text(requests));
  const std::vector<TorIdentity> identities(options.tor_keys.begin(), options.tor_keys.end());
  write_output(endorsed_requests_text(requests, identities, SystemClock().now().wall));
}

}  // namespace driftway

// keygen, init and request: what an operator does before a node first runs.
#include <netinet/in.h>

#include <set>

#include "base/loopback.h"
#include "base/quoted_text.h"
#include "cli/common/doubts.h"
#include "cli/operators/bindings.h"
#include "cli/operators/commands.h"
#include "cli/operators/free_ports.h"
#include "cli/operators/key_plan.h"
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

Description checked(Description description) {
  description.check();
  if (const auto problem = claim_problem(description.claim)) throw Error("{}", *problem);
  return description;
}

// Of --relays, which makes one node, or of --fleet.
std::vector<NodePlan> plans_in_table(const InitOptions& options, MachineOfRelay& machine_of) {
  const bool is_fleet = !options.fleet.empty();
  const fs::path& table = is_fleet ? options.fleet : options.relays;
  std::vector<std::string_view> columns{"id", "address"};
  if (is_fleet) columns.emplace_back("machine");
  Machines machines;
  std::map<std::string, std::vector<RelayConfig>> relays;
  const auto take = [&](CsvRow& row, const Claim& claim) {
    const std::string id(row.text("id"));
    const std::string machine = is_fleet ? add_machine(machines, row) : "";
    if (!machine_of.emplace(id, machine).second) throw Invalid("id {} appears twice", quoted_text(id));
    relays[machine].emplace_back(checked({id, parse_addresses(row.text("address")), options.port, options.port, claim}),
                                 usual_key_file(id));
  };
  read_claims_csv(table, columns, take, {"monitor"});
  if (relays.empty()) throw Error("{} lists no relay", table.string());

  std::vector<NodePlan> plans;
  if (options.makes_whole_fleet()) {
    for (auto& [name, hosted] : relays)
      plans.push_back({options.folder / name, std::move(hosted), machines[name], false});
    add_former_machines(plans, options.folder);
  } else {
    NodePlan& plan = plans.emplace_back(options.folder, relays[options.machine], machines[options.machine]);
    if (plan.relays.empty() && !fs::exists(plan.settings_file())) {
      throw Error("{} has no machine {}", table.string(), quoted_text(options.machine));
    }
  }
  for (NodePlan& plan : plans) {
    if (fs::exists(plan.settings_file())) plan.present = read_config(fs::absolute(plan.settings_file()));
  }
  return plans;
}

std::vector<NodePlan> plans_of(const InitOptions& options, MachineOfRelay& machine_of) {
  if (!options.relays.empty() || !options.fleet.empty()) return plans_in_table(options, machine_of);
  NodePlan plan{options.folder};
  if (fs::exists(plan.settings_file())) {
    throw Error("{} exists already: edit it, or choose another --dir", plan.settings_file().string());
  }
  if (options.restore) {
    plan.restored = restored_from_keys(options);
    plan.relays = plan.restored->relays;
    return {plan};
  }
  const Description relay =
      checked({options.id, parse_option("--address", [&] { return parse_addresses(options.address); }), options.port,
               options.port, make_claim(options.country, options.latitude, options.longitude)});
  plan.relays = {{relay, options.key.empty() ? "relay.key" : fs::absolute(options.key)}};
  return {plan};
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
  require_different_ports({{{"--public-http-port", public_port}, {"--local-http-port", options.local_http_port}}},
                          peer_port);
  NodeConfig config{.genesis = "genesis.bin",
                    .data = options.data,
                    .peer_listen = listeners(relays, peer_port),
                    .public_http = listeners(std::span(relays).first(1), public_port)};
  if (plan.monitor) config.monitor_http = {*plan.monitor};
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

void require_own_port(const Endpoint& monitor, const NodeConfig& config) {
  const auto has_it = [&](const auto& listen) {
    return std::ranges::count(listen, monitor.port, &Endpoint::port) != 0;
  };
  if (monitor.port == 0 || has_it(config.peer_listen) || has_it(config.public_http)) {
    throw Error("the monitor address {} needs a port of its own, such as 7403", to_string(monitor));
  }
}

// As with the wrong inventory, or a slip in --machine.
void check_that_a_relay_stays(std::span<const NodePlan> plans, Doubts& doubts) {
  std::set<std::string> hosted;
  for (const NodePlan& plan : plans) {
    for (const RelayConfig& relay : plan.present ? plan.present->relays : std::vector<RelayConfig>()) {
      if (!relay.leaving) hosted.insert(relay.description.id);
    }
  }
  const auto stays = [&](const RelayConfig& relay) { return hosted.contains(relay.description.id); };
  const auto keeps_one = [&](const NodePlan& plan) { return std::ranges::any_of(plan.relays, stays); };
  if (hosted.empty() || std::ranges::any_of(plans, keeps_one)) return;
  doubts.add(
      fmt::format("none of the present relays would stay: {}", short_list(std::vector(hosted.begin(), hosted.end()))));
}

// The settings come last, so that a run which fails can be repeated. `text` is empty if they stay as they are.
void write_node(const InitOptions& options, const NodePlan& plan, const KeyPlan& keys, const std::string& text,
                Directory& rows) {
  make_folder(plan.folder);
  std::vector<FoundingRequest> requests;
  for (const RelayConfig& relay : plan.config.relays) {
    if (relay.leaving) continue;
    const SecretKey key = keys.key_of(plan, relay);
    rows.by_id[relay.description.id] = {key.public_key(), relay.description.addresses};
    if (!options.network.empty()) requests.push_back(founding_request(options.network, key, relay.description));
  }
  if (!options.network.empty()) write_file_atomically(plan.folder / "request.csv", requests_text(requests));
  if (plan.restored) write_file_atomically(plan.folder / plan.config.genesis, plan.restored->genesis);
  if (text.empty()) return;
  write_file_atomically(plan.settings_file(), text);
  for (const RelayConfig& relay : plan.config.relays) {
    if (!plan.is_for_this_machine || relay.probe_listen.empty()) continue;
    return tell(
        "this machine does not have {}. Unless a NAT forwards TCP and UDP port {} from there, correct the address",
        to_string(relay.description.addresses), relay.description.peer_port);
  }
}

void tell_of_new_nodes(const InitOptions& options, std::span<const NodePlan> plans, const KeyPlan& keys) {
  std::size_t nodes = 0;
  std::size_t kept_keys = 0;
  for (const NodePlan& plan : plans) {
    if (plan.present) continue;
    ++nodes;
    kept_keys += std::ranges::count_if(plan.relays, [&](const auto& relay) { return !keys.is_made(plan, relay); });
  }
  if (nodes == 0) return;
  const bool made_all = options.makes_whole_fleet();
  std::vector<std::string_view> lacking;
  if (!options.restore) lacking.emplace_back("the network's genesis.bin");
  if (options.directories == InitOptions().directories) lacking.emplace_back("Driftway's directory.csv");
  tell("wrote {}{}{}", ((made_all ? options.folder / "*" : options.folder) / "node.toml").string(),
       made_all ? fmt::format(" ({} new)", nodes) : "",
       lacking.empty() ? "" : fmt::format(". Put {} beside it", fmt::join(lacking, " and ")));
  if (kept_keys != 0) {
    tell(
        "keys that were there, and are kept: {}. A node that still has its data folder needs no flag. If they have run "
        "and that folder is lost, stop their old machine for good, and start the node once with --recover, never with "
        "--new",
        kept_keys);
  }
}

void tell_next_steps(const InitOptions& options, std::span<const NodePlan> plans, const KeyPlan& keys) {
  tell_of_new_nodes(options, plans, keys);
  std::vector<std::string> new_keys;
  for (const NodePlan& plan : plans) {
    for (const RelayConfig& relay : plan.config.relays) {
      if (keys.is_made(plan, relay)) new_keys.push_back(relay.key_file.filename());
    }
  }
  const bool is_news = !options.fleet.empty() || new_keys.size() != plans.front().config.relays.size();
  if (!new_keys.empty() && is_news) tell("new keys, which have no standing: {}", short_list(new_keys));
  const fs::path folder = options.makes_whole_fleet() ? options.folder / "*" : options.folder;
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
  std::optional<UpdateLock> lock;
  if (fs::is_directory(options.folder)) lock.emplace(options.folder / "node.toml");
  MachineOfRelay machine_of;
  std::vector<NodePlan> plans = plans_of(options, machine_of);
  std::vector<std::string> texts;
  std::vector<std::string> news;
  std::vector<Description> relays;
  for (NodePlan& plan : plans) {
    if (!options.monitor.empty())
      plan.monitor = parse_option("--monitor", [&] { return parse_endpoint(options.monitor); });
    std::vector<std::string> changes;
    plan.config = plan.present ? changed_config(plan, machine_of, changes) : config_of(options, plan);
    if (plan.monitor) require_own_port(*plan.monitor, plan.config);
    texts.push_back(!plan.present     ? config_text(plan.config)
                    : changes.empty() ? ""
                                      : edited_config_text(fs::absolute(plan.settings_file()), plan.config));
    if (!changes.empty()) {
      news.push_back(
          fmt::format("changed {}: {}. {}", plan.settings_file().string(), fmt::join(changes, "; "),
                      plan.config.relays.empty() ? "It has no relay left, so stop its node" : "Restart its node"));
    }
    for (const RelayConfig& relay : plan.config.relays) {
      if (!relay.leaving) relays.push_back(relay.description);
    }
  }
  Doubts doubts;
  check_that_a_relay_stays(plans, doubts);
  const KeyPlan keys(options, plans, machine_of, doubts);
  // What nodes have already been set up with was settled then, and a restored node's addresses are in the roster.
  if (std::ranges::any_of(texts, [](const auto& text) { return !text.empty(); })) doubts.check_addresses(relays);
  if (!options.restore) doubts.settle(options.force);

  keys.supply();
  Directory rows;
  for (std::size_t node = 0; node < plans.size(); ++node) write_node(options, plans[node], keys, texts[node], rows);
  keys.remove_old_copies();
  for (const std::string& each : news) tell("{}", each);
  for (const NodePlan& plan : plans) {
    if (plan.new_name.empty()) continue;
    fs::rename(plan.folder, plan.new_name);
    sync_folder_of(plan.new_name);
    tell("renamed {} to {}, which has its relays at the same address", plan.folder.string(), plan.new_name.string());
  }
  tell_next_steps(options, plans, keys);
  write_output(directory_text(rows));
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

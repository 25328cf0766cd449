// keygen, init and request: what an operator does before a node first runs.
#include <set>

#include "base/loopback.h"
#include "base/quoted_text.h"
#include "base/random.h"
#include "cli/bindings.h"
#include "cli/doubts.h"
#include "cli/operator_commands.h"
#include "config/config.h"
#include "config/founding.h"
#include "config/node_files.h"
#include "files/claim_csv.h"
#include "files/whole_file.h"
#include "http/client/url_text.h"

namespace driftway {
namespace {

namespace fs = std::filesystem;

SecretKey make_key_file(const fs::path& file) {
  const SecretKey key(KeySeed{system_entropy().bytes});
  write_key_file(file, key);
  return key;
}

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

std::vector<Description> descriptions_of(const InitOptions& options) {
  if (options.relays.empty()) {
    return {checked({options.id, parse_option("--address", [&] { return parse_addresses(options.address); }),
                     options.port, options.port, make_claim(options.country, options.latitude, options.longitude)})};
  }
  std::vector<Description> relays;
  std::set<std::string> ids;
  read_claims_csv(options.relays, {"id", "address"}, [&](CsvRow& row, const Claim& claim) {
    const std::string id(row.text("id"));
    if (!ids.insert(id).second) throw Invalid("id {} appears twice", quoted_text(id));
    relays.push_back(checked({id, parse_addresses(row.text("address")), options.port, options.port, claim}));
  });
  if (relays.empty()) throw Error("{} lists no relay", options.relays.string());
  return relays;
}

fs::path key_file_of(const InitOptions& options, const Description& relay) {
  if (!options.key.empty()) return fs::absolute(options.key);
  return options.relays.empty() ? "relay.key" : "keys/" + url_escaped(relay.id) + ".key";
}

NodeConfig config_of(const InitOptions& options, std::span<const Description> relays) {
  NodeConfig config{.genesis = "genesis.bin",
                    .data = options.data,
                    .peer_listen = listeners(relays, options.port),
                    .public_http = listeners(relays.first(1), options.public_http_port)};
  if (!options.directory_key.empty()) {
    config.directory_key = parse_option("--directory-key", [&] { return from_hex<PublicKey>(options.directory_key); });
  }
  if (parse_option("--directory", [&] { return is_directory_url(options.directory, config.directory_key); })) {
    config.directory_url = options.directory;
  } else {
    config.directory = options.directory;
  }
  if (options.local_http_port != 0) config.local_http = {{parse_ip("127.0.0.1"), options.local_http_port}};
  for (const Description& relay : relays) {
    RelayConfig& added = config.relays.emplace_back(relay, key_file_of(options, relay));
    // Only where it is needed, since it does not follow a later change of address or port.
    if (!std::ranges::all_of(relay.addresses.all(), is_own_address)) {
      added.probe_listen = listeners({&relay, 1}, options.port);
    }
  }
  name_mirror(config);
  return config;
}

void make_folder(const fs::path& folder) {
  std::error_code failure;
  fs::create_directories(folder, failure);
  if (failure) throw Error("cannot make the folder {}: {}", folder.string(), failure.message());
}

}  // namespace

void run_keygen(const fs::path& key_file) { write_output(to_hex(make_key_file(key_file).public_key()) + "\n"); }

void run_init(const InitOptions& options) {
  const std::vector<Description> relays = descriptions_of(options);
  for (const auto& [name, port] : {std::pair("--public-http-port", options.public_http_port),
                                   std::pair("--local-http-port", options.local_http_port)}) {
    if (port == options.port) throw Error("--port and {} are both {}", name, port);
  }
  Doubts doubts;
  doubts.check_addresses(relays);
  doubts.settle(options.force);
  const fs::path config_file = options.folder / "node.toml";
  if (fs::exists(config_file)) throw Error("{} exists already: edit it, or choose another --dir", config_file.string());
  make_folder(options.folder);
  if (!options.relays.empty()) make_folder(options.folder / "keys");

  const NodeConfig config = config_of(options, relays);
  Directory rows;
  std::vector<FoundingRequest> requests;
  for (const RelayConfig& relay : config.relays) {
    const SecretKey key =
        options.key.empty() ? make_key_file(options.folder / relay.key_file) : read_key_file(relay.key_file);
    rows.by_id[relay.description.id] = {key.public_key(), relay.description.addresses};
    if (!options.network.empty()) requests.push_back(founding_request(options.network, key, relay.description));
  }
  write_file_atomically(config_file, config_text(config));
  tell("wrote {}. Put the network's genesis.bin{} beside it", config_file.string(),
       config.directory == InitOptions().directory ? " and Driftway's directory.csv" : "");
  const auto hidden = std::ranges::find_if(config.relays, [](const auto& each) { return !each.probe_listen.empty(); });
  if (hidden != config.relays.end()) {
    tell("this machine does not have {}. Unless a NAT forwards TCP and UDP port {} from there, correct the address",
         to_string(hidden->description.addresses), options.port);
  }
  if (!requests.empty()) {
    const fs::path request_file = options.folder / "request.csv";
    write_file_atomically(request_file, requests_text(requests));
    tell("send {} to the maintainers who make the genesis", request_file.string());
  }
  tell("have the following put in Driftway's directory. The running node then asks to join by itself");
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

#include "config/config.h"

#include <fmt/ostream.h>

#include <set>
#include <sstream>

#include "base/loopback.h"
#include "config/toml_table.h"
#include "files/claim_csv.h"
#include "files/content.h"
#include "files/utc_time.h"
#include "http/client/url_text.h"

namespace driftway {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t kLeastRecentEpochs = 2;
constexpr std::uint32_t kMostRecentEpochs = 1'000'000;
constexpr std::uint32_t kMostWorkerThreads = 64;
constexpr std::uint32_t kMostProbesPerSecond = 1'000'000;
constexpr std::uint32_t kMostHttpMbit = 10'000;
constexpr std::uint32_t kMostHttpGbAMonth = 1'000'000;
const std::initializer_list<std::string_view> kNodeKeys{"genesis",        "data",
                                                        "directory",      "peer_listen",
                                                        "public_http",    "local_http",
                                                        "seeds",          "public_page",
                                                        "archive",        "recent_epochs",
                                                        "worker_threads", "probes_per_second",
                                                        "http_mbit",      "http_gb_a_month",
                                                        "mirror_port",    "checkpoint",
                                                        "directory_key",  "monitor_http",
                                                        "relay"};

TrustedCommittee parse_checkpoint(std::string_view text) {
  const std::size_t space = text.find(' ');
  TrustedCommittee trusted = parse_trusted_committee(text.substr(0, space));
  if (space != std::string_view::npos) trusted.in_office_at = parse_utc(text.substr(space + 1));
  return trusted;
}

Families families_of(const std::vector<Endpoint>& endpoints) {
  Families families = 0;
  for (const Endpoint& endpoint : endpoints) families |= family_of(endpoint.ip);
  return families;
}

std::vector<Endpoint> endpoints_in(const TomlTable& table, std::string_view key) {
  std::vector<Endpoint> endpoints;
  for (const std::string& text : table.texts(key)) {
    endpoints.push_back(table.checked(key, [&] { return parse_endpoint(text); }));
    if (endpoints.back().port == 0) table.fail(key, "the port must not be 0");
  }
  return endpoints;
}

RelayConfig relay_in(const TomlTable& table, const NodeConfig& node) {
  RelayConfig relay;
  Description& description = relay.description;
  description.id = table.text("id");
  description.addresses = table.checked("address", [&] { return parse_addresses(table.text("address")); });
  table.checked("address", [&] { std::ranges::for_each(description.addresses.all(), check_unicast); });
  if ((description.addresses.families() & ~families_of(node.peer_listen)) != 0) {
    table.fail("address", "peer_listen has no address of the same family");
  }
  description.peer_port = node.peer_listen.front().port;
  description.probe_port = static_cast<std::uint16_t>(table.whole("probe_port", 1, UINT16_MAX));
  table.checked("country", [&] { return parse_country(table.text("country")); });
  table.checked("lon", [&] { return make_claim(table.text("country"), 0, table.number("lon")); });
  description.claim =
      table.checked("lat", [&] { return make_claim(table.text("country"), table.number("lat"), table.number("lon")); });
  table.checked("id", [&] { description.check(); });

  relay.key_file = table.path("key");
  relay.leaving = table.flag("leaving");
  relay.probe_listen = endpoints_in(table, "probe_listen");
  const Families bound = families_of(relay.probe_endpoints());
  if (bound != description.addresses.families() || std::ssize(relay.probe_listen) > std::popcount(bound)) {
    table.fail("probe_listen", "expected one ADDRESS:PORT for each family that `address` has");
  }
  return relay;
}

void read_directory_settings(const TomlTable& top, NodeConfig& config) {
  const auto keys = top.checked("directory_key", [&] { return parse_directory_keys(top.texts("directory_key")); });
  if (!top.has("directory")) top.fail("directory", "it is required");
  config.directories = top.checked("directory", [&] { return directory_sources(top.texts("directory"), keys); });
  for (DirectorySource& source : config.directories) {
    if (source.url.empty()) source.file = top.path("directory", source.file.string());
  }
}

void read_relays(const TomlTable& top, const fs::path& file, NodeConfig& config) {
  std::set<std::string> ids;
  for (const toml::table* each : top.tables("relay")) {
    for (const std::string_view key : kNodeKeys) {
      if (const toml::node* stray = each->get(key)) {
        throw Error("{}, line {}: {} is a setting of the node; move it above the first [[relay]]", file.string(),
                    stray->source().begin.line, key);
      }
    }
    const TomlTable table(*each, file.string(),
                          {"id", "key", "address", "probe_port", "probe_listen", "country", "lat", "lon", "leaving"});
    const RelayConfig& relay = config.relays.emplace_back(relay_in(table, config));
    // A key that is being replaced stays beside its successor until its seat's term ends.
    if (!relay.leaving && !ids.insert(relay.description.id).second) {
      table.fail("id", "an earlier [[relay]] has the same id, and neither is leaving");
    }
  }
}

// The port at which `public_http` takes what is sent to the relay, or 0.
std::uint16_t public_port_of(const RelayConfig& relay, const std::vector<Endpoint>& public_http) {
  for (const Endpoint& listener : public_http) {
    const auto takes = [&](const Endpoint& bound) { return receives(listener, {bound.ip, listener.port}); };
    if (may_be_mirror_port(listener.port) && std::ranges::any_of(relay.probe_endpoints(), takes)) return listener.port;
  }
  return 0;
}

toml::table parse_toml(std::string_view text, const fs::path& file) {
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    // The line is not quoted, since the file may be a key that was named by mistake.
    const bool is_vague = error.description().contains("could not determine value type");
    throw Error("{}, line {}: {}{}", file.string(), error.source().begin.line, error.description(),
                is_vague ? "; put text in straight quotes (\"), and write a number with 0-9, . and - only" : "");
  }
}

}  // namespace

std::vector<Endpoint> RelayConfig::probe_endpoints() const {
  return probe_listen.empty() ? description.probe_endpoints() : probe_listen;
}

Families NodeConfig::families() const {
  Families hosted = 0;
  for (const RelayConfig& relay : relays) hosted |= relay.description.addresses.families();
  return hosted != 0 ? hosted : families_of(peer_listen) | families_of(seeds);
}

std::vector<Endpoint> NodeConfig::probe_sockets(const RelayConfig& relay) const {
  std::vector<Endpoint> sockets = relay.probe_endpoints();
  for (Endpoint& socket : sockets) {
    const Endpoint wildcard{wildcard_of(socket.ip), socket.port};
    const auto binds_it = [&](const RelayConfig& other) {
      return std::ranges::count(other.probe_listen, wildcard) != 0;
    };
    if (std::ranges::any_of(relays, binds_it)) socket = wildcard;
  }
  return sockets;
}

void name_mirror(NodeConfig& config) {
  const auto first = std::ranges::find(config.relays, false, &RelayConfig::leaving);
  if (first == config.relays.end()) return;
  first->description.mirror_port = config.mirror_port.value_or(public_port_of(*first, config.public_http));
}

std::vector<fs::path> data_folders_named_in(const fs::path& file) {
  std::vector<fs::path> folders;
  if (!fs::is_regular_file(file)) return folders;  // A pipe can be read only once.
  std::istringstream lines(read_text_file(file));
  for (std::string line; std::getline(lines, line);) {
    try {
      const toml::table setting = toml::parse(line + "\n");
      if (setting.contains("data")) folders.push_back(TomlTable(setting, file.string(), {"data"}).path("data"));
    } catch (const toml::parse_error&) {
      continue;
    }
  }
  return folders;
}

NodeConfig read_config(const fs::path& file) { return parse_config(read_text_file(file), file); }

NodeConfig parse_config(std::string_view text, const fs::path& file) {
  const toml::table document = parse_toml(text, file);
  const TomlTable top(document, file.string(), kNodeKeys);
  NodeConfig config{.genesis = top.path("genesis"), .data = top.path("data")};
  if (top.has("directory") || top.has("directory_key") || top.has("relay")) read_directory_settings(top, config);

  config.peer_listen = endpoints_in(top, "peer_listen");
  if (top.has("relay") && config.peer_listen.empty()) top.fail("peer_listen", "a node with relays needs it");
  for (const Endpoint& endpoint : config.peer_listen) {
    if (endpoint.port != config.peer_listen.front().port) top.fail("peer_listen", "all must have the same port");
  }
  config.public_http = endpoints_in(top, "public_http");
  config.local_http = endpoints_in(top, "local_http");
  for (const Endpoint& endpoint : config.local_http) {
    if (!is_loopback(endpoint.ip)) top.fail("local_http", "it takes reports, so it must be a loopback address");
  }
  config.monitor_http = endpoints_in(top, "monitor_http");
  config.seeds = endpoints_in(top, "seeds");

  config.public_page = top.flag("public_page");
  config.archive = top.flag("archive");
  const auto tune = [&](std::string_view key, std::uint32_t& setting, std::uint32_t least, std::uint32_t most) {
    if (top.has(key)) setting = top.whole(key, least, most);
  };
  tune("recent_epochs", config.recent_epochs, kLeastRecentEpochs, kMostRecentEpochs);
  tune("worker_threads", config.worker_threads, 1, kMostWorkerThreads);
  tune("probes_per_second", config.probes_per_second, 1, kMostProbesPerSecond);
  tune("http_mbit", config.http_mbit, 0, kMostHttpMbit);
  tune("http_gb_a_month", config.http_gb_a_month, 0, kMostHttpGbAMonth);
  if (top.has("checkpoint")) {
    config.checkpoint = top.checked("checkpoint", [&] { return parse_checkpoint(top.text("checkpoint")); });
  }
  if (top.has("mirror_port")) {
    config.mirror_port = static_cast<std::uint16_t>(top.whole("mirror_port", 0, UINT16_MAX));
    if (config.mirror_port != 0 && !may_be_mirror_port(*config.mirror_port)) {
      top.fail("mirror_port", "expected 80, 1024 or above, or 0 for none");
    }
  }
  read_relays(top, file, config);
  name_mirror(config);
  config.file_digest = hash_bytes("node settings", bytes_of(fmt::to_string(fmt::streamed(document))));
  return config;
}

}  // namespace driftway

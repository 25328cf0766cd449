#include "cli/local_node.h"

#include <thread>

#include "config/node_files.h"
#include "explain/relay_health.h"
#include "http/client/client.h"

namespace driftway {
namespace {

// A node looks its relays up about a second after it has caught up.
constexpr int kMostTries = 50;
constexpr Milliseconds kBetweenTries{200};

bool awaits_assessment(const LocalNode& node) {
  return node.status.at("caught_up") == true &&
         std::any_of(node.relays.begin(), node.relays.end(),
                     [](const Json& relay) { return !relay.value("assessed", true); });
}

}  // namespace

LocalNode LocalNode::at(const Url& url) {
  const auto get = [&](const char* path, const char* field) {
    Json answer = Json::parse(download(url, path).required(), nullptr, false);
    if (!answer.contains(field)) throw Error("{} is not a Driftway Audit node", url);
    return answer;
  };
  LocalNode node{url};
  for (int tries = 1;; ++tries) {
    node.status = get("/v1/status", "last_complete");
    node.relays = get("/v1/relays", "relays").at("relays");
    if (!awaits_assessment(node) || tries == kMostTries) return node;
    std::this_thread::sleep_for(kBetweenTries);
  }
}

const Json* LocalNode::find(const NodeConfig& config, const RelayConfig& relay) const {
  const Digest settings = settings_hash(
      {relay.description, read_key_file(relay.key_file, config.data).public_key(), config.probe_sockets(relay)});
  const auto found = std::find_if(relays.begin(), relays.end(),
                                  [&](const Json& each) { return each.at("settings") == to_hex(settings); });
  return found == relays.end() ? nullptr : &*found;
}

void LocalNode::require_network(const NetworkId& network) const {
  if (status.at("network") != to_hex(network)) throw Error("the node at {} is running with another genesis", url);
}

void LocalNode::require_file_of(const NodeConfig& config) const {
  if (status.at("settings") == to_hex(config.file_digest)) return;
  throw Error("the settings have changed since the node at {} started: restart it", url);
}

void LocalNode::require_no_trouble() const {
  if (!status.contains("troubles") || !status.contains("settings"))
    throw Error("the node is of an older release than this program: restart it");
  const auto troubles = status.at("troubles").get<std::vector<std::string>>();
  if (!troubles.empty()) throw Error("{}", fmt::join(troubles, "; "));
  if (awaits_assessment(*this)) throw Error("the node cannot tell whether its relays are verified: see its log");
}

std::string local_url(const NodeConfig& config) {
  const std::vector<Endpoint>& listeners = config.local_http.empty() ? config.monitor_http : config.local_http;
  if (listeners.empty()) throw Error("the configuration has no local_http, so the node cannot be asked");
  return "http://" + to_string(listeners.front());
}

std::string describe(const Json& relay) {
  auto summary = relay.at("summary").get<std::string>();
  if (relay.at("since").is_null()) return summary;
  return fmt::format("{} since epoch {}, margin {}", summary, relay.at("since").dump(), relay.at("margin").dump());
}

}  // namespace driftway

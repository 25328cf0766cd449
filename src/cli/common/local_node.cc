#include "cli/common/local_node.h"

#include <unistd.h>

#include <thread>

#include "config/node_files.h"
#include "explain/relay_health.h"
#include "http/client/client.h"

namespace driftway {
namespace {

// A node looks its relays up about a second after it has caught up.
constexpr int kMostTries = 50;
constexpr Milliseconds kBetweenTries{200};
constexpr const char* kNotOffered = ", but not offered by `fetch --country`";

bool awaits_assessment(const LocalNode& node) {
  return node.status.at("caught_up") == true &&
         std::any_of(node.relays.begin(), node.relays.end(),
                     [](const Json& relay) { return !relay.value("assessed", true); });
}

}  // namespace

LocalNode LocalNode::at(const Egress& egress, const Url& url) {
  const auto get = [&](const char* path, const char* field) {
    Json answer = parse_json_or_null(download(egress, url, path).required(), url.shown());
    if (!answer.contains(field)) throw Error("{} is not a Driftway Audit node", url);
    return answer;
  };
  LocalNode node{egress, url};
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

// Another node may have the port. For a user who may not read the keys, the ids must do.
void LocalNode::require_relays_of(const NodeConfig& config) const {
  require_network(read_genesis_file(config.genesis)->id);
  if (relays.size() > config.relays.size())
    throw Error("the node at {} hosts relays that its file lacks: restart it", url);
  for (const RelayConfig& relay : config.relays) {
    const bool is_hosted = access(relay.key_file.c_str(), R_OK) == 0
                               ? find(config, relay) != nullptr
                               : std::any_of(relays.begin(), relays.end(),
                                             [&](const Json& each) { return each.at("id") == relay.description.id; });
    if (!is_hosted) {
      throw Error(
          "the node at {} lacks relay {:?}, or has other settings for it. Restart it, or see which node has that port",
          url, relay.description.id);
    }
  }
}

void LocalNode::require_taking_part(const std::optional<TrustedCommittee>& checkpoint) const {
  if (status.at("caught_up") != true) {
    const auto open = status.at("epoch").get<std::uint32_t>();
    const bool knows_of_no_later = status.at("peers") != 0 && status.at("newest_heard") <= open;
    std::string cause = knows_of_no_later ? ", or hears too few seats to tell" : "";
    if (knows_of_no_later && checkpoint && checkpoint->epoch.value >= open) {
      cause = fmt::format(
          ". Its `checkpoint` names epoch {}, but the open one is {}, and it does not vote until the first is sealed. "
          "Set an earlier one, or none after a new launch",
          checkpoint->epoch.value, open);
    }
    throw Error("the node has not caught up with its peers{}", cause);
  }
  if (status.at("seats").empty() || status.at("voting") == true) return;
  throw Error("its seats do not vote, so stop or replace no other member meanwhile: {}",
              status.at("abstains_because").get<std::string>());
}

// A stall is a trouble, and must not hide this node's part in it.
void LocalNode::require_health(const std::optional<NodeConfig>& config) const {
  std::vector<std::string> problems;
  const auto note = [&](const std::function<void()>& check) {
    try {
      check();
    } catch (const Error& problem) {
      problems.emplace_back(problem.what());
    }
  };
  note([&] { require_no_trouble(); });
  if (config && status.contains("settings")) note([&] { require_file_of(*config); });
  note([&] { require_taking_part(config ? config->checkpoint : std::nullopt); });
  if (!problems.empty()) throw Error("{}", fmt::join(problems, "; "));
}

std::string LocalNode::probe_handicaps() const {
  const auto has = [this](const char* counter) { return status.at("counters").value(counter, std::uint64_t{}) != 0; };
  std::vector<std::string_view> found;
  if (has("probe_priority_denied"))
    found.emplace_back("denied it real-time priority (systemd's LimitRTPRIO=1 allows that)");
  if (has("probe_packets_unstamped")) found.emplace_back("does not stamp packets as they arrive");
  if (found.empty() || relays.empty()) return {};
  return fmt::format("the node's system {}. While the machine is busy, its relays will seem farther away than they are",
                     fmt::join(found, ", and "));
}

std::string local_url(const NodeConfig& config) {
  const std::vector<Endpoint>& listeners = config.local_http.empty() ? config.monitor_http : config.local_http;
  if (listeners.empty()) throw Error("the configuration has no local_http, so the node cannot be asked");
  return "http://" + to_string(listeners.front());
}

bool is_passed_over(const Json& relay) {
  return relay.at("health") == to_string(Health::kVerified) && relay.value("offered", Json()) == false;
}

std::string condition_of(const Json& relay) {
  if (is_passed_over(relay)) return relay.at("summary").get<std::string>() + kNotOffered;
  const bool is_unknown = !relay.value("assessed", true) && relay.at("health") == "pending";
  return is_unknown ? "not known until the node has caught up" : relay.at("summary").get<std::string>();
}

std::string describe(const Json& relay) {
  if (relay.at("since").is_null()) return condition_of(relay);
  return fmt::format("{} since epoch {}, margin {}{}", relay.at("summary").get<std::string>(), relay.at("since").dump(),
                     relay.at("margin").dump(), is_passed_over(relay) ? kNotOffered : "");
}

}  // namespace driftway

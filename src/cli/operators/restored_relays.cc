#include "cli/operators/restored_relays.h"

#include <ranges>

#include "cli/common/doubts.h"
#include "cli/operators/bindings.h"
#include "explain/relay_health.h"
#include "net/reach.h"

namespace driftway {
namespace {

std::set<Endpoint> peer_endpoints_of(const RelayConfig& relay) {
  std::set<Endpoint> endpoints;
  for (const IpAddress& ip : relay.description.addresses.all()) endpoints.insert({ip, relay.description.peer_port});
  return endpoints;
}

bool is_at_this_machine(const RelayConfig& relay) {
  return std::ranges::any_of(relay.description.addresses.all(), is_own_address);
}

// A backup keeps the key of a relay that another node has since taken in. Takes those out, and returns their ids.
std::set<std::string> take_out_moved(std::vector<RelayConfig>& relays, const InitOptions& options) {
  std::set<Endpoint> endpoints;
  for (const RelayConfig& relay : relays) {
    if (!is_at_this_machine(relay)) endpoints.merge(peer_endpoints_of(relay));
  }
  if (options.force) endpoints.clear();
  for (const Endpoint& endpoint : endpoints) {
    options.egress().require_direct(to_string(endpoint), "finding out whether the old machine still runs");
  }
  const std::set<Endpoint> open = reachable(endpoints);
  const auto still_runs = [&](const RelayConfig& relay) {
    return std::ranges::any_of(peer_endpoints_of(relay), [&](const Endpoint& each) { return open.contains(each); });
  };
  std::set<std::string> moved;
  for (const RelayConfig& relay : relays) {
    if (still_runs(relay)) moved.insert(relay.description.id);
  }
  std::erase_if(relays, still_runs);

  Doubts doubts;
  if (!moved.empty()) {
    const std::string ids = short_list(std::vector(moved.begin(), moved.end()));
    relays.empty() ? doubts.add(fmt::format("another machine still answers for {}. Stop its node for good first", ids))
                   : tell("left out, since another machine answers for them: {}", ids);
  }
  std::vector<std::string> files;
  for (const RelayConfig& relay : relays) {
    if (!is_at_this_machine(relay)) files.push_back(relay.key_file.string());
  }
  const auto shares_no_address = [&](const RelayConfig& relay) {
    const std::set<Endpoint> own = peer_endpoints_of(relay);
    return std::ranges::find_first_of(own, peer_endpoints_of(relays.front())) == own.end();
  };
  if (!files.empty() && std::ranges::any_of(relays, shares_no_address)) {
    doubts.add(
        fmt::format("the relays are at several addresses, and this machine lacks those of {}. Remove the keys of any "
                    "that have gone to another machine",
                    short_list(files)));
  }
  doubts.settle(options.force);
  return moved;
}

// The roster lacks a new key that is still to be enrolled, and an address for as long as the directory has dropped it.
void add_listed_changes(std::vector<RelayConfig>& relays, KeyFiles& keys, const Directory& directory) {
  std::vector<RelayConfig> replaced;
  for (RelayConfig& relay : relays) {
    const auto row = directory.by_id.find(relay.description.id);
    if (relay.leaving || row == directory.by_id.end()) continue;
    const auto& [listed_key, addresses] = row->second;
    if (is_part_of(relay.description.addresses, addresses) && std::ranges::all_of(addresses.all(), is_own_address)) {
      relay.description.addresses = addresses;
    }
    const auto key = keys.extract(listed_key);
    if (!key) continue;
    tell("the directory lists {} in place of {}, so that is kept as `leaving`", key.mapped().string(),
         relay.key_file.string());
    replaced.push_back(
        {.description = relay.description, .key_file = std::exchange(relay.key_file, key.mapped()), .leaving = true});
    replaced.back().description.mirror_port = 0;
  }
  std::ranges::move(replaced, std::back_inserter(relays));
}

// A machine that stays dead for a day has its relays evicted, and the log forgets their ports.
std::vector<RelayConfig> evicted_relays(KeyFiles& keys, const State& state, const InitOptions& options) {
  std::vector<RelayConfig> relays;
  std::set<std::string> ids;
  for (const FormerRelay& former : std::views::reverse(state.former)) {
    if (find_relay(state.roster, former.id) || !ids.insert(former.id).second) continue;
    if (const auto key = keys.extract(former.key)) {
      relays.push_back({{former.id, former.addresses, options.port, options.port, former.claim}, key.mapped()});
    }
  }
  take_out_moved(relays, options);
  for (const RelayConfig& relay : relays) {
    tell(
        "relay {:?} has left the roster. Unless you mark it `leaving`, it joins again with its standing once it is "
        "listed",
        relay.description.id);
  }
  if (!relays.empty()) relays.front().description.mirror_port = options.public_http_port.value_or(kUsualPublicHttpPort);
  return relays;
}

// A key that has left the roster keeps its seat until the term ends, and the committee needs its votes.
void add_seat(std::vector<RelayConfig>& relays, const Entry& seat, const std::filesystem::path& key_file) {
  Description description = relays.empty() ? seat.description : relays.front().description;  // It may have moved.
  if (!relays.empty()) description.mirror_port = 0;
  description.id = seat.description.id;
  description.claim = seat.description.claim;
  relays.push_back({.description = description, .key_file = key_file, .leaving = true});
  tell("the key {} has left the roster but still has a seat, so it is kept as `leaving`", key_file.string());
}

}  // namespace

std::vector<RelayConfig> relays_with(KeyFiles keys, const State& state, const Directory& directory,
                                     const InitOptions& options) {
  std::vector<RelayConfig> relays;
  for (const Relay& relay : state.roster) {
    if (const auto key = keys.extract(relay.entry.key)) relays.push_back({relay.entry.description, key.mapped()});
  }
  const std::set<std::string> moved = take_out_moved(relays, options);
  // A node names its mirror by its first relay.
  std::ranges::stable_partition(relays, [](const RelayConfig& relay) { return relay.description.mirror_port != 0; });
  // A key with a seat is older than the roster's, whatever a stale directory says.
  for (const Entry& seat : state.committee) {
    if (moved.contains(seat.description.id)) continue;
    if (const auto key = keys.extract(seat.key)) add_seat(relays, seat, key.mapped());
  }
  add_listed_changes(relays, keys, directory);
  // The log does not say who left on purpose. But a machine with no relay and no seat is rebuilt only to come back.
  if (relays.empty()) relays = evicted_relays(keys, state, options);
  if (relays.empty()) {
    throw Error(
        "the roster of epoch {} has none of these keys. Give --id and --key in place of --restore, or name each file "
        "keys/ID.key and give --relays",
        state.epoch.value);
  }
  for (const auto& [key, file] : keys) {
    tell(
        "the roster does not have the key {}, so it is left out. If you have asked to have it listed, give it a "
        "[[relay]]",
        file.string());
  }
  return relays;
}

}  // namespace driftway

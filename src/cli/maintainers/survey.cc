#include "cli/maintainers/survey.h"
#include "cli/common/local_node.h"

#include <ranges>

#include "cli/common/newest_seals.h"
#include "cli/maintainers/commands.h"
#include "cli/maintainers/peer_seals.h"
#include "client/client_files.h"
#include "net/reach.h"

namespace driftway {
namespace {

using KeysByPeerEndpoint = std::map<Endpoint, std::set<PublicKey>>;

// By where each may serve HTTP. One relay of a node has its mirror port. Where none has, or only the directory knows
// the relay, the usual one is tried.
std::map<std::string, KeysByPeerEndpoint> nodes_to_survey(const std::vector<Entry>& relays,
                                                          const Directory& directory) {
  std::map<Endpoint, std::uint16_t> mirror_ports;
  for (const auto& [relay, key, sharing_key] : relays) {
    if (relay.mirror_port == 0) continue;
    for (const IpAddress& ip : relay.addresses.all())
      mirror_ports.try_emplace({ip, relay.peer_port}, relay.mirror_port);
  }
  std::map<std::string, KeysByPeerEndpoint> nodes;
  std::map<std::string, Listing> unknown = directory.by_id;
  for (const auto& [relay, key, sharing_key] : relays) {
    std::vector<IpAddress> ips = relay.addresses.all();
    const std::uint16_t port =
        mirror_ports.try_emplace({ips.front(), relay.peer_port}, kUsualPublicHttpPort).first->second;
    if (const auto listed = unknown.extract(relay.id)) {
      std::ranges::copy(listed.mapped().addresses.all(), std::back_inserter(ips));
    }
    for (const IpAddress& ip : ips) nodes[to_string(Endpoint{ip, port})][{ip, relay.peer_port}].insert(key);
  }
  for (const auto& [id, listing] : unknown) {
    for (const IpAddress& ip : listing.addresses.all()) nodes[to_string(Endpoint{ip, kUsualPublicHttpPort})];
  }
  return nodes;
}

// A client keeps no certificate. But it has checked one, and a false file can only make the relaunch refuse.
void note_client(const client::Client& saved, const std::string& file, OutsideEvidence& survey) {
  const Epoch term_start = saved.checkpoint().term_start;
  if (const Statement* held = saved.statement()) survey.final_blocks.push_back({file, held->epoch, held->block});
  if (term_start != Epoch{0}) survey.final_blocks.push_back({file, term_start - 1});
}

void note_clients(const SurveyOptions& options, const NetworkId& network, OutsideEvidence& survey) {
  for (const std::string& file : options.checkpoints) {
    const client::Client saved = client::read_client_file(file);
    if (saved.checkpoint().network != network) throw Error("{} is of another network than the genesis", file);
    note_client(saved, file, survey);
  }
  std::error_code absent;
  for (const std::filesystem::path& file : std::filesystem::recursive_directory_iterator(
           client::state_folder(), std::filesystem::directory_options::skip_permission_denied, absent)) {
    if (file.extension() != ".state") continue;
    try {
      const client::Client saved = client::read_client_file(file);
      if (saved.checkpoint().network == network) note_client(saved, file, survey);
    } catch (const Error& cause) {
      tell("passed over {}: {}", file.string(), cause.what());
    }
  }
}

void note_final_blocks(const NewestSeal& found, const std::string& name, OutsideEvidence& survey) {
  if (found.sealed) survey.final_blocks.push_back({name, found.sealed->epoch, found.sealed->block});
  if (found.decided) survey.final_blocks.push_back({name, found.decided->epoch, found.decided->hash()});
}

void note_peers(const std::map<std::string, KeysByPeerEndpoint>& nodes, const Term& term, OutsideEvidence& survey) {
  KeysByPeerEndpoint keys_at;
  for (const KeysByPeerEndpoint& node : std::views::values(nodes)) {
    for (const auto& [endpoint, keys] : node) keys_at[endpoint].insert(keys.begin(), keys.end());
  }
  const auto endpoints = std::views::keys(keys_at);
  const std::vector<Endpoint> peers(endpoints.begin(), endpoints.end());
  const std::vector<NewestSeal> found = newest_seals_of_peers(peers, term);
  for (std::size_t each = 0; each < peers.size(); ++each) {
    if (!found[each].serves_network) continue;
    note_final_blocks(found[each], "the node at " + found[each].source, survey);
    if (const Epoch claimed = found[each].claimed_open;
        claimed > (found[each].sealed ? found[each].sealed->epoch + 1 : term.start)) {
      tell("the node at {} says that it has sealed epoch {}, but has not shown that. If it is only busy, try again",
           found[each].source, claimed.value - 1);
    }
    for (const PublicKey& key : keys_at.at(peers[each])) survey.running_keys.emplace(key, peers[each]);
  }
  tell("{} of {} peer ports still answer for it", std::ranges::count_if(found, &NewestSeal::serves_network),
       peers.size());
}

}  // namespace

OutsideEvidence survey_network(const SurveyOptions& options, const Directory& directory, const Term& term,
                               const std::vector<Entry>& relays) {
  OutsideEvidence survey;
  note_clients(options, term.network, survey);
  std::map<std::string, KeysByPeerEndpoint> nodes = nodes_to_survey(relays, directory);
  for (const std::string& mirror : options.mirrors) nodes[mirror];
  std::vector<std::string> sources;
  std::ranges::copy(std::views::keys(nodes), std::back_inserter(sources));
  // Through a proxy that failed, a network that still runs would pass for dead.
  const Egress egress = Egress::of_environment({options.mirrors.begin(), options.mirrors.end()});
  for (const std::string& source : sources) egress.require_direct(source, "finding out whether old nodes still run");
  tell("asking {} addresses for a later seal than the folders hold", sources.size());

  std::size_t answers = 0;
  KeysByPeerEndpoint serving;
  for (const NewestSeal& found : newest_seals(egress, sources, term)) {
    const std::string name = Url(found.source).shown();
    note_final_blocks(found, name, survey);
    for (const auto& [endpoint, keys] : nodes.at(found.source)) {
      if (found.serves_network) serving[endpoint].insert(keys.begin(), keys.end());
    }
    if (found.serves_network || found.sealed) {
      ++answers;
    } else if (std::ranges::count(options.mirrors, found.source) != 0) {
      tell("{} has shown no seal: {}", name, found.problem);
    }
  }
  tell("{} of them still serve the old network", answers);
  // A cache may serve on for a node that has stopped.
  const auto endpoints = std::views::keys(serving);
  for (const Endpoint& endpoint : reachable({endpoints.begin(), endpoints.end()})) {
    for (const PublicKey& key : serving.at(endpoint)) survey.running_keys.emplace(key, endpoint);
  }
  note_peers(nodes, term, survey);
  return survey;
}

}  // namespace driftway

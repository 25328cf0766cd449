#include "cli/auditors/kept_epoch.h"

#include <deque>

#include "api/remote_archive.h"
#include "cli/common/telling.h"
#include "client/mirrors.h"
#include "node/epoch_export.h"
#include "protocol/sync/keepers.h"

namespace driftway {
namespace {

constexpr Seconds kLongestSearchOfKeepers{600};

struct Supplemented final : Archive {
  std::unique_ptr<Archive> base;
  MemoryArchive added;

  std::optional<Bytes> get(const Key& key) const override {
    return added.values.contains(key) ? added.get(key) : base->get(key);
  }
};

std::vector<std::string> mirrors_that_keep(Epoch epoch, const Context& recent) {
  const Keepers keepers(recent);
  std::vector<client::MirrorAddress> mirrors;
  for (const Relay& relay : recent.state.roster) {
    const Description& at = relay.entry.description;
    if (at.mirror_port != 0 && keepers.share_at(*at.peer_endpoint(kIpv4 | kIpv6))->has(epoch)) {
      mirrors.push_back({at.addresses, at.mirror_port});
    }
  }
  Random random(system_entropy(), "keepers to ask");
  return client::draw_mirrors(mirrors, random);
}

// Checks just enough to tell that the copy is the sealed one, so that a keeper that lies costs only its turn.
std::vector<Write> sealed_copy(const Archive& keeper, Epoch epoch, const NetworkId& network,
                               const CommitteeKeys& committee) {
  auto [decision, body, openings, seal] = load_record(keeper, epoch);
  decision.check(network, committee);
  seal.check(network, committee);
  const Block block{decision.header, std::move(body)};
  require(block.header.epoch == epoch && seal.statement.epoch == epoch && block.body_matches_header() &&
              checked_beacon(block, openings) == seal.statement.beacon,
          "its block is not the sealed one");
  std::vector writes{write_of(Table::kDecision, epoch, decision), write_of(Table::kSeal, epoch, seal),
                     write_of(Table::kBlock, epoch, block), write_of(Table::kOpenings, epoch, openings)};
  if (epoch == Epoch{0}) return writes;
  const auto state = keeper.load_required<State>(Table::kState, epoch, "state");
  require(state.hash() == block.header.state, "its state is not the sealed one");
  writes.push_back(write_of(Table::kState, epoch, state));
  return writes;
}

}  // namespace

std::unique_ptr<Archive> with_epoch_from_keepers(const Egress& egress, const std::shared_ptr<const Network>& network,
                                                 std::unique_ptr<Archive> node, Epoch latest, Epoch epoch) {
  const Context recent(network, recompute(network, export_epoch(network, *node, latest)).next);
  const std::optional<CommitteeKeys> committee = proven_committee(*network, *node, epoch);
  require(committee.has_value(), "a handover to the epoch's committee is missing");
  auto archive = std::make_unique<Supplemented>();
  archive->base = std::move(node);

  std::deque<std::pair<Url, WhenBusy>> turns;
  for (const std::string& mirror : mirrors_that_keep(epoch, recent)) turns.emplace_back(mirror, WhenBusy::kFail);
  const auto until = std::chrono::steady_clock::now() + kLongestSearchOfKeepers;
  for (; !turns.empty() && std::chrono::steady_clock::now() < until; turns.pop_front()) {
    const auto [mirror, when_busy] = turns.front();
    try {
      const RemoteArchive keeper(egress, mirror, network->genesis.term_epochs, when_busy);
      archive->added.commit(sealed_copy(keeper, epoch, network->id, *committee));
      return archive;
    } catch (const Error& cause) {
      tell("passed over {}: {}", mirror, cause.what());
      if (when_busy == WhenBusy::kFail && dynamic_cast<const ServerBusy*>(&cause) != nullptr) {
        turns.emplace_back(mirror, WhenBusy::kWait);
      }
    }
  }
  throw Error("no mirror supplied the block of epoch {}. Name a node that keeps it, such as an archive node",
              epoch.value);
}

}  // namespace driftway

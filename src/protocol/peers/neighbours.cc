// The part of Peers that chooses the neighbours, and weighs their word on where the network is.
#include "protocol/peers/peers.h"

namespace driftway {
namespace {

constexpr std::size_t kConfirmingPeers = 3;
constexpr int kRequestsToProveALead = 4;

}  // namespace

bool Peers::is_ahead(const Progress& progress) const {
  return progress.has_reached(overlay_.context().epoch(), Stage::kSealed);
}

Peers::PeerNode Peers::node_at(const Endpoint& endpoint) const {
  const auto found = answers_.find(endpoint);
  return found == answers_.end() ? PeerNode(endpoint) : found->second.session;
}

// The seeds, and the draws until enough of them count. One that does not count gets a substitute but is still dialled.
// Otherwise the overlay would stay split after a partition. One that has moved is tried where the directory has it.
std::map<Endpoint, Peers::Neighbour> Peers::neighbours() const {
  std::map<Endpoint, LinkId> working;  // The link that this node dialled, if there are two.
  for (const auto& [link, peer] : peers_) {
    if (!peer.overlay || !peer.progress) continue;
    for (const Endpoint& endpoint : peer.endpoints) {
      if (peer.dialled || !working.contains(endpoint)) working[endpoint] = link;
    }
  }
  std::map<Endpoint, Neighbour> chosen;
  std::set<PeerNode> counting;
  const auto choose = [&](const Endpoint& endpoint) {
    Neighbour& neighbour = chosen[endpoint];
    if (neighbour.weight++ > 0) return;
    if (const auto found = working.find(endpoint); found != working.end()) {
      const Peer& peer = peers_.at(found->second);
      neighbour.link = found->second;
      neighbour.counts = !peer.progress->catching_up || is_ahead(*peer.progress);
    } else {
      neighbour.counts = !dialler_.is_failing(endpoint);
    }
    if (neighbour.counts) counting.insert(node_at(endpoint));
  };
  for (std::size_t draw = 0; draw < overlay_.neighbours().size() && counting.size() < kNeighbours; ++draw) {
    const Endpoint& endpoint = overlay_.neighbours()[draw];
    choose(endpoint);
    if (chosen.at(endpoint).link || !dialler_.is_failing(endpoint)) continue;
    const std::optional<Endpoint> listed = overlay_.neighbour_in(*directory_, draw);
    if (listed && listed != endpoint) choose(*listed);
  }
  if (counting.size() < kNeighbours) {
    for (const Endpoint& endpoint : overlay_.changed_family_in(*directory_)) {
      if (counting.size() < kNeighbours) choose(endpoint);
    }
  }
  std::ranges::for_each(settings_.seeds, choose);
  return chosen;
}

bool Peers::most_neighbours(const std::function<bool(LinkId)>& holds) const {
  std::size_t linked = 0;
  std::size_t holding = 0;
  for (const auto& [endpoint, neighbour] : neighbours()) {
    linked += neighbour.link ? neighbour.weight : 0;
    holding += neighbour.link && holds(*neighbour.link) ? neighbour.weight : 0;
  }
  return holding > 0 && 2 * holding >= linked;
}

// A quorum that is no further cannot have sealed a later epoch, unless more than f of its seats have lost their disks
// since, as those of a past committee may. So neighbours who claim a lead get time to deliver, and no more: liars
// cannot hold a node back while a quorum can talk.
//
// This node's seats in quarantine cannot say what they have forgotten, so the rest must be enough to meet every quorum.
bool Peers::quorum_confirms(SteadyTime since, std::size_t seats_in_quarantine) const {
  const Context& context = overlay_.context();
  const std::size_t quorum = context.thresholds.quorum();
  const std::size_t others =
      others_that_say([this](const Progress& theirs) { return !is_ahead(theirs); }, since).count();
  const std::size_t all = others + overlay_.roles().seats.size();
  return all >= quorum && all - seats_in_quarantine + quorum > context.thresholds.seats &&
         (newest_heard() <= context.epoch() ||
          outbox_.due(std::max(since, entered_at_) + kRequestsToProveALead * outbox_.timeouts.request));
}

// For a node without a seat, which has only its neighbours to ask. The first to answer may be liars, so one that has
// yet to answer counts as ahead.
bool Peers::neighbours_confirm(SteadyTime since) const {
  const std::map<Endpoint, Neighbour> all = neighbours();
  std::set<PeerNode> level_nodes;
  std::size_t level = 0;
  std::size_t ahead = 0;
  for (const auto& [endpoint, neighbour] : all) {
    if (!neighbour.counts) continue;
    const Peer* peer = neighbour.link ? &peers_.at(*neighbour.link) : nullptr;
    if (peer == nullptr || peer->progress_at < since || is_ahead(*peer->progress)) {
      ahead += neighbour.weight;
    } else if (peer->progress->epoch == overlay_.context().epoch()) {
      level += neighbour.weight;
      level_nodes.insert(node_at(endpoint));
    }
  }
  std::set<PeerNode> drawn;
  for (const Endpoint& endpoint : overlay_.neighbours()) drawn.insert(node_at(endpoint));
  return level_nodes.size() >= std::min(kConfirmingPeers, drawn.size()) && level > ahead &&
         outbox_.due(since + outbox_.timeouts.request);
}

// The median, so that a few liars cannot set it. While a node replays epochs, each has new neighbours, and until they
// answer the last ones' word stands for theirs.
Epoch Peers::newest_heard() const {
  std::vector<Epoch> epochs;
  for (const auto& [endpoint, neighbour] : neighbours()) {
    if (!neighbour.counts || (!neighbour.link && heard_before_ <= overlay_.context().epoch())) continue;
    epochs.insert(epochs.end(), neighbour.weight,
                  neighbour.link ? peers_.at(*neighbour.link).progress->epoch : heard_before_);
  }
  std::ranges::sort(epochs);
  return std::max(own_.epoch, epochs.empty() ? Epoch{} : epochs[epochs.size() / 2]);
}

}  // namespace driftway

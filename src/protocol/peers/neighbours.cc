#include "protocol/peers/neighbours.h"

namespace driftway {
namespace {

constexpr int kDecisiveLead = 8;

std::optional<LinkId> link_in(const std::map<Endpoint, LinkId>& working, const Contact& contact) {
  for (const Endpoint& endpoint : contact) {
    if (const auto found = working.find(endpoint); found != working.end()) return found->second;
  }
  return std::nullopt;
}

}  // namespace

Neighbours::Neighbours(const NodeSettings& settings, const Overlay& overlay, const PeerTable& peers,
                       const Dialler& dialler, const Handshake& handshake)
    : overlay_(overlay), peers_(peers), dialler_(dialler), handshake_(handshake) {
  for (const Endpoint& seed : settings.seeds) seeds_.push_back({seed});
}

void Neighbours::leave_epoch() { heard_before_ = newest_heard(); }

// The link that this node dialled, if there are two.
Neighbours::Working Neighbours::working_links(bool only_in_overlay) const {
  Working working;
  for (const auto& [link, peer] : peers_) {
    if (!peer.progress || (only_in_overlay && !peer.overlay)) continue;
    for (const Endpoint& endpoint : peer.endpoints) {
      if (peer.dialled || !working.contains(endpoint)) working[endpoint] = link;
    }
  }
  return working;
}

// The seeds, and the draws until enough of them count. One that does not count gets a substitute but is still dialled.
// Otherwise the overlay would stay split after a partition.
std::vector<Neighbours::Neighbour> Neighbours::weigh() const {
  const Working working = working_links(true);
  std::vector<Neighbour> all;
  std::set<Handshake::PeerNode> counting;
  const auto choose = [&](const Contact& contact) {
    const auto known = std::ranges::find_if(all, [&](const Neighbour& each) { return *each.contact == contact; });
    Neighbour& neighbour = known != all.end() ? *known : all.emplace_back(&contact);
    if (neighbour.weight++ > 0) return;
    neighbour.link = link_in(working, contact);
    if (neighbour.link) {
      const Peer& peer = peers_.at(*neighbour.link);
      neighbour.counts =
          !peer.progress->catching_up || peer.progress->has_reached(overlay_.context().epoch(), Stage::kSealed);
      if (neighbour.counts) counting.insert(*peer.session);
    } else {
      neighbour.counts = !dialler_.is_failing(contact);
      if (neighbour.counts) counting.insert(handshake_.node_at(contact.front()));
    }
  };
  for (const std::vector<Contact>* draws : {&overlay_.draws(), &overlay_.unlikely_draws(), &overlay_.spares()}) {
    for (const Contact& contact : *draws) {
      if (counting.size() < kNeighbours) choose(contact);
    }
  }
  std::ranges::for_each(seeds_, choose);
  return all;
}

std::vector<const Contact*> Neighbours::chosen() const {
  std::vector<const Contact*> contacts;
  for (const Neighbour& neighbour : weigh()) contacts.push_back(neighbour.contact);
  return contacts;
}

std::set<Contact> Neighbours::in_use() const {
  std::set<Contact> contacts;
  for (const Neighbour& neighbour : weigh()) {
    if (neighbour.counts) contacts.insert(*neighbour.contact);
  }
  return contacts;
}

bool Neighbours::most(const std::function<bool(LinkId)>& holds) const {
  std::size_t linked = 0;
  std::size_t holding = 0;
  for (const Neighbour& neighbour : weigh()) {
    linked += neighbour.link ? neighbour.weight : 0;
    holding += neighbour.link && holds(*neighbour.link) ? neighbour.weight : 0;
  }
  return holding > 0 && 2 * holding >= linked;
}

// The median, so that a few liars cannot set it. While a node replays epochs, each has new neighbours, and until they
// answer the last ones' word stands for theirs.
Epoch Neighbours::newest_heard() const {
  std::vector<Epoch> epochs;
  for (const Neighbour& neighbour : weigh()) {
    if (!neighbour.counts || (!neighbour.link && heard_before_ <= overlay_.context().epoch())) continue;
    epochs.insert(epochs.end(), neighbour.weight,
                  neighbour.link ? peers_.at(*neighbour.link).progress->epoch : heard_before_);
  }
  std::ranges::sort(epochs);
  return epochs.empty() ? Epoch{} : epochs[epochs.size() / 2];
}

std::vector<const Contact*> Neighbours::draws_and_seeds(Among among) const {
  std::vector<const Contact*> contacts;
  for (const Contact& contact : among == Among::kAllRelays ? overlay_.all_draws() : overlay_.draws()) {
    contacts.push_back(&contact);
  }
  for (const Contact& contact : seeds_) contacts.push_back(&contact);
  return contacts;
}

bool Neighbours::sample_says(const std::function<bool(const Peer&)>& holds, Among among) const {
  const Working working = working_links(false);
  const std::vector<const Contact*> contacts = draws_and_seeds(among);
  int lead = 0;
  for (const Contact* contact : contacts) {
    const std::optional<LinkId> link = link_in(working, *contact);
    lead += link && holds(peers_.at(*link)) ? 1 : -1;
    if (lead == kDecisiveLead) break;
  }
  return lead >= 0 && !contacts.empty();
}

std::vector<const Contact*> Neighbours::sample(const std::function<bool(const Peer&)>& holds) const {
  const Working working = working_links(false);
  std::vector<const Contact*> needed;
  for (int lead = 0; const Contact* contact : draws_and_seeds(Among::kAllRelays)) {
    if (lead == kDecisiveLead) break;
    const std::optional<LinkId> link = link_in(working, *contact);
    const bool is_likely = overlay_.is_likely(*contact);
    lead += (link ? holds(peers_.at(*link)) : is_likely && !dialler_.is_failing(*contact)) ? 1 : -1;
    if (is_likely) needed.push_back(contact);
  }
  return needed;
}

}  // namespace driftway

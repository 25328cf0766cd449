#include "protocol/gossip.h"

#include "protocol/items.h"

namespace driftway {
namespace {

constexpr std::size_t kMostShelvesAnnounced = 32;
constexpr std::size_t kMostRequests = 4096;

}  // namespace

void Gossip::on_have(LinkId link, const Have& have, const Progress& own) {
  require(have.shelves.size() <= kMostShelvesAnnounced, "too many shelves are announced");
  for (const auto& [shelf, slots] : have.shelves) {
    if (!takes_shelf(own, shelf)) continue;
    Exchange& exchange = links_[link][shelf];
    exchange.offered |= slots;
    ask(link, shelf, exchange, own);
  }
}

void Gossip::on_want(LinkId link, const Want& want) {
  const Shelf shelf = want.wanted.shelf;
  Allowance& allowance = peers_.allowance(link);
  if (pool_.held(shelf).empty()) return;
  if (!allowance.available(outbox_.now.steady)) {
    outbox_.count("requests_over_allowance");
    return peers_.close(link);  // Each slot is asked of a link once, so only a new link can make up for this one.
  }
  Bitmap& served = links_[link][shelf].served;
  const std::vector<Part> parts = pool_.copy(shelf, want.wanted.slots - served);
  for (auto next = parts.begin(); next != parts.end();) {
    Items page{epoch_, shelf};
    for (std::size_t bytes = 0; next != parts.end() && bytes < kPageBytes; bytes += next++->bytes.size()) {
      served.add(next->slot);
      page.parts.push_back(*next);
    }
    allowance.spend(outbox_.now.steady, outbox_.send(std::span(&link, 1), std::move(page)));
  }
}

void Gossip::advance(const Progress& own) {
  bool reconsider = std::exchange(asked_in_, own.view) != own.view;
  while (!requests_.empty() && outbox_.due(requests_.front().expires)) {
    const Request& request = requests_.front();
    reconsider |= !(request.slots - pool_.held(request.shelf)).empty();
    awaited_[request.shelf] = awaited_[request.shelf] - request.slots;
    requests_.pop_front();
  }
  if (reconsider) ask_around(own);
  if (announced_ != pool_.additions() && outbox_.due(announce_at_)) announce(own);
}

void Gossip::push_to_members(Shelf shelf, std::vector<Part> parts) {
  const auto takes_it = [&](const Progress& theirs) { return theirs.epoch == epoch_ && theirs.member; };
  outbox_.send(peers_.where(takes_it), Items{epoch_, shelf, std::move(parts)});
}

bool Gossip::has_spread(Shelf shelf, const Bitmap& slots) const {
  std::size_t links = 0;
  std::size_t holding = 0;
  for (const auto& [link, peer] : peers_.all()) {
    if (!peer.overlay) continue;
    ++links;
    const auto known = links_.find(link);
    if (known != links_.end() && known->second.contains(shelf) && (slots - known->second.at(shelf).offered).empty()) {
      ++holding;
    }
  }
  return holding > 0 && 2 * holding >= links;
}

// After the close members also compare with each other, so that a leader can get every report that the lists name.
bool Gossip::carries_reports(const Peer& peer) const {
  return peer.overlay || peer.progress->overlay || (peer.progress->member && peer.progress->stage == Stage::kClosed);
}

void Gossip::announce(const Progress& own) {
  announced_ = pool_.additions();
  announce_at_ =
      outbox_.now.steady + (own.stage == Stage::kOpen ? outbox_.pace.announce : outbox_.pace.announce_after_close);
  std::erase_if(links_, [this](const auto& link) { return !peers_.all().contains(link.first); });
  for (const auto& [link, peer] : peers_.all()) {
    if (!peer.progress || peer.progress->epoch != epoch_) continue;
    Have have{epoch_};
    for (const auto& [shelf, rack] : pool_.racks()) {
      if (!takes_shelf(*peer.progress, shelf) || (shelf.is_for_everyone() && !carries_reports(peer))) continue;
      Bitmap& told = links_[link][shelf].told;
      if (told != rack.held) have.shelves.push_back({shelf, rack.held - std::exchange(told, rack.held)});
    }
    if (!have.shelves.empty()) outbox_.send(link, have);
  }
}

void Gossip::ask(LinkId link, Shelf shelf, Exchange& exchange, const Progress& own) {
  Bitmap slots = exchange.offered - pool_.held(shelf) - exchange.asked - awaited_[shelf];
  if (shelf.kind == Kind::kProposal) {
    Bitmap current;
    current.add(std::min(own.view.value, Bitmap::kCapacity - 1));
    slots = slots & current;
  }
  if (slots.empty()) return;
  exchange.asked |= slots;
  outbox_.send(link, Want{epoch_, {shelf, slots}});
  if (requests_.size() == kMostRequests) return;  // The slots may then be asked of several peers at once.
  awaited_[shelf] |= slots;
  requests_.push_back({shelf, std::move(slots), outbox_.now.steady + outbox_.pace.request});
}

// In random order, so that peers who offer and never deliver cannot line up ahead of an honest one.
void Gossip::ask_around(const Progress& own) {
  std::vector<LinkId> order = peers_.where([this](const Progress& theirs) { return theirs.epoch == epoch_; });
  outbox_.random.shuffle(order);
  for (const LinkId link : order) {
    std::map<Shelf, Exchange>& shelves = links_[link];
    std::erase_if(shelves, [&](const auto& entry) {
      return entry.first.holds_votes() && entry.first.view < oldest_view_kept(own.view);
    });
    for (auto& [shelf, exchange] : shelves) {
      if (takes_shelf(own, shelf)) ask(link, shelf, exchange, own);
    }
  }
  if (!requests_.empty()) outbox_.due(requests_.front().expires);
}

}  // namespace driftway

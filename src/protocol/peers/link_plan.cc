#include "protocol/peers/link_plan.h"

#include "protocol/peers/room.h"

namespace driftway {
namespace {

constexpr std::size_t kLeastShortcuts = 2;

}  // namespace

void LinkPlan::enter() {
  member_shortcuts_.clear();
  canvassed_ = {};
}

LinkPlan::Search LinkPlan::seek(std::vector<Contact> contacts) {
  const auto is_own = [this](const Endpoint& endpoint) { return overlay_.is_own(endpoint); };
  std::erase_if(contacts, [&](const Contact& contact) { return std::ranges::any_of(contact, is_own); });
  auto search = std::make_shared<const std::vector<Contact>>(std::move(contacts));
  searches_.emplace_back(search);
  return search;
}

// To no more than the committee would have room for if every node did so.
void LinkPlan::link_to_members(Random& random) {
  member_shortcuts_.clear();
  for (const auto& [seat, contact] : overlay_.seats()) {
    if (overlay_.is_likely(contact)) member_shortcuts_.push_back(contact);
  }
  random.shuffle(member_shortcuts_);
  const Context& context = overlay_.context();
  const std::size_t share = kMostGuests * context.keys.size() / context.peers.size();
  member_shortcuts_.resize(std::min(member_shortcuts_.size(), std::clamp(share, kLeastShortcuts, kNeighbours)));
}

// A node that is linked at one of its endpoints is wanted at that one alone.
std::set<Endpoint> LinkPlan::choose_endpoints() {
  std::set<Endpoint> linked;
  Bitmap linked_seats;
  for (const auto& [link, peer] : peers_) {
    if (!peer.knows_us()) continue;
    linked.insert(peer.endpoints.begin(), peer.endpoints.end());
    linked_seats |= peer.seats;
  }
  std::set<Endpoint> wanted;
  const auto look_for = [&](const Contact& contact) {
    std::ranges::copy(dialler_.worth_trying(contact), std::inserter(wanted, wanted.end()));
  };
  const auto want = [&](const Contact& contact) {
    const auto found = std::ranges::find_if(contact, [&](const Endpoint& each) { return linked.contains(each); });
    if (found == contact.end()) return look_for(contact);
    wanted.insert(*found);
  };
  std::ranges::for_each(member_shortcuts_, want);
  for (const Contact* contact : neighbours_.chosen()) want(*contact);
  overlay_endpoints_ = wanted;

  const auto agrees = [this](const Peer& peer) { return !canvassed_ || canvassed_(*peer.progress); };
  const bool is_member = overlay_.roles().is_member();
  if (!is_member || canvassed_) {
    for (const Contact* contact : neighbours_.sample(agrees)) want(*contact);
  }
  std::erase_if(searches_, [](const Search::weak_type& search) { return search.expired(); });
  for (const Search::weak_type& search : searches_) std::ranges::for_each(*search.lock(), want);
  for (const auto& [seat, contact] : overlay_.seats()) {
    if (is_member && !linked_seats.has(seat.value)) look_for(contact);
  }
  return wanted;
}

void LinkPlan::dial(const std::set<Endpoint>& wanted) {
  std::set<Endpoint> linked;
  for (const auto& [link, peer] : peers_) {
    if (peer.dialled) linked.insert(*peer.via);
    if (peer.knows_us()) linked.insert(peer.endpoints.begin(), peer.endpoints.end());
  }
  dialler_.forget_all_but(wanted);
  for (const Endpoint& endpoint : wanted) {
    if (!linked.contains(endpoint)) dialler_.reach(endpoint);
  }
}

}  // namespace driftway

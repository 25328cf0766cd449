#include "protocol/peers/overlay.h"

namespace driftway {
namespace {

constexpr std::size_t kDraws = 64;

}  // namespace

Overlay::Overlay(std::shared_ptr<const Context> context, const NodeSettings& settings,
                 std::shared_ptr<const Directory> directory, const PublicKey& stand_in)
    : context_(std::move(context)),
      families_(settings.families),
      roles_(*context_, settings),
      drawn_(draw(roles_.identity() != nullptr ? roles_.identity()->public_key() : stand_in)) {
  const auto add = [](std::set<Endpoint>& endpoints, const Description& description) {
    for (const IpAddress& ip : description.addresses.all()) endpoints.insert({ip, description.peer_port});
  };
  for (const HostedRelay& relay : settings.relays) add(own_, relay.description);
  known_at_ = own_;
  for (const HostedRelay& relay : settings.relays) {
    if (!knows(relay.key.public_key())) continue;
    const Description& logged = description_of(relay.key.public_key());
    add(known_at_, logged);
    if (logged.peer_port != relay.description.peer_port) new_port_ = relay.description.peer_port;
  }
  set_directory(std::move(directory));
}

void Overlay::set_directory(std::shared_ptr<const Directory> directory) {
  directory_ = std::move(directory);
  draws_.clear();
  unlikely_draws_.clear();
  all_draws_.clear();
  seats_.clear();
  for (const RelayIndex relay : drawn_) {
    Contact contact = contact_of(context_->state.roster[relay.value].entry.description);
    if (contact.empty() || roles_.relays.contains(relay)) continue;
    all_draws_.push_back(contact);
    (is_likely(contact) ? draws_ : unlikely_draws_).push_back(std::move(contact));
  }
  for (Seat seat; seat.value < context_->keys.size(); ++seat.value) {
    Contact contact = contact_of(description_of(context_->keys[seat.value]));
    if (!contact.empty() && !roles_.seats.contains(seat)) seats_[seat] = std::move(contact);
  }
}

void Overlay::take_next_spares(const std::set<Contact>& in_use) {
  const Roster& roster = context_->state.roster;
  std::set<Contact> known(draws_.begin(), draws_.end());
  std::erase_if(spares_, [&](const Contact& spare) { return !in_use.contains(spare); });
  known.insert(spares_.begin(), spares_.end());
  for (std::size_t left = roster.size(); left > 0 && spares_.size() < kDraws; --left) {
    const Contact contact = contact_of(roster[next_spare_++ % roster.size()].entry.description);
    if (!contact.empty() && is_likely(contact) && known.insert(contact).second) spares_.push_back(contact);
  }
}

std::optional<std::size_t> Overlay::place_here(const PublicKey& key) const {
  if (!knows(key)) return std::nullopt;
  const std::vector<RelayIndex> drawn = draw(key);
  const auto here = std::ranges::find_if(drawn, [this](RelayIndex relay) { return roles_.relays.contains(relay); });
  return here == drawn.end() ? std::nullopt : std::optional<std::size_t>(1 + (here - drawn.begin()));
}

// The roster comes first: a member may have moved since it was drawn.
const Description& Overlay::description_of(const PublicKey& key) const {
  const State& state = context_->state;
  const std::optional<RelayIndex> relay = context_->relay_with(key);
  return (relay ? state.roster[relay->value].entry : *std::ranges::find(state.committee, key, &Entry::key)).description;
}

// IPv4 reaches more nodes, so it comes first unless this node's settings lack it.
Contact Overlay::contact_of(const Description& logged) const {
  Description listed = logged;
  if (const auto found = directory_->by_id.find(logged.id); found != directory_->by_id.end()) {
    if (new_port_ && logged.addresses == found->second.addresses) listed.peer_port = *new_port_;
    listed.addresses = found->second.addresses;
  }
  Contact contact;
  for (const Families family : families_ == kIpv6 ? std::array{kIpv6, kIpv4} : std::array{kIpv4, kIpv6}) {
    for (const std::optional<Endpoint>& endpoint : {logged.peer_endpoint(family), listed.peer_endpoint(family)}) {
      if (endpoint && !is_own(*endpoint) && std::ranges::count(contact, *endpoint) == 0) contact.push_back(*endpoint);
    }
  }
  return contact;
}

std::vector<RelayIndex> Overlay::draw(const PublicKey& key) const {
  Random random(hash_of("overlay", context_->state.beacon, key), "links");
  std::vector<RelayIndex> drawn(kDraws);
  for (RelayIndex& relay : drawn) relay = context_->peers[random.below(context_->peers.size())];
  return drawn;
}

}  // namespace driftway

#include "protocol/peers/overlay.h"

namespace driftway {
namespace {

constexpr std::size_t kDraws = 64;

}  // namespace

Overlay::Overlay(std::shared_ptr<const Context> context, const NodeSettings& settings, Families families,
                 const PublicKey& stand_in)
    : context_(std::move(context)), families_(families), roles_(*context_, settings) {
  const auto add = [](std::set<Endpoint>& endpoints, const Description& description) {
    for (const Families family : {kIpv4, kIpv6}) {
      if (const std::optional<Endpoint> endpoint = description.peer_endpoint(family)) endpoints.insert(*endpoint);
    }
  };
  for (const HostedRelay& relay : settings.relays) add(own_, relay.description);
  known_at_ = own_;
  for (const HostedRelay& relay : settings.relays) {
    const Description* logged = description_of(relay.key.public_key());
    if (logged != nullptr && logged->peer_port != relay.description.peer_port) new_port_ = relay.description.peer_port;
  }
  for (const auto& [relay, key] : roles_.relays) add(known_at_, *description_of(key->public_key()));
  for (const auto& [seat, key] : roles_.seats) add(known_at_, *description_of(key->public_key()));
  const SecretKey* identity = roles_.identity();
  for (const RelayIndex relay : draws(identity != nullptr ? identity->public_key() : stand_in)) {
    const Description& description = context_->state.roster[relay.value].entry.description;
    const auto endpoint = description.peer_endpoint(families_);
    if (roles_.relays.contains(relay)) continue;
    if (const auto over_ipv4 = description.peer_endpoint(kIpv4)) draws_over_ipv4_.push_back(*over_ipv4);
    if (!endpoint) drawn_in_vain_.push_back(relay);
    if (!endpoint || is_own(*endpoint)) continue;
    neighbours_.push_back(*endpoint);
    drawn_.push_back(relay);
  }
  for (std::uint32_t seat = 0; seat < context_->keys.size(); ++seat) {
    const std::optional<Endpoint> endpoint = endpoint_of(context_->keys[seat]);
    if (endpoint && !is_own(*endpoint) && !roles_.seats.contains({seat})) seat_endpoints_[{seat}] = *endpoint;
  }
}

std::optional<std::size_t> Overlay::place_here(const PublicKey& key) const {
  if (!knows(key)) return std::nullopt;
  const std::vector<RelayIndex> drawn = draws(key);
  const auto here = std::ranges::find_if(drawn, [this](RelayIndex relay) { return roles_.relays.contains(relay); });
  return here == drawn.end() ? std::nullopt : std::optional<std::size_t>(1 + (here - drawn.begin()));
}

// The roster comes first: a member may have moved since it was drawn.
const Description* Overlay::description_of(const PublicKey& key) const {
  const State& state = context_->state;
  if (const std::optional<RelayIndex> relay = context_->relay_with(key)) {
    return &state.roster[relay->value].entry.description;
  }
  const auto member = std::ranges::find(state.committee, key, &Entry::key);
  return member == state.committee.end() ? nullptr : &member->description;
}

std::optional<Endpoint> Overlay::endpoint_of(const PublicKey& key) const {
  const Description* description = description_of(key);
  return description == nullptr ? std::nullopt : description->peer_endpoint(families_);
}

bool Overlay::lists(const PublicKey& key, const Endpoint& endpoint) const {
  const Description* description = description_of(key);
  return description != nullptr &&
         (description->peer_endpoint(kIpv4) == endpoint || description->peer_endpoint(kIpv6) == endpoint);
}

std::optional<Endpoint> Overlay::endpoint_in(const Directory& directory, Seat seat) const {
  return listed_endpoint(directory, *description_of(context_->keys[seat.value]));
}

std::vector<Endpoint> Overlay::changed_family_in(const Directory& directory) const {
  std::vector<Endpoint> endpoints;
  for (const RelayIndex relay : drawn_in_vain_) {
    const auto listed = listed_endpoint(directory, context_->state.roster[relay.value].entry.description);
    if (listed) endpoints.push_back(*listed);
  }
  return endpoints;
}

std::optional<Endpoint> Overlay::neighbour_in(const Directory& directory, std::size_t draw) const {
  return listed_endpoint(directory, context_->state.roster[drawn_[draw].value].entry.description);
}

std::optional<Endpoint> Overlay::listed_endpoint(const Directory& directory, Description description) const {
  const auto listed = directory.by_id.find(description.id);
  if (listed == directory.by_id.end()) return std::nullopt;
  if (new_port_ && description.addresses == listed->second.addresses) description.peer_port = *new_port_;
  description.addresses = listed->second.addresses;
  const std::optional<Endpoint> endpoint = description.peer_endpoint(families_);
  return endpoint && !is_own(*endpoint) ? endpoint : std::nullopt;
}

std::vector<RelayIndex> Overlay::draws(const PublicKey& key) const {
  Random random(hash_of("overlay", context_->state.beacon, key), "links");
  std::vector<RelayIndex> drawn(kDraws);
  for (RelayIndex& relay : drawn) relay.value = static_cast<std::uint32_t>(random.below(context_->state.roster.size()));
  return drawn;
}

}  // namespace driftway

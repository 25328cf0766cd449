#include "protocol/peers/peers.h"

#include <ranges>

#include "base/provider.h"

namespace driftway {
namespace {

constexpr std::size_t kMostGuests = 128;
constexpr std::size_t kMostHandshakes = 256;
constexpr std::size_t kMostPlaces = 576;  // With the guests and the handshakes, fewer than the listener takes.
constexpr std::size_t kCongestionCharge = 16;
constexpr Seconds kHandshakeLimit{10};
constexpr Seconds kPatienceWithAFamily{10};

PublicKey random_key(Random& random) { return {random.digest().bytes}; }

bool has_any(const std::set<Endpoint>& some, const std::set<Endpoint>& of) {
  return std::ranges::any_of(some, [&](const Endpoint& endpoint) { return of.contains(endpoint); });
}

// Honest nodes dial their first few draws, with one key. Colluders may use all the draws of all their keys.
bool has_late_place(const Peer& peer) { return peer.place > Peers::kNeighbours; }

}  // namespace

Peers::Peers(Outbox& outbox, const NodeSettings& settings, std::shared_ptr<const Context> context)
    : outbox_(outbox),
      settings_(settings),
      session_(outbox.random.next()),
      overlay_(std::move(context), settings, settings.families, random_key(outbox.random)),
      dialler_(outbox) {}

void Peers::enter(std::shared_ptr<const Context> context) {
  heard_before_ = newest_heard();
  entered_at_ = outbox_.now.steady;
  overlay_ = Overlay(std::move(context), settings_, overlay_.families(), random_key(outbox_.random));
  member_shortcuts_.clear();
  let_us_down_.clear();
  ever_linked_ = {};
  closed_at_.reset();
  uses_go_betweens_ = false;
  roll_call_.forget();
  for (auto& [link, peer] : peers_) {
    peer.drawn_place = peer.key ? overlay_.place_here(*peer.key) : std::nullopt;
    if (!check_keys(peer)) peer.proof->proofs.clear();
    recognise(peer);
    prove_keys(link, peer);
  }
  assign_places();
  maintain_at_ = {};
}

void Peers::seek(std::vector<Endpoint> endpoints, Generation log) {
  std::erase_if(endpoints, [this](const Endpoint& endpoint) { return overlay_.is_own(endpoint); });
  sought_[log] = std::move(endpoints);
  maintain_at_ = {};
}

void Peers::link_to_members() {
  member_shortcuts_.clear();
  for (const auto& [seat, endpoint] : overlay_.seat_endpoints()) {
    member_shortcuts_.push_back(endpoint);
    const std::optional<Endpoint> listed = overlay_.endpoint_in(*directory_, seat);
    if (listed && listed != endpoint) member_shortcuts_.push_back(*listed);
  }
  outbox_.random.shuffle(member_shortcuts_);
  member_shortcuts_.resize(std::min(member_shortcuts_.size(), kNeighbours));
  maintain_at_ = {};
}

void Peers::on_opened(const LinkOpened& opened) {
  const SteadyTime now = outbox_.now.steady;
  Peer& peer = peers_[opened.link] = {.dialled = opened.dialled.has_value(),
                                      .provider = provider_of(opened.from),
                                      .overlay = opened.dialled && overlay_endpoints_.contains(*opened.dialled),
                                      .via = opened.dialled,
                                      .heard_at = now,
                                      .wanted_at = now};
  if (opened.dialled) peer.endpoints = {*opened.dialled};
  greet(opened.link, peer);
  if (opened.dialled) return dialler_.on_opened(*opened.dialled);
  if (!everyone_.available(now)) peer.allowance.exhaust(now);  // Or reconnecting would renew it.
  const std::vector<LinkId> handshakes = inbound_where([](const Peer& other) { return !other.progress; });
  if (handshakes.size() > kMostHandshakes) close(most_crowded(handshakes).front());
}

// Those of the links that come from the providers with the most of them, in the same order.
std::vector<LinkId> Peers::most_crowded(std::span<const LinkId> links) const {
  std::map<IpAddress, std::size_t> counts;
  std::size_t most = 0;
  for (const LinkId link : links) most = std::max(most, ++counts[peers_.at(link).provider]);
  std::vector<LinkId> crowded;
  std::ranges::copy_if(links, std::back_inserter(crowded),
                       [&](LinkId link) { return counts.at(peers_.at(link).provider) == most; });
  return crowded;
}

void Peers::on_closed(LinkId link) {
  const auto gone = peers_.extract(link);
  if (gone && gone.mapped().dialled) dialler_.on_lost(*gone.mapped().via);
}

void Peers::close(LinkId link) {
  outbox_.effects.closes.push_back(link);
  on_closed(link);
}

bool Peers::on_message(LinkId link, const Message& message) {
  const auto found = peers_.find(link);
  if (found == peers_.end()) return false;
  Peer& peer = found->second;
  require(std::holds_alternative<Hello>(message) != peer.session.has_value(), "a link must begin with one greeting");
  if (const auto* hello = std::get_if<Hello>(&message)) {
    on_hello(link, peer, *hello);
  } else if (const auto* identify = std::get_if<Identify>(&message)) {
    on_identify(peer, *identify);
  } else if (const auto* keys = std::get_if<ProveKeys>(&message)) {
    on_keys(link, peer, *keys);
  } else if (const auto* progress = std::get_if<Progress>(&message)) {
    on_progress(link, peer, *progress);
  } else {
    require(peer.progress.has_value(), "the handshake is not over");
    peer.heard_at = outbox_.now.steady;
    roll_call_.on_message(link, message);
  }
  if (!peers_.contains(link)) return false;
  outbox_.effects.link_has_place = !peer.is_guest();
  return true;
}

void Peers::on_progress(LinkId link, Peer& peer, const Progress& progress) {
  require(progress.blocks.size() <= kMostBlocksNamed, "too many blocks are named");
  const bool is_new = !peer.progress;
  if (is_new && peer.dialled) dialler_.on_working(*peer.via);
  peer.progress = progress;
  if (progress.has_reached(furthest_.epoch, furthest_.stage)) furthest_ = {progress.epoch, progress.stage};
  peer.says_member = progress.member;
  peer.progress_at = peer.heard_at = outbox_.now.steady;
  note_membership(peer);
  tell(link, peer);
  if (is_new && !peer.dialled) make_room();
}

// A key or a seat gives a place to one link, the newest, however many it is proven on.
void Peers::assign_places() {
  std::set<PublicKey> keys;
  Bitmap seats;
  for (auto& [link, peer] : std::views::reverse(peers_)) {
    if (peer.dialled) continue;
    peer.place = peer.key && keys.insert(*peer.key).second ? peer.drawn_place : std::nullopt;
    if (overlay_.roles().is_member() && !(peer.seats - seats).empty()) peer.place = 0;
    seats |= peer.seats;
  }
}

// Of places, the latest draw goes. Of guests, neither relays nor the keyless can crowd out the other kind. The older
// half of a kind stays, so a flood breaks no link that was there before it. Of the rest, one from the provider with the
// most goes, at random, so a flood that came first keeps out only its own providers' nodes. A new epoch turns most
// places into guests, and for a while they may keep their room, since they may still need the last seal.
void Peers::make_room() {
  assign_places();
  std::vector<LinkId> placed = inbound_where([](const Peer& peer) { return peer.progress && peer.place; });
  std::ranges::sort(placed, {}, [this](LinkId link) { return std::pair(*peers_.at(link).place, link); });
  for (; placed.size() > kMostPlaces; placed.pop_back()) {
    outbox_.count("places_turned_away");
    close(placed.back());
  }
  const bool lingering = outbox_.now.steady < entered_at_ + outbox_.timeouts.linger;
  const std::size_t most_guests = kMostGuests + (lingering ? kMostPlaces - placed.size() : 0);
  std::vector<LinkId> relays =
      inbound_where([](const Peer& peer) { return peer.progress && !peer.place && peer.is_relay; });
  std::vector<LinkId> others =
      inbound_where([](const Peer& peer) { return peer.progress && !peer.place && !peer.is_relay; });
  while (relays.size() + others.size() > most_guests) {
    outbox_.count("guests_turned_away");
    std::vector<LinkId>& guests = relays.size() > others.size() ? relays : others;
    const std::vector<LinkId> crowded = most_crowded(std::span(guests).subspan(guests.size() / 2));
    const LinkId link = crowded[outbox_.random.below(crowded.size())];
    std::erase(guests, link);
    close(link);
  }
}

void Peers::advance(const Progress& own) {
  const bool changed = std::exchange(own_, own) != own;
  if (overlay_.roles().is_member() && (own.stage == Stage::kClosed || own.close_is_out_of_reach)) call_roll();
  roll_call_.advance(own);
  const bool maintaining = outbox_.due(maintain_at_);
  if (maintaining) maintain();
  if (!changed && !maintaining) return;
  for (auto& [link, peer] : peers_) tell(link, peer);
}

// Routes come late or lead nowhere, so only a link shows that a family works. IPv4 reaches more nodes, so it is
// taken again as soon as it does.
void Peers::choose_families() {
  const auto answers_over = [this](Families family) {
    return std::ranges::any_of(std::views::values(peers_), [&](const Peer& peer) {
      return peer.dialled && peer.progress && family_of(peer.via->ip) == family;
    });
  };
  const auto has_ipv6 = [](const Relay& relay) { return relay.entry.description.addresses.ipv6.has_value(); };
  const SteadyTime now = outbox_.now.steady;
  const bool uses_ipv6 = overlay_.families() == kIpv6;
  bool needs_ipv6 = uses_ipv6 && !answers_over(kIpv4);
  if (answers_over(kIpv4) || (uses_ipv6 && answers_over(kIpv6))) {
    unanswered_since_.reset();
  } else if (!unanswered_since_) {
    unanswered_since_ = now;
  } else if (now >= *unanswered_since_ + kPatienceWithAFamily) {
    unanswered_since_ = now;
    needs_ipv6 = !uses_ipv6 && std::ranges::any_of(overlay_.context().state.roster, has_ipv6);
  }
  if (needs_ipv6 == uses_ipv6) return;
  overlay_ = Overlay(overlay_.shared_context(), settings_, needs_ipv6 ? kIpv6 : settings_.families,
                     random_key(outbox_.random));
}

void Peers::maintain() {
  const SteadyTime now = outbox_.now.steady;
  maintain_at_ = now + outbox_.timeouts.announce * 2;
  outbox_.due(maintain_at_);

  make_room();
  close_duplicates();
  std::set<std::optional<std::uint64_t>> sessions;
  for (const auto& [link, peer] : peers_) sessions.insert(peer.session);
  std::erase_if(answers_, [&](const auto& answer) { return !sessions.contains(answer.second.session); });

  if (settings_.may_need_ipv6) choose_families();
  overlay_endpoints_ = {member_shortcuts_.begin(), member_shortcuts_.end()};
  for (const auto& [endpoint, neighbour] : neighbours()) overlay_endpoints_.insert(endpoint);
  std::set<Endpoint> wanted = overlay_endpoints_;
  for (const auto& [log, endpoints] : sought_) wanted.insert(endpoints.begin(), endpoints.end());
  if (overlay_.families() != settings_.families) {
    for (const Endpoint& endpoint : overlay_.draws_over_ipv4() | std::views::take(kNeighbours)) wanted.insert(endpoint);
  }
  const bool is_member = overlay_.roles().is_member();
  Bitmap linked;
  for (const auto& [link, peer] : peers_) {
    if (peer.progress && knows_us(peer)) linked |= peer.seats;
  }
  for (Seat seat; is_member && seat.value < overlay_.context().keys.size(); ++seat.value) {
    if (linked.has(seat.value) || overlay_.roles().seats.contains(seat)) continue;
    if (overlay_.seat_endpoints().contains(seat)) wanted.insert(overlay_.seat_endpoints().at(seat));
    if (const std::optional<Endpoint> listed = overlay_.endpoint_in(*directory_, seat)) wanted.insert(*listed);
  }
  dial(wanted);

  const bool lingering = now < entered_at_ + outbox_.timeouts.linger;
  std::vector<LinkId> finished;
  for (auto& [link, peer] : peers_) {
    peer.overlay = has_any(peer.endpoints, overlay_endpoints_);
    if (!peer.dialled || has_any(peer.endpoints, wanted) || (is_member && !peer.seats.empty()) ||
        (peer.progress && peer.progress->overlay)) {
      peer.wanted_at = now;
    }
    // Only a new link can tell such a peer that this node has come to hold a seat.
    const bool is_outdated = peer.dialled && peer.progress && !peer.proves_keys && !knows_us(peer) && !lingering;
    const Milliseconds patience = peer.progress ? outbox_.timeouts.silence : kHandshakeLimit;
    if (is_outdated || now - peer.heard_at > patience || now - peer.wanted_at > outbox_.timeouts.linger) {
      finished.push_back(link);
    }
  }
  for (const LinkId link : finished) close(link);
}

void Peers::dial(const std::set<Endpoint>& wanted) {
  std::set<Endpoint> linked;
  for (const auto& [link, peer] : peers_) {
    if (peer.dialled) linked.insert(*peer.via);
    if (peer.progress && knows_us(peer)) linked.insert(peer.endpoints.begin(), peer.endpoints.end());
  }
  dialler_.forget_all_but(wanted);
  for (const Endpoint& endpoint : wanted) {
    if (!linked.contains(endpoint)) dialler_.reach(endpoint);
  }
}

// A node gives up a link that it dialled if another tells both ends as much. Of two that it dialled it keeps the older,
// and when two nodes dial each other, the one with the higher session gives way.
void Peers::close_duplicates() {
  std::multimap<Endpoint, LinkId> sound;
  for (const auto& [link, peer] : peers_) {
    if (!peer.progress || !knows_us(peer) || (!peer.dialled && peer.session > session_)) continue;
    for (const Endpoint& endpoint : peer.endpoints) sound.emplace(endpoint, link);
  }
  std::vector<LinkId> duplicates;
  for (const auto& [link, peer] : peers_) {
    if (!peer.dialled) continue;
    const auto replaces = [&](const auto& entry) {
      const Peer& other = peers_.at(entry.second);
      const bool is_as_good = other.dialled && peer.progress && knows_us(peer) && peer.endpoints.contains(*other.via);
      return entry.second != link && other.session == peer.session && (!is_as_good || entry.second < link);
    };
    const auto [first, last] = sound.equal_range(*peer.via);
    if (std::any_of(first, last, replaces)) duplicates.push_back(link);
  }
  for (const LinkId link : duplicates) close(link);
}

std::vector<LinkId> Peers::inbound_where(bool (*holds)(const Peer&)) const {
  std::vector<LinkId> links;
  for (const auto& [link, peer] : peers_) {
    if (!peer.dialled && holds(peer)) links.push_back(link);
  }
  return links;
}

void Peers::tell(LinkId link, Peer& peer) {
  if (!peer.session) return;
  Progress progress{own_.epoch, own_.stage, own_.member, peer.overlay};
  progress.catching_up = own_.catching_up;
  if (own_.member && peer.progress && peer.progress->member) {
    progress.view = own_.view;
    progress.blocks = own_.blocks;
    progress.needs_dealings = own_.needs_dealings;
    progress.close_is_out_of_reach = own_.close_is_out_of_reach;
  } else {
    progress.needs_dealings = uses_go_betweens_;
  }
  if (peer.told == progress && outbox_.now.steady < peer.told_at + outbox_.timeouts.heartbeat) return;
  outbox_.send(link, progress);
  peer.told = std::move(progress);
  peer.told_at = outbox_.now.steady;
}

bool Peers::is_probing() const {
  const Context& context = overlay_.context();
  return !overlay_.roles().relays.empty() && context.takes_reports() && own_.stage == Stage::kOpen &&
         outbox_.now.steady >= entered_at_ + outbox_.timeouts.before_probing &&
         outbox_.now.wall < context.state.closes_at - outbox_.timeouts.probing_ends_before_close;
}

void Peers::charge(LinkId link, std::size_t bytes) {
  const SteadyTime now = outbox_.now.steady;
  const bool congested = !everyone_.available(now);
  Peer& peer = peers_.at(link);
  // Guests cost nothing, and late places little, so under load all of either kind together get what one link would.
  const auto shares = [&](const Peer& other) {
    return other.is_guest() == peer.is_guest() && has_late_place(other) == has_late_place(peer) &&
           (&other == &peer || (other.progress && other.allowance.is_in_use(now)));
  };
  const bool is_shared = congested && (peer.is_guest() || has_late_place(peer));
  const std::size_t sharers = is_shared ? std::ranges::count_if(std::views::values(peers_), shares) : 0;
  peer.allowance.spend(now, congested ? bytes * std::max(kCongestionCharge, sharers) : bytes);
  if (!congested) everyone_.spend(now, bytes);
}

}  // namespace driftway

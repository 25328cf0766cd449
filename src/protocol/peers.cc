#include "protocol/peers.h"

namespace driftway {
namespace {

constexpr std::size_t kNeighbours = 8;  // All eight are colluders for one node in four million.
constexpr std::size_t kMostGuests = 128;
constexpr std::size_t kConfirmingPeers = 3;
constexpr std::size_t kMostHandshakes = 256;
constexpr std::size_t kMostPlaces = 576;  // With the guests and the handshakes, fewer than the listener takes.
constexpr std::size_t kCongestionCharge = 16;
constexpr Seconds kHandshakeLimit{10};

PublicKey random_key(Random& random) { return {random.digest().bytes}; }

}  // namespace

Peers::Peers(Outbox& outbox, const NodeSettings& settings, std::shared_ptr<const Context> context)
    : outbox_(outbox),
      settings_(settings),
      session_(outbox.random.next()),
      overlay_(std::move(context), settings, random_key(outbox.random)),
      dialler_(outbox) {}

void Peers::enter(std::shared_ptr<const Context> context) {
  overlay_ = Overlay(std::move(context), settings_, random_key(outbox_.random));
  member_shortcuts_.clear();
  let_us_down_.clear();
  for (auto& [link, peer] : peers_) {
    peer.place = peer.key ? overlay_.place_here(*peer.key) : std::nullopt;
    judge_claims(peer);
  }
  maintain_at_ = {};
}

void Peers::seek(std::vector<Endpoint> endpoints) {
  std::erase_if(endpoints, [this](const Endpoint& endpoint) { return overlay_.is_own(endpoint); });
  sought_ = std::move(endpoints);
  maintain_at_ = {};
}

void Peers::link_to_members() {
  member_shortcuts_.clear();
  for (const auto& [endpoint, seats] : overlay_.seats_by_endpoint()) member_shortcuts_.push_back(endpoint);
  outbox_.random.shuffle(member_shortcuts_);
  member_shortcuts_.resize(std::min(member_shortcuts_.size(), kNeighbours));
  maintain_at_ = {};
}

void Peers::on_opened(const LinkOpened& opened) {
  const SteadyTime now = outbox_.now.steady;
  const Digest challenge = outbox_.random.digest();
  peers_[opened.link] = {.dialled = opened.dialled.has_value(),
                         .endpoint = opened.dialled,
                         .overlay = opened.dialled && overlay_endpoints_.contains(*opened.dialled),
                         .challenge = challenge,
                         .heard_at = now,
                         .wanted_at = now};
  outbox_.send(opened.link,
               Hello{.network = overlay_.context().network->id, .challenge = challenge, .session = session_});
  if (opened.dialled) return dialler_.on_opened(*opened.dialled);
  if (!everyone_.available(now)) peers_.at(opened.link).allowance.exhaust(now);  // Or reconnecting would renew it.
  const std::vector<LinkId> handshakes = inbound_where([](const Peer& peer) { return !peer.progress; });
  if (handshakes.size() > kMostHandshakes) close(handshakes.front());
}

void Peers::on_closed(LinkId link) {
  const auto gone = peers_.extract(link);
  if (gone && gone.mapped().dialled) dialler_.on_lost(*gone.mapped().endpoint);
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
    on_identify(link, peer, *identify);
  } else if (const auto* progress = std::get_if<Progress>(&message)) {
    on_progress(link, peer, *progress);
  } else {
    require(peer.progress.has_value(), "the handshake is not over");
    peer.heard_at = outbox_.now.steady;
  }
  return peers_.contains(link);
}

void Peers::on_hello(LinkId link, Peer& peer, const Hello& hello) {
  const Context& context = overlay_.context();
  require(hello.format == kFormatVersion && hello.network == context.network->id, "the peer is on another network");
  if (hello.session == session_) return close(link);  // This node, under a name that it does not know as its own.
  peer.session = hello.session;
  if (const SecretKey* key = overlay_.roles().identity(); key != nullptr && peer.dialled) {
    const LinkProof proof{hello.challenge, *peer.endpoint};
    outbox_.send(link, Identify{key->public_key(), context.epoch(),
                                Signed<LinkProof>::by(*key, context.scope(Purpose::kLink), proof)});
  }
  tell(link, peer);
}

void Peers::on_identify(LinkId link, Peer& peer, const Identify& identify) {
  require(!peer.dialled && !peer.key && !peer.progress, "a proof of identity came out of turn");
  require(identify.proof.body.challenge == peer.challenge &&
              identify.proof.is_by(identify.key, {overlay_.context().network->id, Purpose::kLink, identify.epoch}),
          "the proof of identity is wrong");
  if (!overlay_.is_own(identify.proof.body.dialled)) return;
  const auto earlier =
      std::ranges::find_if(peers_, [&](const auto& other) { return other.second.key == identify.key; });
  if (earlier != peers_.end()) {
    peer.allowance = earlier->second.allowance;
    close(earlier->first);
  }
  Peer& identified = peers_.at(link);
  identified.key = identify.key;
  identified.endpoint = overlay_.endpoint_of(identify.key);
  identified.place = overlay_.place_here(identify.key);
}

void Peers::on_progress(LinkId link, Peer& peer, const Progress& progress) {
  require(progress.blocks.size() <= kMostBlocksNamed, "too many blocks are named");
  const bool is_new = !peer.progress;
  if (is_new && peer.dialled) dialler_.on_working(*peer.endpoint);
  peer.progress = progress;
  if (progress.has_reached(furthest_.epoch, furthest_.stage)) furthest_ = {progress.epoch, progress.stage};
  peer.says_member = progress.member;
  peer.progress_at = peer.heard_at = outbox_.now.steady;
  judge_claims(peer);
  tell(link, peer);
  if (is_new && !peer.dialled) peer.place ? make_room_for_place() : make_room_for_guest();
}

// Honest nodes dial their first few draws, while colluders may use all of theirs. So the latest draw goes.
void Peers::make_room_for_place() {
  const std::vector<LinkId> placed = inbound_where([](const Peer& other) { return other.progress && other.place; });
  if (placed.size() <= kMostPlaces) return;
  outbox_.count("places_turned_away");
  close(std::ranges::max(placed, {}, [this](LinkId link) { return *peers_.at(link).place; }));
}

// At random, so that nobody can arrange to be the one who stays.
void Peers::make_room_for_guest() {
  const std::vector<LinkId> links = guests();
  if (links.size() <= kMostGuests) return;
  outbox_.count("guests_turned_away");
  close(links[outbox_.random.below(links.size())]);
}

void Peers::judge_claims(Peer& peer) const {
  if (!peer.progress) return;
  peer.progress->member = peer.says_member && peer.endpoint && overlay_.seats_by_endpoint().contains(*peer.endpoint);
}

void Peers::advance(const Progress& own) {
  const bool changed = std::exchange(own_, own) != own;
  const bool maintaining = outbox_.due(maintain_at_);
  if (maintaining) maintain();
  if (!changed && !maintaining) return;
  for (auto& [link, peer] : peers_) tell(link, peer);
}

void Peers::maintain() {
  const SteadyTime now = outbox_.now.steady;
  maintain_at_ = now + outbox_.pace.announce * 2;
  outbox_.due(maintain_at_);

  const std::map<Endpoint, LinkId> linked = close_duplicates();
  overlay_endpoints_ = choose_overlay(linked);
  std::set<Endpoint> wanted = overlay_endpoints_;
  wanted.insert(sought_.begin(), sought_.end());
  if (overlay_.roles().is_member()) {
    for (const auto& [endpoint, seats] : overlay_.seats_by_endpoint()) wanted.insert(endpoint);
  }
  dialler_.forget_all_but(wanted);
  for (const Endpoint& endpoint : wanted) {
    if (!linked.contains(endpoint)) dialler_.reach(endpoint);
  }

  std::vector<LinkId> finished;
  for (auto& [link, peer] : peers_) {
    peer.overlay = peer.endpoint && overlay_endpoints_.contains(*peer.endpoint);
    if (!peer.dialled || wanted.contains(*peer.endpoint) || (peer.progress && peer.progress->overlay))
      peer.wanted_at = now;
    const Milliseconds patience = peer.progress ? outbox_.pace.silence : kHandshakeLimit;
    if (now - peer.heard_at > patience || now - peer.wanted_at > outbox_.pace.linger) finished.push_back(link);
  }
  for (const LinkId link : finished) close(link);
}

// A failing neighbour gets a substitute but is still dialled. Otherwise the overlay would stay split after a partition.
std::set<Endpoint> Peers::choose_overlay(const std::map<Endpoint, LinkId>& linked) const {
  std::set<Endpoint> chosen(settings_.seeds.begin(), settings_.seeds.end());
  chosen.insert(member_shortcuts_.begin(), member_shortcuts_.end());
  std::size_t hopeful = 0;
  for (const Endpoint& endpoint : overlay_.neighbours()) {
    chosen.insert(endpoint);
    const auto link = linked.find(endpoint);
    const bool works = link != linked.end() && peers_.at(link->second).progress;
    if ((works || !dialler_.is_failing(endpoint)) && ++hopeful == kNeighbours) break;
  }
  return chosen;
}

// When two nodes dial each other, the one with the higher session gives up its link.
std::map<Endpoint, LinkId> Peers::close_duplicates() {
  std::map<Endpoint, LinkId> linked;
  for (const auto& [link, peer] : peers_) {
    if (!peer.dialled && peer.endpoint && peer.progress) linked.emplace(*peer.endpoint, link);
  }
  std::vector<LinkId> duplicates;
  for (const auto& [link, peer] : peers_) {
    if (!peer.dialled) continue;
    const auto [other, is_first] = linked.emplace(*peer.endpoint, link);
    if (!is_first && peer.session == peers_.at(other->second).session && peer.session < session_)
      duplicates.push_back(link);
  }
  for (const LinkId link : duplicates) close(link);
  return linked;
}

std::vector<LinkId> Peers::inbound_where(bool (*holds)(const Peer&)) const {
  std::vector<LinkId> links;
  for (const auto& [link, peer] : peers_) {
    if (!peer.dialled && holds(peer)) links.push_back(link);
  }
  return links;
}

std::vector<LinkId> Peers::guests() const {
  return inbound_where([](const Peer& peer) { return peer.progress && peer.is_guest(); });
}

void Peers::tell(LinkId link, Peer& peer) {
  if (!peer.session) return;
  Progress progress{own_.epoch, own_.stage, own_.member, peer.overlay};
  if (own_.member && peer.progress && peer.progress->member) {
    progress.view = own_.view;
    progress.blocks = own_.blocks;
    progress.needs_dealings = own_.needs_dealings;
  }
  if (peer.told == progress && outbox_.now.steady < peer.told_at + outbox_.pace.heartbeat) return;
  outbox_.send(link, progress);
  peer.told = std::move(progress);
  peer.told_at = outbox_.now.steady;
}

void Peers::charge(LinkId link, std::size_t bytes) {
  const SteadyTime now = outbox_.now.steady;
  const bool congested = !everyone_.available(now);
  Peer& peer = peers_.at(link);
  // Guests cost nothing, so under load all that are being served together get what one link would.
  const auto takes = [&](LinkId guest) { return guest == link || peers_.at(guest).allowance.is_in_use(now); };
  const std::size_t sharers = congested && peer.is_guest() ? std::ranges::count_if(guests(), takes) : 0;
  peer.allowance.spend(now, congested ? bytes * std::max(kCongestionCharge, sharers) : bytes);
  if (!congested) everyone_.spend(now, bytes);
}

// Either test is enough. The first cannot be held back by liars while a quorum can talk. The second serves a node
// without a seat, which has only its neighbours to ask, and gives them time, since the first to answer may be liars.
bool Peers::confirm_epoch(SteadyTime since) const {
  const Context& context = overlay_.context();
  std::set<Endpoint> not_ahead;
  std::set<Endpoint> neighbours_level;
  std::set<Endpoint> neighbours_ahead;
  for (const auto& [link, peer] : peers_) {
    if (!peer.endpoint || !peer.progress || peer.progress_at < since) continue;
    if (peer.progress->has_reached(context.epoch(), Stage::kSealed)) {
      if (peer.overlay) neighbours_ahead.insert(*peer.endpoint);
      continue;
    }
    not_ahead.insert(*peer.endpoint);
    if (peer.overlay && peer.progress->epoch == context.epoch()) neighbours_level.insert(*peer.endpoint);
  }
  std::size_t seats = overlay_.roles().seats.size();
  for (const auto& [endpoint, held] : overlay_.seats_by_endpoint()) seats += not_ahead.contains(endpoint) ? held : 0;
  if (seats >= context.thresholds.quorum()) return true;
  return neighbours_level.size() >= std::min(kConfirmingPeers, overlay_.neighbours().size()) &&
         neighbours_level.size() > neighbours_ahead.size() && outbox_.due(since + outbox_.pace.request);
}

// The median, so that a few liars cannot set it.
Epoch Peers::newest_heard() const {
  std::vector<Epoch> epochs;
  for (const auto& [link, peer] : peers_) {
    if (peer.progress && peer.overlay) epochs.push_back(peer.progress->epoch);
  }
  std::ranges::sort(epochs);
  return std::max(own_.epoch, epochs.empty() ? Epoch{} : epochs[epochs.size() / 2]);
}

}  // namespace driftway

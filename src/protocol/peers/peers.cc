#include "protocol/peers/peers.h"

#include <bit>

#include <ranges>

#include "protocol/peers/room.h"

namespace driftway {
namespace {

constexpr Seconds kHandshakeLimit{10};
constexpr std::size_t kOthersToldOfAStep = 16;

PublicKey random_key(Random& random) { return {random.digest().bytes}; }

bool has_any(const std::set<Endpoint>& some, const std::set<Endpoint>& of) {
  return std::ranges::any_of(some, [&](const Endpoint& endpoint) { return of.contains(endpoint); });
}

}  // namespace

Peers::Peers(Outbox& outbox, const NodeSettings& settings, std::shared_ptr<const Context> context)
    : outbox_(outbox),
      settings_(settings),
      overlay_(std::move(context), settings, std::make_shared<const Directory>(), random_key(outbox.random)) {}

void Peers::enter(std::shared_ptr<const Context> context) {
  neighbours_.leave_epoch();
  entered_at_ = outbox_.now.steady;
  overlay_ = Overlay(std::move(context), settings_, overlay_.directory(), random_key(outbox_.random));
  link_plan_.enter();
  dialler_.forget_refusals();
  let_us_down_.clear();
  seats_named_ = {};
  roll_call_.forget();
  handshake_.enter();
  go_betweens_.enter();
  lottery_ = outbox_.random.digest();
  for (auto& [link, peer] : peers_) draw_lots(peer, lottery_);
  assign_places(peers_, overlay_.roles().is_member());
  maintain_at_ = {};
}

Peers::Search Peers::seek(std::vector<Contact> contacts) {
  maintain_at_ = {};
  return link_plan_.seek(std::move(contacts));
}

void Peers::link_to_members() {
  link_plan_.link_to_members(outbox_.random);
  maintain_at_ = {};
}

void Peers::on_opened(const LinkOpened& opened) {
  const SteadyTime now = outbox_.now.steady;
  Peer& peer =
      peers_[opened.link] = {.dialled = opened.dialled.has_value(),
                             .from = opened.from,
                             .overlay = opened.dialled && link_plan_.overlay_endpoints().contains(*opened.dialled),
                             .via = opened.dialled,
                             .greeted_at = now,
                             .heard_at = now,
                             .wanted_at = now};
  if (opened.dialled) peer.endpoints = {*opened.dialled};
  handshake_.greet(opened.link, peer);
  if (opened.dialled) return dialler_.on_opened(*opened.dialled);
  serving_.admit(peer, now);
  draw_lots(peer, lottery_);
  if (const std::optional<LinkId> surplus = surplus_handshake(peers_)) close(*surplus);
}

// A member always has room for another.
void Peers::on_closed(LinkId link) {
  const auto gone = forget(link);
  if (!gone) return;
  const Peer& peer = gone.mapped();
  if (peer.dialled && peer.progress && (peer.seats.empty() || !overlay_.roles().is_member())) {
    dialler_.on_closed_by_peer(*peer.via, outbox_.now.steady - peer.greeted_at);
  }
}

void Peers::close(LinkId link) {
  outbox_.effects.closes.push_back(link);
  forget(link);
}

PeerTable::node_type Peers::forget(LinkId link) {
  auto gone = peers_.extract(link);
  if (gone && gone.mapped().dialled) dialler_.on_lost(*gone.mapped().via);
  return gone;
}

void Peers::on_behalf_of(LinkId link, const std::function<void()>& work) {
  if (const std::optional<std::string> objection = objection_to(std::cref(work))) drop(link, *objection);
}

bool Peers::on_behalf_of(const std::set<LinkId>& links, const std::function<void()>& work) {
  const std::optional<std::string> objection = objection_to(std::cref(work));
  if (!objection) return true;
  if (links.empty()) throw std::logic_error(*objection);
  for (const LinkId link : links) drop(link, *objection);
  return false;
}

// It warns ever more rarely, so that a flood cannot fill the log. But no flood hides a defect, or a faulty seat.
void Peers::drop(LinkId link, const std::string& objection) {
  outbox_.count("invalid_messages");
  const std::uint64_t seen = outbox_.counters.at("invalid_messages");
  const auto found = peers_.find(link);
  const Bitmap seats = found == peers_.end() ? Bitmap{} : found->second.seats - seats_named_;
  if (std::has_single_bit(objection.starts_with(kMetADefect) ? ++defects_met_ : seen) || !seats.empty()) {
    outbox_.warn(fmt::format("dropped a peer for an invalid message ({} so far): {}{}", seen, objection,
                             found == peers_.end() ? "" : describe(found->second)));
  }
  seats_named_ |= seats;
  close(link);
}

std::string Peers::describe(const Peer& peer) const {
  std::string text = fmt::format(". It is at {}", to_string(peer.dialled ? peer.via->ip : peer.from));
  const Context& context = overlay_.context();
  const auto known = std::ranges::find_if(peer.keys, [this](const PublicKey& key) { return overlay_.knows(key); });
  const std::optional<RelayIndex> relay = known == peer.keys.end() ? std::nullopt : context.relay_with(*known);
  if (relay) text += fmt::format(", with the key of {:?}", context.state.roster[relay->value].id());
  return text;
}

void Peers::close(const std::vector<LinkId>& links) {
  for (const LinkId link : links) close(link);
}

bool Peers::on_message(LinkId link, const Message& message) {
  const auto found = peers_.find(link);
  if (found == peers_.end()) return false;
  Peer& peer = found->second;
  require(std::holds_alternative<Hello>(message) != peer.session.has_value(), "a link must begin with one greeting");
  if (const auto* hello = std::get_if<Hello>(&message)) {
    handshake_.on_hello(link, peer, *hello) ? tell(link, peer) : close(link);
  } else if (const auto* identify = std::get_if<Identify>(&message)) {
    close(handshake_.on_identify(peer, *identify));
    assign_places(peers_, overlay_.roles().is_member());
  } else if (const auto* keys = std::get_if<ProveKeys>(&message)) {
    handshake_.on_keys(link, peer, *keys);
    go_betweens_.note_membership(peer);
    if (peer.progress) tell(link, peer);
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
  go_betweens_.note_membership(peer);
  tell(link, peer);
  if (is_new && !peer.dialled) make_room();
}

void Peers::make_room() {
  assign_places(peers_, overlay_.roles().is_member());
  close(surplus_links(peers_, outbox_.now.steady < entered_at_ + outbox_.timeouts.linger, outbox_));
}

void Peers::advance(const Progress& own) {
  const bool changed = std::exchange(own_, own) != own;
  if (overlay_.roles().is_member() && (own.stage == Stage::kClosed || own.close_is_out_of_reach)) call_roll();
  roll_call_.advance(own);
  const bool maintaining = outbox_.due(maintain_at_);
  if (maintaining) maintain();
  if (changed || maintaining) {
    for (auto& [link, peer] : peers_) tell(link, peer);
  }
  if (tell_more_at_ && (changed || outbox_.due(*tell_more_at_))) tell_some_that_wait();
}

bool Peers::begin_to_use_go_betweens(Stage own) {
  if (!go_betweens_.begin(own)) return false;
  maintain_at_ = {};
  return true;
}

// A node without relays is a guest everywhere. In a flood only a few nodes keep it, by lot, so it tries them all.
void Peers::look_further() {
  const std::set<Contact> in_use = neighbours_.in_use();
  const bool is_turned_away =
      settings_.relays.empty() && in_use.size() < std::min(kNeighbours, neighbours_.chosen().size());
  if (!in_use.empty() && !is_turned_away) return;
  overlay_.take_next_spares(in_use);
  next_spares_at_ = outbox_.now.steady + outbox_.timeouts.longest_redial;
}

void Peers::maintain() {
  const SteadyTime now = outbox_.now.steady;
  maintain_at_ = now + outbox_.timeouts.announce * 2;
  outbox_.due(maintain_at_);

  make_room();
  close(handshake_.duplicates());
  handshake_.forget_the_gone();
  if (now >= next_spares_at_) look_further();
  const std::set<Endpoint> wanted = link_plan_.choose_endpoints();
  if (own_.stage == Stage::kOpen) open_at_ = now;
  const bool is_overdue = now > std::max(open_at_, entered_at_) + 2 * outbox_.timeouts.overdue;
  dialler_.set_in_need(is_overdue || neighbours_.in_use().size() < kNeighbours);
  link_plan_.dial(wanted);

  const bool is_member = overlay_.roles().is_member();
  std::vector<LinkId> finished;
  for (auto& [link, peer] : peers_) {
    peer.overlay = has_any(peer.endpoints, link_plan_.overlay_endpoints());
    if (!peer.dialled || has_any(peer.endpoints, wanted) || (is_member && !peer.seats.empty()) ||
        (peer.progress && peer.progress->overlay)) {
      peer.wanted_at = now;
    }
    const Milliseconds patience = peer.progress ? outbox_.timeouts.silence : kHandshakeLimit;
    if (now - peer.heard_at > patience || now - peer.wanted_at > outbox_.timeouts.linger) finished.push_back(link);
  }
  close(finished);
}

Progress Peers::progress_for(const Peer& peer) const {
  Progress progress{own_.epoch, own_.stage, own_.member, peer.overlay};
  progress.catching_up = own_.catching_up;
  if (own_.member && peer.progress && peer.progress->member) {
    progress.blocks = own_.blocks;
    progress.view = own_.view;
    progress.needs_dealings = own_.needs_dealings;
    progress.close_is_out_of_reach = own_.close_is_out_of_reach;
    progress.close_is_long_past = own_.close_is_long_past && peer.progress->epoch == own_.epoch;
  } else {
    progress.needs_dealings = uses_go_betweens();
  }
  return progress;
}

// Between the close and the seal, a member's steps only tell the others whom to ask for what they have missed. A few
// such peers are enough for each, besides the leader, who may be alone in having the block.
bool Peers::can_wait(const Peer& peer, const Progress& news) const {
  if (peers_.size() <= kOthersToldOfAStep) return false;
  if (!peer.told || !peer.progress || !peer.progress->member || peer.overlay || peer.progress->overlay) return false;
  if (peer.told->stage == Stage::kOpen || news.stage == Stage::kOpen || news.stage == Stage::kSealed) return false;
  const bool leads = overlay_.roles().seats.contains(overlay_.context().leader(own_.view));
  if (uses_go_betweens() || (leads && news.blocks != peer.told->blocks)) return false;
  Progress stepped = *peer.told;
  stepped.stage = news.stage;
  stepped.view = news.view;
  stepped.blocks = news.blocks;
  return stepped == news;
}

void Peers::tell(LinkId link, Peer& peer) {
  if (!peer.session) return;
  Progress progress = progress_for(peer);
  if (outbox_.now.steady < peer.told_at + outbox_.timeouts.heartbeat) {
    if (peer.told == progress) return;
    if (can_wait(peer, progress)) {
      if (!tell_more_at_) tell_more_at_ = outbox_.now.steady;
      return;
    }
  }
  send_progress(link, peer, std::move(progress));
}

void Peers::tell_some_that_wait() {
  std::vector<LinkId> links;
  for (const auto& [link, peer] : peers_) {
    if (peer.told && peer.told != progress_for(peer)) links.push_back(link);
  }
  tell_more_at_.reset();
  if (links.size() > kOthersToldOfAStep) {
    outbox_.random.shuffle(links);
    links.resize(kOthersToldOfAStep);
    tell_more_at_ = outbox_.now.steady + outbox_.timeouts.announce_after_close;
    outbox_.due(*tell_more_at_);
  }
  for (const LinkId link : links) send_progress(link, peers_.at(link), progress_for(peers_.at(link)));
}

void Peers::send_progress(LinkId link, Peer& peer, Progress progress) {
  outbox_.send(link, progress);
  peer.told = std::move(progress);
  peer.told_at = outbox_.now.steady;
}

Allowance Peers::allowance_while_probing(std::size_t bytes_per_second, Seconds burst) const {
  constexpr std::uint32_t kPlannedSpareMbit = 5;  // Half of that line.
  const std::uint32_t spare_mbit = settings_.spare_mbit == 0 ? kPlannedSpareMbit : settings_.spare_mbit;
  return {bytes_per_second * std::min(spare_mbit, kPlannedSpareMbit) / kPlannedSpareMbit, burst};
}

bool Peers::is_probing() const {
  const Context& context = overlay_.context();
  return !overlay_.roles().relays.empty() && context.takes_reports() && own_.stage == Stage::kOpen &&
         outbox_.now.steady >= entered_at_ + outbox_.timeouts.before_probing &&
         outbox_.now.wall < context.state.closes_at - outbox_.timeouts.probing_ends_before_close;
}

std::optional<LinkId> Peers::link_to(Seat seat) const {
  for (const auto& [link, peer] : std::views::reverse(peers_)) {
    if (peer.progress && peer.seats.has(seat.value)) return link;
  }
  return std::nullopt;
}

Bitmap Peers::seats_that_say(const Claim& holds, const Lately& lately) const {
  Bitmap seats = roll_call_.seats_that(holds, lately.since);
  for (const auto& [link, peer] : peers_) {
    if (peer.has_spoken(lately) && holds(*peer.progress)) seats |= peer.seats;
  }
  for (const auto& [seat, key] : overlay_.roles().seats) seats.remove(seat.value);
  return seats;
}

bool Peers::quorum_says(const Claim& holds, SteadyTime since) const {
  return seats_that_say(holds, {since}).count() + overlay_.roles().seats.size() >=
         overlay_.context().thresholds.quorum();
}

}  // namespace driftway

#include "protocol/peers/roll_call.h"

#include <ranges>

#include "protocol/peers/peers.h"

namespace driftway {
namespace {

constexpr std::size_t kLinksCalled = 3;
constexpr std::uint8_t kMostSteps = 3;
constexpr int kRequestsToExpiry = 8;
constexpr int kMostCallsPutOff = 3;
// In the time of one request. However many call, this bounds what a node signs, sends and remembers for them.
constexpr int kCallsServed = 16;

// The nonce of a call for twins begins with this, so the answer signs what it is an answer to.
constexpr std::array<std::uint8_t, 8> kForTwins{'t', 'w', 'i', 'n', 's', ' ', 'v', '1'};

bool is_for_twins(const Digest& nonce) { return std::equal(kForTwins.begin(), kForTwins.end(), nonce.bytes.begin()); }

}  // namespace

void RollCall::forget() {
  waiting_.clear();
  routes_.clear();
  heard_.clear();
  serve_at_once_from_.clear();
  voting_ = twins_ = {};
  doubts_the_epoch_ = false;
  call_at_.reset();
}

bool RollCall::is_fresh(SteadyTime made_at) const {
  return outbox_.now.steady < made_at + kRequestsToExpiry * outbox_.timeouts.request;
}

Bitmap RollCall::seats_that(const std::function<bool(const Progress&)>& holds, SteadyTime since) const {
  Bitmap seats;
  for (const auto& [seat, word] : heard_) {
    if (word.asked_at >= since && is_fresh(word.asked_at) && holds(word.progress)) seats.add(seat.value);
  }
  return seats;
}

// In random order, with members first.
std::vector<LinkId> RollCall::onward_links() const {
  std::vector<LinkId> links;
  for (const auto& [link, peer] : peers_.all()) {
    if (!peer.progress || peer.progress->epoch != peers_.overlay().context().epoch()) continue;
    if (peer.progress->member || peer.overlay || !peer.is_guest()) links.push_back(link);
  }
  outbox_.random.shuffle(links);
  std::ranges::partition(links, [this](LinkId link) { return peers_.all().at(link).progress->member; });
  return links;
}

void RollCall::call() {
  is_needed_ = true;
  const SteadyTime now = outbox_.now.steady;
  const bool is_due = call_at_ && outbox_.due(*call_at_);
  if (call_at_ && !is_due) return;
  call_at_ = now + outbox_.timeouts.request;
  outbox_.due(*call_at_);

  const Context& context = peers_.overlay().context();
  Bitmap wanted;
  for (std::uint32_t seat = 0; seat < context.keys.size(); ++seat) {
    if (!peers_.overlay().roles().seats.contains({seat}) && !peers_.link_to({seat})) wanted.add(seat);
  }
  // On a thin line, more calls would only hold up the links and the answers that are on their way.
  const bool is_gaining =
      std::exchange(unlinked_, wanted.count()) > wanted.count() || now < answered_at_ + outbox_.timeouts.request / 2;
  if (!is_due || wanted.empty() || (is_gaining && ++calls_put_off_ <= kMostCallsPutOff)) return;
  calls_put_off_ = 0;
  const std::vector<LinkId> links = onward_links();
  for (const LinkId link : links | std::views::take(kLinksCalled)) {
    send_call(link, outbox_.random.digest(), wanted, kMostSteps);
  }
}

void RollCall::call_linked_seats() {
  if (!outbox_.due(call_linked_at_)) return;
  const SteadyTime now = outbox_.now.steady;
  call_linked_at_ = now + outbox_.timeouts.request;
  const Bitmap heard = seats_that([](const Progress&) { return true; }, now - 2 * outbox_.timeouts.request);
  for (const LinkId link : onward_links()) {
    const Bitmap wanted = peers_.all().at(link).seats - heard;
    if (!wanted.empty()) send_call(link, outbox_.random.digest(), wanted, 0);
  }
}

void RollCall::call_twins(const Bitmap& seats, const Digest& fresh_entropy) {
  Random nonces(fresh_entropy, "twins");
  const std::vector<LinkId> links = onward_links();
  for (const LinkId link : links | std::views::take(kLinksCalled)) {
    Digest nonce = nonces.digest();
    std::ranges::copy(kForTwins, nonce.bytes.begin());
    send_call(link, nonce, seats, kMostSteps);
  }
}

void RollCall::send_call(LinkId link, const Digest& nonce, const Bitmap& wanted, std::uint8_t steps) {
  routes_[nonce] = {std::nullopt, wanted, outbox_.now.steady};
  outbox_.send(link, CallSeats{peers_.overlay().context().epoch(), nonce, wanted, steps});
}

void RollCall::on_message(LinkId link, const Message& message) {
  const Context& context = peers_.overlay().context();
  if (const auto* call = std::get_if<CallSeats>(&message); call != nullptr && call->epoch == context.epoch()) {
    require(call->wanted.bound() <= context.keys.size() && call->steps_left <= kMostSteps, "the call is too wide");
    // In a stall every member calls every other, which is more than the queue serves.
    const bool is_direct = call->steps_left == 0 && !is_for_twins(call->nonce) && !peers_.all().at(link).seats.empty();
    if (is_direct && serve_at_once_from_.try_emplace(link, outbox_.now.steady + outbox_.timeouts.request).second) {
      return serve(link, *call, peers_.own());
    }
    waiting_[link] = *call;
  } else if (const auto* answer = std::get_if<SeatAnswer>(&message)) {
    on_answer(*answer);
  }
}

void RollCall::on_answer(const SeatAnswer& answer) {
  const Context& context = peers_.overlay().context();
  const Presence& presence = answer.presence.body;
  const auto found = routes_.find(presence.nonce);
  if (found == routes_.end() || !found->second.awaited.has(answer.seat.value) || answer.epoch != context.epoch())
    return;
  require(answer.presence.is_by(context.keys[answer.seat.value], context.scope(Purpose::kLink)),
          "the answer is not the seat's");
  Route& route = found->second;
  route.awaited.remove(answer.seat.value);
  if (route.back) return outbox_.send(*route.back, answer);
  if (is_for_twins(presence.nonce)) return twins_.add(answer.seat.value);
  answered_at_ = outbox_.now.steady;
  heard_[answer.seat] = {
      {.epoch = answer.epoch, .stage = presence.stage, .close_is_out_of_reach = presence.close_is_out_of_reach},
      route.made_at};
}

// Each seat that a call is passed to spends a turn on it. So that all members together fill no seat's queue, each
// passes on outsiders' calls no faster than one queue empties.
bool RollCall::must_wait(LinkId caller) const {
  return outbox_.now.steady < outsiders_turn_at_ && is_outsiders(caller, waiting_.at(caller));
}

bool RollCall::is_outsiders(LinkId caller, const CallSeats& call) const {
  return peers_.overlay().roles().is_member() && !peers_.all().at(caller).progress->member && call.steps_left > 0 &&
         !is_for_twins(call.nonce);
}

// Members' calls come first, and each link has an equal chance however often it calls.
void RollCall::advance(const Progress& own) {
  if (!std::exchange(is_needed_, false)) call_at_.reset();
  std::erase_if(routes_, [this](const auto& route) { return !is_fresh(route.second.made_at); });
  std::erase_if(serve_at_once_from_, [this](const auto& link) { return link.second <= outbox_.now.steady; });
  if (waiting_.empty() || !outbox_.due(serve_at_)) return;
  serve_at_ = outbox_.now.steady + outbox_.timeouts.request / kCallsServed;
  outbox_.due(serve_at_);
  peers_.forget_closed(waiting_);
  std::vector<LinkId> callers;
  std::ranges::copy(std::views::keys(waiting_), std::back_inserter(callers));
  std::erase_if(callers, [this](LinkId caller) { return must_wait(caller); });
  if (callers.empty()) return;
  outbox_.random.shuffle(callers);
  const LinkId next =
      std::ranges::max(callers, {}, [this](LinkId link) { return peers_.all().at(link).progress->member; });
  peers_.on_behalf_of(next, [&] { serve(next, std::move(waiting_.extract(next).mapped()), own); });
}

void RollCall::serve(LinkId link, CallSeats call, const Progress& own) {
  const Context& context = peers_.overlay().context();
  const bool for_twins = is_for_twins(call.nonce);
  if (for_twins && routes_.contains(call.nonce)) return;  // Or this node could be made to take itself for its twin.
  const Stage stage = doubts_the_epoch_ ? std::max(own.stage, Stage::kDecided) : own.stage;
  const Presence presence{call.nonce, stage, own.close_is_out_of_reach};
  for (const auto& [seat, key] : peers_.overlay().roles().seats) {
    if (!call.wanted.has(seat.value) || !voting_.has(seat.value)) continue;
    call.wanted.remove(seat.value);
    outbox_.send(link,
                 SeatAnswer{call.epoch, seat, Signed<Presence>::by(*key, context.scope(Purpose::kLink), presence)});
  }
  if (call.steps_left == 0 || call.wanted.empty()) return;
  if (!routes_.emplace(call.nonce, Route{link, call.wanted, outbox_.now.steady}).second) return;

  const bool is_rationed = is_outsiders(link, call);
  std::vector<LinkId> links = onward_links();
  std::erase(links, link);
  std::map<LinkId, CallSeats> onward;
  for (const LinkId holder : links) {
    const Bitmap held = call.wanted & peers_.all().at(holder).seats;
    if (!for_twins) call.wanted = call.wanted - held;  // The first holder may be the caller.
    if (!held.empty()) onward[holder] = {call.epoch, call.nonce, held, 0};
  }
  if (call.steps_left > 1 && !call.wanted.empty() && !links.empty()) {
    --call.steps_left;
    call.wanted |= onward[links.front()].wanted;
    onward[links.front()] = call;
  }
  for (const auto& [next, passed] : onward) outbox_.send(next, passed);
  if (is_rationed)
    outsiders_turn_at_ = outbox_.now.steady + std::ssize(onward) * outbox_.timeouts.request / kCallsServed;
}

}  // namespace driftway

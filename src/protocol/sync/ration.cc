#include "protocol/sync/ration.h"

namespace driftway {
namespace {

constexpr std::size_t kMostWaitingForALink = 2;
constexpr std::size_t kLargestWaitingBytes = 16'000;
constexpr Milliseconds kBetweenTurns{50};
// A rest must outlast all that the links may have queued, and end before the regular rounds of probes do.
constexpr int kRestPercent = 33;  // Of an epoch.
constexpr int kPercentBetweenRests = 44;

// A third of the seats, by lowest address, serve during the first rest, and those with the highest during the second.
// So an honest quorum always has one that serves, and a node's seats are seldom at both ends.
std::optional<int> draw_rest(const Overlay& overlay, Random& random) {
  const Context& context = overlay.context();
  std::vector<std::tuple<Addresses, std::uint16_t, Seat>> seats;
  for (const Entry& member : context.state.committee) {
    seats.emplace_back(member.description.addresses, member.description.peer_port,
                       Seat{static_cast<std::uint32_t>(seats.size())});
  }
  std::ranges::sort(seats);
  const auto is_own = [&](const auto& seat) { return overlay.roles().seats.contains(std::get<Seat>(seat)); };
  const std::size_t serving = seats.size() - context.thresholds.quorum() + 1;
  std::vector<int> rests;
  if (std::ranges::none_of(std::span(seats).first(serving), is_own)) rests.push_back(0);
  if (std::ranges::none_of(std::span(seats).last(serving), is_own)) rests.push_back(1);
  return rests.empty() ? std::nullopt : std::optional(rests[random.below(rests.size())]);
}

}  // namespace

bool Ration::is_deciding() const { return peers_.own().stage != Stage::kOpen && peers_.overlay().roles().is_member(); }

bool Ration::applies(bool for_deciding) const { return peers_.is_probing() || (is_deciding() && !for_deciding); }

bool Ration::is_resting() const {
  if (!rests_from_) return false;
  const Milliseconds rested = outbox_.now.wall - *rests_from_;
  return !at_rest_.available(outbox_.now.steady) && peers_.is_probing() && rested >= Milliseconds{} &&
         rested < outbox_.timeouts.epoch * kRestPercent / 100;
}

bool Ration::is_turned_away(LinkId link) const {
  const auto peer = peers_.all().find(link);
  if (peer == peers_.all().end()) return true;
  const bool is_relay = !peer->second.is_guest() || peer->second.is_relay;
  return is_resting() && !(is_relay && reserved_.available(outbox_.now.steady));
}

void Ration::spend(std::size_t bytes, std::size_t work_bytes) {
  const SteadyTime now = outbox_.now.steady;
  allowance_.spend(now, is_deciding() ? bytes + work_bytes : bytes);
  if (is_resting()) reserved_.spend(now, bytes);
  if (at_rest_.available(now)) at_rest_.spend(now, bytes);
  const State& open = peers_.overlay().context().state;
  if (at_rest_.available(now) || std::exchange(rest_drawn_in_, open.epoch) == open.epoch) return;
  const Timeouts& timeouts = outbox_.timeouts;
  rests_from_ = draw_rest(peers_.overlay(), outbox_.random).transform([&](int rest) {
    return open.closes_at - timeouts.epoch * (100 - kPercentBetweenRests * rest) / 100 + timeouts.before_probing;
  });
}

bool Ration::hold(LinkId link, const Message& request) {
  if (is_turned_away(link)) return false;
  Bytes bytes = encode(request);
  if (bytes.size() > kLargestWaitingBytes) return false;
  if (!waiting_.contains(link)) peers_.forget_closed(waiting_);
  std::deque<Bytes>& queue = waiting_[link];
  if (queue.size() == kMostWaitingForALink) queue.pop_front();  // Its sender has given up on it by now.
  queue.push_back(std::move(bytes));
  return true;
}

// Each kind of peer has an equal chance, so a crowd of one kind takes nothing from the others.
std::optional<std::pair<LinkId, Message>> Ration::next() {
  if (waiting_.empty()) return std::nullopt;
  if (applies() && !allowance_.available(outbox_.now.steady)) {
    outbox_.due(outbox_.now.steady + kBetweenTurns);
    return std::nullopt;
  }
  std::erase_if(waiting_, [this](const auto& queue) { return is_turned_away(queue.first); });
  std::map<std::pair<bool, bool>, std::vector<LinkId>> kinds;
  for (const auto& [link, queue] : waiting_) {
    const Peer& peer = peers_.all().at(link);
    kinds[{peer.is_guest(), peer.is_guest() && peer.is_relay}].push_back(link);
  }
  if (kinds.empty()) return std::nullopt;
  const auto& links = std::next(kinds.begin(), static_cast<std::ptrdiff_t>(outbox_.random.below(kinds.size())))->second;
  const LinkId link = links[outbox_.random.below(links.size())];
  std::deque<Bytes>& queue = waiting_.at(link);
  std::pair turn(link, decode<Message>(queue.front()));
  queue.pop_front();
  if (queue.empty()) waiting_.erase(link);
  return turn;
}

}  // namespace driftway

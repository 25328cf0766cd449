#include "protocol/sync/ration.h"

namespace driftway {
namespace {

constexpr std::size_t kMostWaitingForALink = 2;
constexpr std::size_t kLargestWaitingBytes = 16'000;
constexpr Milliseconds kBetweenTurns{50};
// A rest must outlast all that the links may have queued, and end before the regular rounds of probes do.
constexpr int kRestPercent = 33;  // Of an epoch.
constexpr int kPossibleRests = 3;
constexpr int kPercentBetweenRests = 22;

}  // namespace

bool Ration::applies(bool for_deciding) const {
  const bool is_deciding = peers_.own().stage != Stage::kOpen && peers_.overlay().roles().is_member();
  return peers_.is_probing() || (is_deciding && !for_deciding);
}

bool Ration::is_resting() const {
  const Milliseconds rested = outbox_.now.wall - rests_from_;
  return !at_rest_.available(outbox_.now.steady) && peers_.is_probing() && rested >= Milliseconds{} &&
         rested < outbox_.timeouts.epoch * kRestPercent / 100;
}

bool Ration::is_turned_away(LinkId link) const {
  const auto peer = peers_.all().find(link);
  if (peer == peers_.all().end()) return true;
  const bool is_relay = !peer->second.is_guest() || peer->second.is_relay;
  return is_resting() && !(is_relay && reserved_.available(outbox_.now.steady));
}

void Ration::spend(std::size_t bytes) {
  const SteadyTime now = outbox_.now.steady;
  allowance_.spend(now, bytes);
  if (is_resting()) reserved_.spend(now, bytes);
  if (at_rest_.available(now)) at_rest_.spend(now, bytes);
  const State& open = peers_.overlay().context().state;
  if (at_rest_.available(now) || std::exchange(rest_drawn_in_, open.epoch) == open.epoch) return;
  const Timeouts& timeouts = outbox_.timeouts;
  const int percent_left = 100 - kPercentBetweenRests * static_cast<int>(outbox_.random.below(kPossibleRests));
  rests_from_ = open.closes_at - timeouts.epoch * percent_left / 100 + timeouts.before_probing;
}

bool Ration::hold(LinkId link, const Message& request) {
  if (is_turned_away(link)) return false;
  Bytes bytes = encode(request);
  if (bytes.size() > kLargestWaitingBytes) return false;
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

#include "protocol/sync/ration.h"

namespace driftway {
namespace {

constexpr std::size_t kMostWaitingForALink = 2;
constexpr std::size_t kLargestWaitingBytes = 16'000;
constexpr Milliseconds kBetweenTurns{50};

}  // namespace

bool Ration::applies(bool for_deciding) const {
  const bool is_deciding = peers_.own().stage != Stage::kOpen && peers_.overlay().roles().is_member();
  return peers_.is_probing() || (is_deciding && !for_deciding);
}

bool Ration::hold(LinkId link, const Message& request) {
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
  std::erase_if(waiting_, [this](const auto& queue) { return !peers_.all().contains(queue.first); });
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

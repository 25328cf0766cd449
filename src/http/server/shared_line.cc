#include "http/server/shared_line.h"

#include <numeric>

#include "base/provider.h"
#include "http/message.h"
#include "http/server/client_address.h"

namespace driftway {
namespace {

constexpr std::size_t kLaneGrowth = 4;
// Busy lanes share the line in these parts. Most go to the first, with nearly all clients, and the last, with refusals.
constexpr std::array<std::size_t, SharedLine::kAnswerLanes + 1> kParts{3, 1, 1, 1, 1, 1, 2};
constexpr std::size_t kAllParts = std::accumulate(kParts.begin(), kParts.end(), 0UZ);
constexpr std::size_t kExtraWeightOfANeighbour = 3;
constexpr std::size_t kBusierBy = 4;          // One client's refresh can take three requests.
constexpr std::uint64_t kPiecesASecond = 40;  // The line never holds more than a piece, which a probe may wait behind.
constexpr std::size_t kSmallestPieceBytes = 4 << 10;
constexpr std::size_t kLargestPieceBytes = 64 << 10;
constexpr std::chrono::milliseconds kMostSaved{5};  // Makes up for timers that ring late.

}  // namespace

std::optional<SharedLine::Place> SharedLine::admit(Instant now, const IpAddress& address, std::size_t bytes) {
  const IpAddress source = client_of(address);
  const std::size_t had = use_.bytes_of(now, source);
  const std::size_t counted = std::max(had, providers_use_.bytes_of(now, provider_of(source)));
  Place place{source};
  for (std::size_t end = kFirstLaneBytes; counted + bytes > end && place.lane + 1 < kAnswerLanes; end *= kLaneGrowth) {
    ++place.lane;
  }
  if (place.lane == 0) requests_.add(now, provider_of(source));
  const bool continues_refresh = had != 0 && bytes <= kFirstLaneBytes;
  if (has_room(place, bytes, continues_refresh || refusals_.has_waited(now, source))) return place;
  refusals_.add(now, source);
  return std::nullopt;
}

std::optional<SharedLine::Place> SharedLine::admit_refusal(const IpAddress& address, std::size_t bytes) const {
  const Place place{client_of(address), kRefusalLane};
  return has_room(place, bytes, true) ? std::optional(place) : std::nullopt;
}

// Waits are counted in the bytes that the lane sends meanwhile.
bool SharedLine::has_room(const Place& place, std::size_t bytes, bool may_fill) const {
  const Lane& lane = lanes_.at(place.lane);
  const std::size_t parts = kParts.at(place.lane);
  const auto own = lane.queues.find(place.source);
  std::size_t ahead = lane.round_bytes * (1 + (own == lane.queues.end() ? 0 : own->second.size()));
  // One provider has thousands of addresses to give, so a crowd from there fills the lane for itself first.
  const IpAddress provider = provider_of(place.source);
  for (auto other = lane.queues.lower_bound(provider);
       place.lane != kRefusalLane && other != lane.queues.end() && provider_of(other->first) == provider; ++other) {
    if (other != own) ahead += kExtraWeightOfANeighbour * other->second.front().bytes;
  }
  // Half a second of the line, or half of what the response takes by itself.
  std::size_t patience = std::max<std::size_t>(bytes_per_second_, bytes) / 2;
  // Even if every lane fills later, no source falls behind the slowest download that clients wait for.
  std::size_t longest_round = piece_bytes() * bytes_per_second_ * parts / (kAllParts * kSlowestBytesASecond);
  // Half of the room is kept, and more beside other busy lanes, which make the wait longer.
  if (!may_fill) {
    std::size_t busy_parts = parts;
    for (std::size_t other = 0; other < kAnswerLanes; ++other) {
      if (other != place.lane && !lanes_.at(other).round.empty()) busy_parts += kParts.at(other);
    }
    patience = patience * parts / busy_parts / 2;
    longest_round /= 2;
  }
  return ahead <= longest_round && (ahead <= patience || ahead <= patience + bytes_of_busier_providers(place));
}

// It is relative, since a crowd could put its providers on both sides of any one threshold.
std::size_t SharedLine::bytes_of_busier_providers(const Place& place) const {
  if (place.lane != 0) return 0;
  const std::size_t least_requests = kBusierBy * requests_.count_of(provider_of(place.source));
  std::size_t bytes = 0;
  for (const auto& [source, turns] : lanes_.front().queues) {
    if (requests_.count_of(provider_of(source)) >= least_requests) bytes += turns.front().bytes;
  }
  return bytes;
}

void SharedLine::queue(const Place& place, Sender sender, std::size_t bytes_left) {
  Lane& lane = lanes_.at(place.lane);
  lane.progress = std::max(lane.progress, progress_);
  std::deque<Turn>& own = lane.queues[place.source];
  own.push_back({sender, std::min(bytes_left, piece_bytes())});
  if (own.size() > 1) return;
  lane.round.push_back(place.source);
  lane.round_bytes += own.front().bytes;
}

void SharedLine::leave(const Place& place, Sender sender) {
  Lane& lane = lanes_.at(place.lane);
  const auto own = lane.queues.find(place.source);
  if (own == lane.queues.end()) return;
  lane.round_bytes -= own->second.front().bytes;
  std::erase_if(own->second, [&](const Turn& turn) { return turn.sender == sender; });
  if (own->second.empty()) {
    lane.round.erase(std::ranges::find(lane.round, place.source));
    lane.queues.erase(own);
  } else {
    lane.round_bytes += own->second.front().bytes;
  }
}

std::optional<SharedLine::Turn> SharedLine::take_turn(Instant now) {
  if (now < next_turn_at()) return std::nullopt;
  Lane& lane = *std::ranges::min_element(lanes_, {},
                                         [](const Lane& each) { return std::pair(each.round.empty(), each.progress); });
  const Place place{lane.round.front(), static_cast<std::size_t>(&lane - lanes_.data())};
  const Turn turn = lane.queues.at(place.source).front();
  lane.round.pop_front();
  lane.round.push_back(place.source);
  leave(place, turn.sender);
  progress_ = std::exchange(lane.progress, lane.progress + turn.bytes / kParts.at(place.lane));
  free_at_ =
      std::max(free_at_, now - kMostSaved) + std::chrono::nanoseconds(turn.bytes * std::nano::den / bytes_per_second_);
  if (place.lane != kRefusalLane) {
    use_.add(now, place.source, turn.bytes);
    providers_use_.add(now, provider_of(place.source), turn.bytes / RecentUse::kAddressesAProvider);
  }
  return turn;
}

// At the default rate a client's hourly update is one piece, and so one system call.
std::size_t SharedLine::piece_bytes() const {
  return std::clamp<std::size_t>(bytes_per_second_ / kPiecesASecond, kSmallestPieceBytes, kLargestPieceBytes);
}

bool SharedLine::is_empty() const {
  return std::ranges::all_of(lanes_, [](const Lane& lane) { return lane.round.empty(); });
}

}  // namespace driftway

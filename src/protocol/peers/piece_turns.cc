#include "protocol/peers/piece_turns.h"

namespace driftway {
namespace {

constexpr std::size_t kLeastRequests = 8;
constexpr std::size_t kListersPerRequest = 8;
constexpr std::size_t kMostStalls = 10;
constexpr std::uint32_t kGoldenStep = 0x9e3779b9;  // Spreads any run of numbers evenly round a circle of 2^32.

}  // namespace

PieceTurns::PieceTurns(const Roles& roles, const Bitmap& listers, std::size_t lacking)
    : requests_(std::max({lacking, kLeastRequests, listers.count() / kListersPerRequest})) {
  const std::vector<std::uint32_t> seats = listers.lowest(kMostSeats).members();
  const std::size_t places = std::max<std::size_t>(seats.size(), 1);
  turns_away_.assign(places, roles.is_member() ? SIZE_MAX : 0);
  for (const auto& [seat, key] : roles.seats) {
    const std::size_t own = std::ranges::lower_bound(seats, seat.value) - seats.begin();
    const std::size_t behind = listers.has(seat.value) ? 0 : kLeastRequests;
    for (std::size_t place = 0; place < places; ++place) {
      turns_away_[place] = std::min(turns_away_[place], (own + places - place) % places + behind);
    }
  }
}

Bitmap PieceTurns::at(const Peer& holder, const Bitmap& lacking, std::size_t stalls) const {
  const std::vector<std::uint32_t> numbers = lacking.members();
  Bitmap due;
  for (const std::uint32_t number : numbers) {
    const std::uint32_t angle = (number + holder.seats.bound() * kMostSeats) * kGoldenStep;
    const std::size_t away = turns_away_[std::uint64_t{angle} * turns_away_.size() >> 32];
    if (away * numbers.size() + numbers.size() / 2 < requests_ << std::min(stalls, kMostStalls)) due.add(number);
  }
  return due;
}

}  // namespace driftway

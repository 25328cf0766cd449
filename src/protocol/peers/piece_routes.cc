#include "protocol/peers/piece_routes.h"

#include <cmath>
#include <set>

namespace driftway {
namespace {

constexpr std::size_t kMostInASingleRow = 24;

// A machine has one line, however many seats it holds. The log says which share one, so all members see it alike.
Endpoint machine_of(const Context& context, std::uint32_t seat) {
  return context.state.committee[seat].description.peer_endpoint(kIpv4 | kIpv6).value_or(Endpoint{});
}

}  // namespace

PieceRoutes::PieceRoutes(const Context& context, const Bitmap& own_seats, const Bitmap& leaders_seats,
                         const Bitmap& listers)
    : own_seats_(own_seats) {
  std::set<Endpoint> seen;
  for (const std::uint32_t seat : leaders_seats.members()) seen.insert(machine_of(context, seat));
  std::vector<Seat> order;  // One seat of each machine. Those that have listed come first, and have places.
  std::size_t places = 0;
  for (const bool have_listed : {true, false}) {
    for (std::uint32_t seat = 0; seat < context.keys.size(); ++seat) {
      if (listers.has(seat) != have_listed || !seen.insert(machine_of(context, seat)).second) continue;
      order.push_back({seat});
      places += have_listed ? 1 : 0;
    }
  }
  machines_ = order.size();
  const auto is_own = [&](Seat seat) { return own_seats.has(seat.value); };
  const std::size_t own = std::ranges::find_if(order, is_own) - order.begin();
  const std::size_t rows = places <= kMostInASingleRow ? 1 : static_cast<std::size_t>(std::sqrt(places));
  rows_.assign(rows, {.own_rank = own, .is_own = rows == 1});
  for (std::size_t place = 0; place < places; ++place) {
    Row& row = rows_[place % rows];
    row.seats.push_back(order[place]);
    row.is_own |= is_own(order[place]);
    if (place < own) --row.own_rank;
  }
}

std::vector<Seat> PieceRoutes::sources_of(std::uint32_t piece) const {
  const Row& row = rows_[piece % rows_.size()];
  std::vector<Seat> seats = row.seats;
  if (seats.empty()) return seats;
  const auto turn = [&](std::ptrdiff_t from, std::size_t by) {
    const auto rest = std::span(seats).subspan(from);
    std::ranges::rotate(rest, rest.begin() + static_cast<std::ptrdiff_t>(by % rest.size()));
  };
  turn(0, row.is_own ? piece / rows_.size() : row.own_rank);
  if (!row.is_own) turn(1, row.own_rank / seats.size());  // Or all who had asked a silent one would turn to one other.
  seats.erase(std::ranges::find_if(seats, [this](Seat seat) { return own_seats_.has(seat.value); }), seats.end());
  return seats;
}

}  // namespace driftway

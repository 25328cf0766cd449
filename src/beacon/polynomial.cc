#include "beacon/polynomial.h"

#include <bit>

namespace driftway::ristretto {
namespace {

Scalar place_of(std::size_t seat) { return Scalar(seat + 1); }

Scalar power(const Scalar& base, std::size_t exponent) {
  Scalar result(1);
  for (auto bit = std::bit_width(exponent); bit-- > 0;) {
    result = result * result;
    if ((exponent >> bit) % 2 == 1) result = result * base;
  }
  return result;
}

}  // namespace

// The polynomial is drawn as its forward differences at 0, which takes it from each place to the next by additions.
std::vector<Scalar> random_shares(std::size_t seats, std::size_t threshold, Random& secret_random) {
  std::vector<Scalar> differences(threshold);
  for (Scalar& difference : differences) difference = Scalar::draw(secret_random);
  std::vector<Scalar> shares(seats);
  for (Scalar& share : shares) {
    for (std::size_t order = 0; order + 1 < threshold; ++order) {
      differences[order] = differences[order] + differences[order + 1];
    }
    share = differences.front();
  }
  return shares;
}

// With n seats, the signs and factorials (-1)^s (n-1)!^2 / (s! (n-1-s)!) take the difference of order n-1, which is
// zero for every polynomial of degree below n-1. A sharing times (place + challenge)^(n-1-threshold) is one.
std::vector<Scalar> check_weights(std::size_t seats, std::size_t threshold, const Scalar& challenge) {
  std::vector<Scalar> weights(seats);
  if (threshold == seats) return weights;  // Any values are a sharing.

  std::vector<Scalar> falling(seats, Scalar(1));  // (n-1)! / s!
  for (std::size_t seat = seats - 1; seat > 0; --seat) falling[seat - 1] = falling[seat] * Scalar(seat);
  for (std::size_t seat = 0; seat < seats; ++seat) {
    const Scalar weight =
        falling[seat] * falling[seats - 1 - seat] * power(place_of(seat) + challenge, seats - 1 - threshold);
    weights[seat] = seat % 2 == 0 ? weight : -weight;
  }
  return weights;
}

std::vector<Scalar> secret_weights(std::span<const Seat> seats) {
  Scalar all_places(1);
  for (const Seat seat : seats) all_places = all_places * place_of(seat.value);
  std::vector<Scalar> weights;
  for (const Seat seat : seats) {
    const Scalar place = place_of(seat.value);
    Scalar divisor = place;
    for (const Seat other : seats) {
      if (other != seat) divisor = divisor * (place_of(other.value) - place);
    }
    weights.push_back(all_places * divisor.inverse());
  }
  return weights;
}

}  // namespace driftway::ristretto

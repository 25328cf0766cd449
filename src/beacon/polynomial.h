// Shamir's sharing. Seat s holds the value at s + 1 of a polynomial of degree below the threshold, and the secret is
// its value at 0. Everywhere 1 <= threshold <= seats.
#pragma once

#include <span>
#include <vector>

#include "base/numbers.h"
#include "beacon/group.h"

namespace driftway::ristretto {

// Each seat's value of a uniformly random polynomial. Takes a time that is independent of the draws.
std::vector<Scalar> random_shares(std::size_t seats, std::size_t threshold, Random& secret_random);

// Weights, by seat, under which the shares of every sharing sum to zero: a word of the dual code, as in SCRAPE. Values
// that are no sharing sum to zero for fewer than `seats - threshold` of all challenges.
std::vector<Scalar> check_weights(std::size_t seats, std::size_t threshold, const Scalar& challenge);

// Lagrange's weights, under which the shares of `threshold` distinct seats sum to the secret.
std::vector<Scalar> secret_weights(std::span<const Seat> seats);

}  // namespace driftway::ristretto

// One multiplication a term: with libsodium's additions, nothing that shares doublings can pay.
#include "beacon/weighted_sum.h"

namespace driftway::ristretto {

Element weighted_sum(std::span<const Scalar> weights, std::span<const Element> elements) {
  Element sum;
  for (std::size_t index = 0; index < weights.size(); ++index) {
    sum += weights[index] == Scalar(1) ? elements[index] : elements[index] * weights[index];
  }
  return sum;
}

}  // namespace driftway::ristretto

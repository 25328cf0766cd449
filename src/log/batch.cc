#include "log/batch.h"

#include "beacon/weighted_sum.h"

namespace driftway {

bool sum_has_small_order(std::span<const CurveTerm> terms) try {
  std::vector<ristretto::Scalar> factors;
  std::vector<ristretto::Element> points;
  for (const auto& [point, factor] : terms) {
    factors.push_back(ristretto::Scalar::decode(factor));
    points.push_back(ristretto::Element::of_ed25519(point));
    if (points.back() == ristretto::Element()) return false;
  }
  return ristretto::weighted_sum(factors, points) == ristretto::Element();
} catch (const Invalid&) {
  return false;
}

// Each equation is weighted by 128 bits of a hash of them all, so that no two errors cancel.
bool all_hold_cofactored(const Scope& scope, std::span<const SignedBytes> batch) try {
  using ristretto::Scalar;
  using Halves = std::array<ristretto::Encoding, 2>;  // R and S.
  std::vector<std::array<std::uint8_t, 64>> challenges;
  std::vector<Halves> signatures;
  for (const SignedBytes& each : batch) {
    signatures.push_back(std::bit_cast<Halves>(each.signature.bytes));
    challenges.push_back(challenge_of(each.key, scope, each.payload, signatures.back()[0]));
  }
  Random random(hash_of("batch", challenges, signatures), "weights");
  static const auto kBasePoint =
      from_hex<PublicKey>("5866666666666666666666666666666666666666666666666666666666666666");
  Scalar of_base;
  std::vector<CurveTerm> terms(2 * batch.size() + 1);  // The base point, the keys, and then each R.
  for (std::size_t index = 0; index < batch.size(); ++index) {
    const Scalar weight = Scalar::reduce(ByteView(random.digest().bytes).first(16));
    of_base = of_base - weight * Scalar::decode(signatures[index][1]);
    terms[1 + index] = {batch[index].key.bytes, (weight * Scalar::reduce(challenges[index])).encode()};
    terms[1 + batch.size() + index] = {signatures[index][0], weight.encode()};
  }
  terms.front() = {kBasePoint.bytes, of_base.encode()};
  return lanes_find_small_order(terms) || sum_has_small_order(terms);
} catch (const Invalid&) {
  return false;
}

}  // namespace driftway

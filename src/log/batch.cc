#include "log/batch.h"

#include "beacon/weighted_sum.h"

namespace driftway {
namespace {

ristretto::Element point_of_large_order(const ristretto::Encoding& point) {
  const auto image = ristretto::Element::of_ed25519(point);
  require(image != ristretto::Element(), "the point has small order");
  return image;
}

}  // namespace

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
  std::vector<Scalar> factors(1);
  std::vector points{ristretto::Element::ed25519_base()};
  for (std::size_t index = 0; index < batch.size(); ++index) {
    const Scalar weight = Scalar::reduce(ByteView(random.digest().bytes).first(16));
    factors.front() = factors.front() - weight * Scalar::decode(signatures[index][1]);
    factors.insert(factors.end(), {weight, weight * Scalar::reduce(challenges[index])});
    points.insert(points.end(),
                  {point_of_large_order(signatures[index][0]), point_of_large_order(batch[index].key.bytes)});
  }
  return ristretto::weighted_sum(factors, points) == ristretto::Element();
} catch (const Invalid&) {
  return false;
}

}  // namespace driftway

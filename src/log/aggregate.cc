#include "log/aggregate.h"

#include "beacon/weighted_sum.h"
#include "roster/committee.h"

namespace driftway {
namespace {

using ristretto::Element;
using ristretto::Encoding;
using ristretto::Scalar;

constexpr std::size_t kTermsAtOnce = 512;  // Each takes 2 KB while it is summed.

std::vector<Scalar> weights_of(const Aggregate& aggregate, const std::vector<PublicKey>& keys, const Bitmap& signers,
                               const Digest& message) {
  const Digest all = hash_of("aggregate", message, committee_hash(keys), signers, aggregate.commitments);
  std::vector<Scalar> weights;
  weights.reserve(aggregate.commitments.size());
  for (std::uint32_t place = 0; place < aggregate.commitments.size(); ++place) {
    weights.push_back(Scalar::reduce(hash_of("aggregate weight", all, place).bytes));
  }
  return weights;
}

}  // namespace

Aggregate Aggregate::of(std::span<const Signature> signatures, const std::vector<PublicKey>& keys,
                        const Bitmap& signers, const Digest& message) {
  Aggregate made;
  for (const Signature& signature : signatures) {
    std::copy_n(signature.bytes.begin(), sizeof(Encoding), made.commitments.emplace_back().begin());
  }
  const std::vector<Scalar> weights = weights_of(made, keys, signers, message);
  Scalar total;
  for (std::size_t place = 0; place < weights.size(); ++place) {
    total = total + weights[place] * Scalar::reduce(ByteView(signatures[place].bytes).last(sizeof(Encoding)));
  }
  made.sum = total.encode();
  return made;
}

void Aggregate::check(const std::vector<PublicKey>& keys, const Bitmap& signers, const Scope& scope,
                      const Digest& message) const {
  require(signers.bound() <= keys.size() && signers.count() == commitments.size(),
          "the certificate does not have one signature for each signer");
  const Bytes payload = encode(message);
  const std::vector<Scalar> weights = weights_of(*this, keys, signers, message);

  Element total;
  std::vector<Scalar> factors{-Scalar::decode(sum)};
  std::vector<Element> points{Element::ed25519_base()};
  for (std::size_t place = 0; const std::uint32_t signer : signers.members()) {
    if (points.size() > kTermsAtOnce) total += weighted_sum(std::exchange(factors, {}), std::exchange(points, {}));
    const Scalar challenge = Scalar::reduce(challenge_of(keys[signer], scope, payload, commitments[place]));
    factors.insert(factors.end(), {weights[place], weights[place] * challenge});
    points.insert(points.end(), {Element::of_ed25519(commitments[place]), Element::of_ed25519(keys[signer].bytes)});
    ++place;
  }
  require(total + weighted_sum(factors, points) == Element(), "the certificate has a wrong signature");
}

}  // namespace driftway

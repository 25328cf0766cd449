#include "beacon/key_proof.h"

#include "beacon/weighted_sum.h"

namespace driftway::ristretto {
namespace {

Scalar challenge_for(const Digest& binding, const Element& on_generator, const Element& on_base) {
  Random random(hash_of("beacon-challenge", binding, on_generator.encode(), on_base.encode()), "scalar");
  return Scalar::draw(random);
}

}  // namespace

KeyProof prove(const KeyStatement& statement, const Scalar& secret, const std::optional<Digest>& salt) {
  const Digest seed = hash_of("beacon-nonce", secret.encode(), statement.binding);
  Random secret_random(salt ? hash_of("beacon-salted-nonce", seed, *salt) : seed, "scalar");
  const Scalar nonce = Scalar::draw(secret_random);
  const Element base = weighted_sum(statement.weights, statement.bases);
  const Scalar challenge = challenge_for(statement.binding, Element::generator_times(nonce), base * nonce);
  return decode<KeyProof>(encode(challenge.encode(), (nonce - challenge * secret).encode()));
}

bool proves(const KeyProof& proof, const KeyStatement& statement) {
  const auto [challenge_bytes, response_bytes] = decode<std::array<Encoding, 2>>(proof);
  const Scalar challenge = Scalar::decode(challenge_bytes);
  const Scalar response = Scalar::decode(response_bytes);
  const Element on_generator =
      weighted_sum(std::array{response, challenge}, std::array{Element::generator(), statement.key});

  // response * (the bases' sum) + challenge * (the images' sum), as one sum.
  std::vector<Scalar> weights;
  std::vector<Element> elements;
  elements.reserve(2 * statement.weights.size());
  for (std::size_t index = 0; index < statement.weights.size(); ++index) {
    weights.push_back(response * statement.weights[index]);
    elements.push_back(statement.bases[index]);
    weights.push_back(challenge * statement.weights[index]);
    elements.push_back(statement.images[index]);
  }
  return challenge == challenge_for(statement.binding, on_generator, weighted_sum(weights, elements));
}

}  // namespace driftway::ristretto

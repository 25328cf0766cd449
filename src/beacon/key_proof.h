// The beacon's one kind of proof: Chaum and Pedersen's, made non-interactive by hashing.
#pragma once

#include <vector>

#include "beacon/group.h"

namespace driftway::ristretto {

// The challenge, then the response.
using KeyProof = std::array<std::uint8_t, 64>;

// "I know the x with key = x G, and x times the weighted sum of the bases is the weighted sum of the images."
// The three lists are equally long. When they are empty this is Schnorr's proof of knowledge.
struct KeyStatement {
  Digest binding;  // A hash that fixes every other field. The challenge covers them only through it.
  Element key;
  std::vector<Scalar> weights;
  std::vector<Element> bases;
  std::vector<Element> images;
};

// The nonce is a hash of the secret and the binding, and of any salt, so a proof that is made again is the same proof.
KeyProof prove(const KeyStatement& statement, const Scalar& secret, const std::optional<Digest>& salt = {});

// Throws Invalid if the proof holds a scalar that is not canonical.
bool proves(const KeyProof& proof, const KeyStatement& statement);

}  // namespace driftway::ristretto

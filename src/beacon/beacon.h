// The random beacon: publicly verifiable secret sharing (DHPVSS) on ristretto255. All functions are pure and
// thread-safe. The verify functions take any input and answer false to a malformed one; the others throw Invalid.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "base/random.h"
#include "beacon/sharing_key.h"

namespace driftway {

using EncodedPoint = Opaque<struct EncodedPointTag, 32>;
using EqualityProof = Opaque<struct EqualityProofTag, 64>;

inline constexpr std::size_t kMaxRecipients = 1024;

// One epoch's sharing. Every proof is bound to all of it. Each recipient has proved possession, and no relay has two
// seats.
struct Sharing {
  NetworkId network;
  Epoch epoch;
  std::vector<SharingKey> recipients;  // By seat.
  std::uint32_t threshold = 1;         // This many openings give the beacon; one fewer give nothing.
};

// A secret shared among the recipients.
struct EncryptedShares {
  EncodedPoint dealer_key;  // Fresh for each dealing.
  std::vector<EncodedPoint> shares;
};

struct Dealing {
  EncryptedShares encrypted;
  EqualityProof proof;
};

struct Opening {
  EncodedPoint share;
  EqualityProof proof;
};

// A dealing's proof names its dealer but is no signature: anyone can deal in any seat's name.
Dealing deal(const Sharing& sharing, Seat dealer, Random& secret_random);
bool verify_dealing(const Sharing& sharing, Seat dealer, const Dealing& dealing);

// The sharing of the sum of valid dealings' secrets. The sum is secret if their dealers are `threshold` distinct seats.
EncryptedShares sum_dealings(std::span<const Dealing> dealings);

// The same arguments always give the same opening. An opening decrypts whatever it is given: open only the one sum that
// a finalized block fixes, and only after verifying its dealings.
Opening open_share(const Sharing& sharing, const EncryptedShares& sum, Seat seat, const SecretKey& key);
bool verify_opening(const Sharing& sharing, const EncryptedShares& sum, Seat seat, const Opening& opening);

// From `threshold` or more valid openings. Any such set gives the same value.
Digest reveal_beacon(const Sharing& sharing, const std::map<Seat, Opening>& openings);

}  // namespace driftway

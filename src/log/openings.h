// From a block's dealings, and the members' openings of them, to the beacon.
#pragma once

#include "log/block.h"

namespace driftway {

struct SeatOpening {
  Seat seat;
  Opening opening;
};

// With its block, all that anyone needs to check a beacon.
struct Openings {
  std::vector<SharingKey> recipients;
  std::vector<SeatOpening> shares;  // Exactly f+1.
};

EncryptedShares summed_dealings(const Body& body);

// Throws Invalid unless the openings are valid and exactly enough.
Digest checked_beacon(const Block& block, const Openings& openings);
// Likewise, but the caller has checked the recipients.
Digest checked_beacon(const NetworkId& network, Epoch epoch, std::span<const Part> dealings, const Openings& openings);

}  // namespace driftway

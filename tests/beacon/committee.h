// A committee whose every secret is known, for the beacon's tests and benchmarks.
#pragma once

#include <map>
#include <vector>

#include "beacon/beacon.h"

namespace driftway {

struct TestCommittee {
  std::vector<SecretKey> keys;
  Sharing sharing{.network = hash_of("test-network"), .epoch = {7}};

  explicit TestCommittee(std::uint32_t seats) : TestCommittee(seats, (seats - 1) / 3 + 1) {}
  TestCommittee(std::uint32_t seats, std::uint32_t threshold) {
    sharing.threshold = threshold;
    for (std::uint32_t seat = 0; seat < seats; ++seat) {
      keys.emplace_back(KeySeed{hash_of("test-key", seat).bytes});
      sharing.recipients.push_back(sharing_key_of(keys.back()));
    }
  }

  Dealing dealing(std::uint32_t dealer) const {
    Random random(hash_of("test-dealer", dealer), "test");
    return deal(sharing, {dealer}, random);
  }

  std::vector<Dealing> dealings(std::uint32_t dealers) const {
    std::vector<Dealing> made(dealers);
    for (std::uint32_t dealer = 0; dealer < dealers; ++dealer) made[dealer] = dealing(dealer);
    return made;
  }

  Opening opening(const EncryptedShares& sum, std::uint32_t seat) const {
    return open_share(sharing, sum, {seat}, keys[seat]);
  }

  // Those of `count` seats in a row.
  std::map<Seat, Opening> openings(const EncryptedShares& sum, std::uint32_t first, std::uint32_t count) const {
    std::map<Seat, Opening> made;
    for (std::uint32_t seat = first; seat < first + count; ++seat) made[{seat}] = opening(sum, seat);
    return made;
  }
};

}  // namespace driftway

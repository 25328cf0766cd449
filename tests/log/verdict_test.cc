#include <gtest/gtest.h>

#include "tests/log/chain.h"

namespace driftway::testing {
namespace verdict_test {
namespace {

// Those of the first relay, if it and `dual_stack - 1` others of 20 have IPv6.
std::string offered_addresses(std::uint32_t dual_stack) {
  Genesis genesis = small_genesis(20, 4);
  for (std::uint32_t relay = 0; relay < dual_stack; ++relay) {
    genesis.founders[relay].entry.description.addresses.ipv6 = parse_addresses(fmt::format("fd00::{}", relay + 1)).ipv6;
  }
  Chain chain(genesis);
  chain.close();
  const auto verdict = decode<Verdict>(chain.close().verdict);
  EXPECT_EQ(verdict.findings.at(0).status, Status::kVerified);
  return to_string(verdict.relays.at(0).addresses);
}

TEST(Verdict, OffersOnlyAddressesThatWitnessesTimed) {
  EXPECT_EQ(offered_addresses(1), "127.0.0.1");
  EXPECT_EQ(offered_addresses(20), "127.0.0.1 fd00::1");
}

}  // namespace
}  // namespace verdict_test
}  // namespace driftway::testing

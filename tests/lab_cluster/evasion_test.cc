#include "lab/cluster/evasion.h"

#include <gtest/gtest.h>

#include "lab/cluster/node_folder.h"
#include "node/node.h"

namespace driftway::lab {
namespace evasion_test {
namespace {

TEST(Evasion, GivesColludersEveryMeansAndTheHonestNone) {
  const Layout layout({.relays = 400,
                       .colluders = 0.15,
                       .settings = {{"count", "40"}},
                       .epochs = 1,
                       .epoch_seconds = 10,
                       .addresses = {"127.0.0.1", "127.0.0.2"},
                       .faults = {.evade = true}});
  const Genesis genesis = found_network(layout)->genesis;
  EXPECT_NO_THROW(check_founders_keys(genesis, "genesis"));
  const Roster& founders = genesis.founders;
  std::set<Evasion> used;
  for (std::uint32_t relay = 0; relay < founders.size(); ++relay) {
    const Evasion evasion = evasion_of(layout, relay);
    const Entry& entry = founders[relay].entry;
    used.insert(evasion);
    EXPECT_EQ(evasion != Evasion::kNone, layout.scenario().cast[relay].colludes);
    EXPECT_EQ(evasion == Evasion::kUnsendableAddress, !layout.node_at(*entry.description.addresses.ipv4));
    EXPECT_EQ(evasion == Evasion::kSecondAddress, entry.description.addresses.ipv6.has_value());
  }
  EXPECT_EQ(used.size(), 6);
}

}  // namespace
}  // namespace evasion_test
}  // namespace driftway::lab

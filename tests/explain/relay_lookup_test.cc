#include "explain/relay_lookup.h"

#include <gtest/gtest.h>

namespace driftway {
namespace relay_lookup_test {
namespace {

TEST(RelayLookup, FindsAFingerprintInEachOfTorsSpellings) {
  const std::string id = "0123456789ABCDEF0123456789ABCDEF01234567";
  const Roster roster{{.entry = {.description = {.id = id}}}};
  const std::array relays{Audited{id}};
  const std::array contacts{Contact::of(roster[0])};
  for (const std::string& name :
       {"$" + id, "$" + id + "~nickname", std::string("0123456789abcdef0123456789abcdef01234567"),
        std::string("0123 4567 89AB CDEF 0123 4567 89AB CDEF 0123 4567")}) {
    EXPECT_EQ(relays_called(roster, name).size(), 1) << name;
    EXPECT_EQ(relays_called(relays, contacts, name).size(), 1) << name;
  }
  EXPECT_TRUE(relays_called(roster, "$" + id.substr(1) + "8").empty());
}

}  // namespace
}  // namespace relay_lookup_test
}  // namespace driftway

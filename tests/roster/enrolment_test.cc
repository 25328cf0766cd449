#include <gmock/gmock.h>

#include "beacon/key_proof.h"
#include "beacon/sharing_secret.h"
#include "lab/wire/odd_key.h"
#include "tests/roster/founders.h"

namespace driftway::testing {
namespace enrolment_test {
namespace {

Enrolment at(std::string_view addresses) {
  Description description = description_of(0);
  description.addresses = parse_addresses(addresses);
  return Enrolment::of(key_of(0), description);
}

TEST(Enrolment, RefusesAddressesThatNameNoOneMachine) {
  for (const char* text : {"255.255.255.255 fd00::7", "0.0.0.0", "0.1.2.3", "169.254.0.1", "224.0.0.1", "239.255.0.1",
                           "240.0.0.1", "::", "::ffff:224.0.0.1", "fe80::1", "febf::1", "192.0.2.1 ff02::1"}) {
    EXPECT_THROW(at(text).check(), Invalid) << text;
  }
  for (const char* text :
       {"1.0.0.1", "127.0.0.1 ::1", "10.0.0.5 fd00::7", "169.255.0.1", "223.255.255.1 2001:db8::1"}) {
    EXPECT_NO_THROW(at(text).check()) << text;
  }
  Description mapped = description_of(0);  // No text gives it, but a peer can send it.
  mapped.addresses = {.ipv6 = from_hex<Ipv6>("00000000000000000000ffffc0000201")};
  EXPECT_THROW(Enrolment::of(key_of(0), mapped).check(), Invalid);
}

TEST(Enrolment, RefusesAKeyWithTorsionThoughItsProofIsRight) {
  for (int multiple = 1; multiple < 8; ++multiple) {
    Enrolment enrolment = at("127.0.0.1");
    Entry& entry = enrolment.entry;
    entry.key = with_torsion(entry.key, multiple);
    const ristretto::KeyStatement statement{
        .binding = hash_of("beacon-possession", kSchemeVersion, entry.key, entry.sharing_key),
        .key = ristretto::Element::decode(entry.sharing_key.bytes)};
    enrolment.possession = {ristretto::prove(statement, sharing_secret_of(key_of(0)))};
    ASSERT_TRUE(verify_possession(entry.key, entry.sharing_key, enrolment.possession));
    EXPECT_THROW(enrolment.check(), Invalid) << multiple;
  }
}

}  // namespace
}  // namespace enrolment_test
}  // namespace driftway::testing

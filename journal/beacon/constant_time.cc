// Marks the secrets as uninitialised, so that valgrind reports each branch and address that depends on them. An encoded
// point is about to be published or hashed into a challenge, so encoding is where a value stops being secret.
// With an argument it also makes one variable-time sum with a secret weight, which must be reported.
#include <valgrind/memcheck.h>

#include "beacon/sharing_secret.h"
#include "beacon/weighted_sum.h"
#include "tests/beacon/committee.h"

extern "C" void __real_decaf_255_point_encode(std::uint8_t* bytes, const decaf_255_point_t point);
extern "C" void __wrap_decaf_255_point_encode(std::uint8_t* bytes, const decaf_255_point_t point) {
  __real_decaf_255_point_encode(bytes, point);
  VALGRIND_MAKE_MEM_DEFINED(bytes, 32);
}

int main(int arguments, char**) {
  using namespace driftway;
  const TestCommittee committee(7);
  const SecretKey& key = committee.keys[0];
  VALGRIND_MAKE_MEM_UNDEFINED(&key, sizeof(KeySeed));  // The seed comes first.
  Digest entropy;
  VALGRIND_MAKE_MEM_UNDEFINED(&entropy, sizeof entropy);
  Random random(entropy, "test");

  prove_possession(key);
  committee.opening(sum_dealings(std::vector{deal(committee.sharing, {0}, random)}), 0);
  if (arguments > 1) ristretto::weighted_sum(std::array{sharing_secret_of(key)}, std::array{ristretto::Element()});
}

// The lists of version 6.
#include <gmock/gmock.h>

#include "log/inclusion.h"
#include "log/tight_set.h"
#include "tests/log/chain.h"

namespace driftway::testing {
namespace tight_lists_test {
namespace {

Bitmap drawn(std::uint32_t bound, std::uint32_t per_thousand, std::uint32_t run = 1) {
  Random random(hash_of("set", bound, per_thousand, run), "set");
  Bitmap set;
  for (std::uint32_t first = 0; first < bound; first += run) {
    if (random.below(1000) >= per_thousand) continue;
    for (std::uint32_t member = first; member < std::min(bound, first + run); ++member) set.add(member);
  }
  return set;
}

TEST(TightSet, HasTheBytesThatTheManualSpells) {
  Bitmap set;
  for (const std::uint32_t member : {1, 2, 3, 200}) set.add(member);
  EXPECT_EQ(to_hex(encode(TightSet{set})), "0206000303e210");
  EXPECT_EQ(to_hex(encode(TightSet{})), "00");
}

TEST(TightSet, HoldsAnySetInABitForEachNumber) {
  for (const std::uint32_t bound : {1U, 64U, 1000U, Bitmap::kCapacity}) {
    for (const std::uint32_t per_thousand : {1, 30, 250, 400, 500, 750, 970, 1000}) {
      for (const std::uint32_t run : {1, 2, 3, 700}) {
        const Bitmap set = drawn(bound, per_thousand, run);
        const Bytes bytes = encode(TightSet{set});
        ASSERT_EQ(decode<TightSet>(bytes).set, set);
        ASSERT_LE(bytes.size(), bound / 8 + 10);
      }
    }
  }
  EXPECT_LT(encode(TightSet{drawn(30'000, 970)}).size(), 900);  // The entropy is 730 bytes, and runs take 1,750.
}

TEST(TightSet, HasOneEncoding) {
  const Bytes sound = encode(TightSet{drawn(300, 100)});
  int taken = 0;
  for (std::size_t bit = 0; bit < 8 * sound.size(); ++bit) {
    Bytes other = sound;
    other[bit / 8] ^= 1U << (bit % 8);
    try {
      ASSERT_EQ(encode(decode<TightSet>(other)), other);
      ++taken;
    } catch (const Invalid&) {
      continue;
    }
  }
  EXPECT_GT(taken, 0);
  EXPECT_THROW(decode<TightSet>(from_hex("0101000105")), Invalid);      // {0}, with a width too large.
  EXPECT_THROW(decode<TightSet>(from_hex("01120003040020")), Invalid);  // Beyond the capacity.
}

TEST(TightList, TakesNoRoomForAPlainTag) {
  const List list{.changes = {{3, 0}, {5, 6, 7}, {8, 2}}, .directory_size = 9, .is_tight = true};
  const std::string hex =
      "00000000000000008200"
      "000000"
      "0900000000"
      "010100010e"
      "00"
      "0103000122"
      "0102000116"
      "06000000000000000700000000000000";
  EXPECT_EQ(to_hex(encode(list)), hex);
  EXPECT_EQ(decode<List>(from_hex(hex)).changes, list.changes);
  EXPECT_THROW(decode<List>(from_hex(hex.substr(0, hex.size() - 32) + std::string(32, '0'))), Invalid);
  EXPECT_THROW(decode<List>(encode(List{.changes = {{3, 0}, {3, 1}}, .is_tight = true})), Invalid);
}

TEST(TightList, CannotStandForMoreNamesThanItsReaderHasRoomFor) {
  List list{.is_tight = true};
  for (std::uint32_t slot = 0; slot < kMostRelays / 32 + kMostRelays / 16; ++slot) list.changes.push_back({12 * slot});
  list.reports = list.listed = list.nonces = first_slots(kMostRelays);
  EXPECT_EQ(decode<List>(encode(list)).changes, list.changes);
  list.changes.clear();
  for (std::uint32_t slot = 0; slot < kMostRelays; ++slot) list.changes.push_back({slot});
  EXPECT_THROW(decode<List>(encode(list)), Invalid);
}

TEST(TightList, IsValidOnlyFromVersion6) {
  const auto check = [](RuleVersion version) {
    const Chain chain(small_genesis(4, 4, version));
    check_part(*chain.context, Section::kLists,
               chain.sign(chain.seat_key(0), Purpose::kList, 0, List{.is_tight = true}));
  };
  EXPECT_NO_THROW(check({6}));
  EXPECT_THROW(check({5}), Invalid);
}

// Whatever the roster does not vouch for must still be named by its hash, or a leader could swap it.
TEST(PlainNames, AreOnlyOfChangesThatAskForNothingBeyondTheRoster) {
  Genesis genesis = small_genesis(20, 7, {6});
  const Addresses both = parse_addresses("10.9.9.9 2001:db8::9");
  genesis.founders[3].entry.description.addresses = both;
  const Entry founder = genesis.founders[3].entry;
  const Chain chain(genesis);
  const auto name = [&](const Addresses& addresses, const PublicKey& key) {
    Entry entry = founder;
    entry.description.addresses = addresses;
    entry.key = key;
    return name_of(*chain.context, Change{Enrolment{entry}});
  };
  const std::uint32_t slot = change_slot(*chain.context, founder.description.id);
  EXPECT_EQ(name_of(*chain.context, Change{Departure{founder.description.id}}), ChangeName{slot});
  EXPECT_EQ(name(both, founder.key), ChangeName{slot});
  EXPECT_EQ(name(both.only(kIpv4), founder.key), (ChangeName{slot, 1}));
  EXPECT_EQ(name(both.only(kIpv6), founder.key), (ChangeName{slot, 2}));
  EXPECT_FALSE(name(parse_addresses("10.9.9.8"), founder.key).is_plain());
  EXPECT_FALSE(name(parse_addresses("10.9.9.9 2001:db8::8"), founder.key).is_plain());
  EXPECT_FALSE(name(both, key_of(25).public_key()).is_plain());
  EXPECT_FALSE(name_of(*chain.context, Change{Enrolment::of(key_of(25), description_of(25))}).is_plain());
  const Chain older(small_genesis(20, 7, {5}));
  EXPECT_FALSE(name_of(*older.context, Change{Departure{founder.description.id}}).is_plain());
}

}  // namespace
}  // namespace tight_lists_test
}  // namespace driftway::testing

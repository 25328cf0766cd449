// Helsinki has two providers that peer badly. Of its 100 relays, the last ones are with the second.
#include <gtest/gtest.h>

#include "tests/audit/network.h"

namespace driftway::test {
namespace {

constexpr std::uint32_t kRelays = 2000;
constexpr std::uint32_t kStockholm = 9;
constexpr std::uint32_t kHelsinki = 10;
constexpr std::uint32_t kLast = kRelays - kCities.size() + kHelsinki;

std::uint32_t city_of(std::uint32_t relay) { return relay % kCities.size(); }

struct Quarrel : Network {
  std::uint32_t second;  // The second provider's relays.

  explicit Quarrel(std::uint32_t relays_of_second) : Network(kRelays), second(relays_of_second) {}

  bool is_second(std::uint32_t relay) const { return relay + second * kCities.size() >= kRelays; }

  // `stockholm_ms(helsinki's relay, stockholm's)` is the time between the two.
  Judgement play(auto stockholm_ms) {
    return run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      if (city_of(to) == kHelsinki) std::swap(from, to);
      if (city_of(from) != kHelsinki) return;
      if (city_of(to) == kStockholm) time = RoundTrip::of(Milliseconds{stockholm_ms(from, to)});
      if (city_of(to) == kHelsinki && is_second(from) != is_second(to)) time = RoundTrip::of(Milliseconds{60});
    });
  }
};

int count(const Judgement& judgement, Reason reason) {
  int found = 0;
  for (std::uint32_t relay = kHelsinki; relay < kRelays; relay += kCities.size()) {
    found += judgement.findings[relay].reason == reason ? 1 : 0;
  }
  return found;
}

// Stockholm's times put Helsinki within 700 km of it, but the vote would not expect them, and so does not ask.
TEST(Alibi, ANeighbourProvesBothSidesOfAContestedTown) {
  const Judgement judgement = Quarrel(40).play([](std::uint32_t, std::uint32_t) { return 7; });
  EXPECT_EQ(count(judgement, Reason::kAlibi), 100);
  EXPECT_EQ(judgement.findings[kLast].status, Status::kVerified);
  EXPECT_EQ(judgement.findings[kLast].margin, 1);
  EXPECT_EQ(judgement.voices[kLast], 0);
}

TEST(Alibi, ASlowNeighbourProvesNothing) {
  EXPECT_EQ(count(Quarrel(40).play([](std::uint32_t, std::uint32_t) { return 14; }), Reason::kContested), 100);
}

TEST(Alibi, ANeighbourProvesAProviderThatIsOutvotedUnlessItUsedToWin) {
  for (const bool used_to_win : {false, true}) {
    Quarrel quarrel(15);
    for (std::uint32_t relay = 0; relay < kRelays; ++relay) {
      if (quarrel.is_second(relay) && city_of(relay) == kHelsinki && !used_to_win) continue;
      quarrel.subjects[relay].standing.streak = quarrel.parameters.epochs_to_standing;
    }
    const Judgement judgement = quarrel.play([](std::uint32_t, std::uint32_t) { return 7; });
    EXPECT_EQ(count(judgement, Reason::kSupported), 85);
    EXPECT_EQ(count(judgement, Reason::kAlibi), used_to_win ? 0 : 15);
  }
}

// The first provider has two points, and only the one is quick with Stockholm.
TEST(Alibi, PassesToAPointInTownThatIsQuickWithOneThatHasIt) {
  Quarrel quarrel(30);
  const auto is_apart = [](std::uint32_t relay) { return relay < 25 * kCities.size(); };
  for (std::uint32_t relay = kHelsinki; is_apart(relay); relay += kCities.size()) {
    ++quarrel.subjects[relay].claim.position.longitude_tenths;
  }
  const Judgement judgement =
      quarrel.play([&](std::uint32_t relay, std::uint32_t) { return is_apart(relay) ? 14 : 7; });
  EXPECT_GE(count(judgement, Reason::kAlibi), 95);  // A few draw mostly the second provider at the shared point.
}

TEST(Alibi, DoesNotCoverAMemberThatIsSlowOnItsGroupsRoutes) {
  const Judgement judgement =
      Quarrel(40).play([](std::uint32_t relay, std::uint32_t) { return relay == kLast ? 14 : 7; });
  EXPECT_EQ(count(judgement, Reason::kAlibi), 99);
  EXPECT_EQ(judgement.findings[kLast].reason, Reason::kContested);
}

TEST(Alibi, CannotComeFromAQuarterOfANeighboursWitnesses) {
  const Judgement judgement =
      Quarrel(40).play([](std::uint32_t, std::uint32_t witness) { return witness < kRelays / 4 ? 7 : 14; });
  EXPECT_EQ(count(judgement, Reason::kContested), 100);
}

}  // namespace
}  // namespace driftway::test

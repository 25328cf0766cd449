// Version 3 is frozen. These digests, which 6fb40cba's libraries also give, pin what tests/vectors does not reach:
// what days of faults, moves and quarrels leave in the standings, and how they are judged afterwards.
#include <gtest/gtest.h>

#include "audit/parameters.h"
#include "base/random.h"
#include "frozen/rule3/rule3.h"
#include "geo/places.h"
#include "geo/sphere.h"

namespace driftway::test {
namespace {

enum class Trouble : std::uint8_t {
  kOffline,
  kMute,
  kSlowLine,
  kSlowCable,
  kAway,
  kRenumbered,
  kSlanders,
  kShuns,
  kBrokenIpv6,
  kNone
};

// Relays that share a claim, a site and their troubles.
struct Provider {
  Claim claim;
  Position home, refuge;
  bool colludes = false;
  Trouble trouble = Trouble::kNone;

  Position site() const { return trouble == Trouble::kAway ? refuge : home; }
};

// Each statement draws at most once, since compilers differ on the order of a call's arguments.
class Chronicle {
 public:
  explicit Chronicle(std::uint32_t seed) : random_(hash_of("chronicle", seed), "all") {
    for (const Place& place : places(Spacing::k120Km)) {
      if (place.population > (distance(place.position, Position{500, 100}).value < 1200 ? 100'000 : 9'000'000))
        towns_.push_back({place.country, place.position});
    }
    random_.shuffle(towns_);
    towns_.resize(3 + random_.below(25));
    for (const std::uint64_t relays = 60 + random_.below(340); subjects_.size() < relays;) {
      add_provider(rule3::Standing::of_founder());
    }
  }

  rule3::Judgement play(Epoch epoch) {
    if (random_.below(8) == 0) add_provider({});
    if (random_.below(2) == 0) change_troubles();
    const rule3::Draw draw = rule3::draw(subjects_, random_.digest());
    Measurements reported;
    for (std::uint32_t relay = 0; relay < subjects_.size(); ++relay) {
      for (const RelayIndex partner : draw.schedule.partners_of({relay}))
        reported.push_back(report(relay, partner.value));
    }
    rule3::Judgement judgement = rule3::judge(model_, subjects_, draw, reported, epoch);
    for (std::size_t relay = 0; relay < subjects_.size(); ++relay) {
      const rule3::Standing& next = judgement.standings[relay];
      subjects_[relay].standing = provider_of(relay).trouble == Trouble::kRenumbered ? next.at_new_address() : next;
    }
    return judgement;
  }

 private:
  const Provider& provider_of(std::size_t relay) const { return providers_[provider_numbers_[relay]]; }
  const Claim& any_town() { return towns_[random_.below(1 + random_.below(towns_.size()))]; }

  void add_provider(const rule3::Standing& standing) {
    Provider provider{.claim = any_town()};
    provider.colludes = random_.below(4) == 0;
    provider.refuge = any_town().position;
    provider.home = provider.colludes && random_.below(2) == 0 ? provider.refuge : provider.claim.position;
    const Families families = random_.below(2) == 0 ? kIpv4 : kIpv4 | kIpv6;
    const std::uint64_t most = random_.below(3) == 0 ? 30 : 5;
    subjects_.resize(subjects_.size() + 1 + random_.below(most), {provider.claim, families, standing});
    provider_numbers_.resize(subjects_.size(), providers_.size());
    providers_.push_back(provider);
  }

  // Of one provider, or of its whole town.
  void change_troubles() {
    const auto trouble = std::min(static_cast<Trouble>(random_.below(16)), Trouble::kNone);
    Provider& struck = providers_[random_.below(providers_.size())];
    struck.trouble = trouble;
    if (random_.below(4) > 0) return;
    for (Provider& provider : providers_) {
      if (provider.claim == struck.claim) provider.trouble = trouble;
    }
  }

  RoundTrip report(std::size_t relay, std::size_t partner) {
    const Provider& from = provider_of(relay);
    const Provider& to = provider_of(partner);
    if (from.trouble == Trouble::kOffline || from.trouble == Trouble::kMute) return {};
    const Kilometres claimed = distance(from.claim.position, to.claim.position);
    const bool is_rival = &from != &to && claimed.value < 500;
    if (to.trouble == Trouble::kOffline || (from.trouble == Trouble::kShuns && is_rival)) return {RoundTrip::kNoAnswer};
    const LatencyModel::Knot route =
        model_.at(from.colludes && to.colludes ? claimed : distance(from.site(), to.site()));
    Microseconds time = route.typical + Microseconds{random_.below(1500)};
    for (const Trouble trouble : {from.trouble, to.trouble}) {
      if (trouble == Trouble::kSlowLine) time += Milliseconds{12};
      if (trouble == Trouble::kSlowCable && from.claim != to.claim) time += Milliseconds{60};
    }
    if (from.trouble == Trouble::kSlanders && is_rival) time += Milliseconds{40};
    const bool lacks_ipv6 = (from.trouble == Trouble::kBrokenIpv6 || to.trouble == Trouble::kBrokenIpv6) &&
                            (subjects_[relay].families & subjects_[partner].families & kIpv6) != 0;
    if (!lacks_ipv6) return RoundTrip::of(time);
    const int marked = RoundTrip::kIpv4Only + (RoundTrip::of(time).units + 1) / 2;  // As that release's nodes did.
    return {marked < RoundTrip::kSlowest ? static_cast<std::uint16_t>(marked) : RoundTrip::kNoAnswer};
  }

  const LatencyModel model_ = AuditParameters::built_in().model;
  Random random_;
  std::vector<Claim> towns_;
  std::vector<Provider> providers_;
  std::vector<rule3::Subject> subjects_;
  std::vector<std::size_t> provider_numbers_;  // By relay.
};

constexpr std::array kReleasedDigests = {
    "6b8d705734bd50a53f960c43102f39639c9100cc77e2ef8f569242ff5b2f557f",
    "7a62b3f53fe6d0ce09f2dd54f635b9b087825d99978100b5fe3a78e4b290c5b0",
    "e2f0771b208b8715feaf7ce78c3f0f8ed233382dee8b96f439d9747f80851acf",
    "f3b68a585116547176fdeca12234791d6184b9678dac69d921de523413929afb",
};

using Version3 = testing::TestWithParam<std::uint32_t>;

TEST_P(Version3, JudgesLongTroublesAsItsReleaseDid) {
  constexpr std::uint32_t kChronicles = 12;
  Digest digest{};
  for (std::uint32_t number = 0; number < kChronicles; ++number) {
    Chronicle chronicle((GetParam() * kChronicles) + number);
    for (Epoch epoch{1}; epoch.value <= 60; ++epoch.value) {
      const rule3::Judgement judgement = chronicle.play(epoch);
      digest = hash_of("frozen", digest, judgement.findings, Bytes(judgement.proven.begin(), judgement.proven.end()),
                       judgement.vouched, judgement.standings);
    }
  }
  EXPECT_EQ(to_hex(digest), kReleasedDigests.at(GetParam()));
}

INSTANTIATE_TEST_SUITE_P(Frozen, Version3, testing::Range<std::uint32_t>(0, kReleasedDigests.size()));

}  // namespace
}  // namespace driftway::test

// What one client can take of a listener's work and memory.
#include <gmock/gmock.h>

#include "api/memory_limit.h"
#include "tests/api/served_log.h"
#include "tests/support/fixtures.h"

namespace driftway::test {
namespace budgets_test {
namespace {

using enum HttpStatus;

Requester stranger(int number) {
  return Ipv4{{10, 0, static_cast<std::uint8_t>(number / 256), static_cast<std::uint8_t>(number % 256)}};
}

class WorkRationTest : public testing::Test {
 protected:
  // No answer to this is kept, so each is work.
  HttpResponse ask(const Requester& client) { return api.answer({.target = "/v1/epochs/7/block", .client = client}); }
  bool serves(const Requester& client) { return ask(client).status != kTooManyRequests; }

  ServedLog log{3};
  Api api{log.sources(), Audience::kPublic};
};

TEST_F(WorkRationTest, NewcomersAreServedBesideAClientThatNeverStopsAsking) {
  log.clock.step = Milliseconds{20};
  int served = 0;
  for (int newcomer = 1; newcomer <= 100; ++newcomer) {
    while (serves(stranger(0))) ++served;
    EXPECT_TRUE(serves(stranger(newcomer)));
    log.clock.time.steady += Milliseconds{500};
  }
  EXPECT_NEAR(served, 400, 25);  // With the newcomers' 100, a fifth of the 50 s.
}

TEST_F(WorkRationTest, ACrowdOfNewcomersGetsNoMoreThanAFifthOfACore) {
  log.clock.step = Milliseconds{20};
  int served = 0;
  for (int newcomer = 0; newcomer < 5000; ++newcomer, log.clock.time.steady += Milliseconds{10}) {
    if (serves(stranger(newcomer))) ++served;
  }
  EXPECT_NEAR(served, 500, 40);
}

TEST_F(WorkRationTest, ADebtIsBoundedAndTheRefusalSaysHowLongItLasts) {
  log.clock.step = std::chrono::hours{1};
  ASSERT_TRUE(serves(stranger(0)));
  EXPECT_EQ(ask(stranger(0)).headers.get("Retry-After"), "298");
  log.clock.time.steady += Seconds{298};
  EXPECT_TRUE(serves(stranger(0)));
}

TEST_F(WorkRationTest, APauseIsNotWork) {
  WorkRation ration(log.clock, thread_cpu_time);
  {
    const WorkRation::Meter meter(ration, {}, WorkRation::Meter::Of::kJob);
    log.clock.time.steady += std::chrono::hours{1};
    std::this_thread::sleep_for(Milliseconds{500});
  }
  EXPECT_NO_THROW(ration.admit_answer({}));
}

TEST_F(WorkRationTest, AClientHasOneJobAtATimeAndALightOneGetsTheNext) {
  const auto ration = std::make_shared<WorkRation>(log.clock, log.clock.cpu_time());
  log.clock.step = Seconds{6};
  {
    const auto place = ration->admit_job(stranger(0));
    EXPECT_THROW(ration->admit_job(stranger(0)), HttpError);
    const WorkRation::Meter meter(*ration, stranger(0), WorkRation::Meter::Of::kJob);
  }
  EXPECT_NO_THROW(ration->admit_answer(stranger(1)));
  EXPECT_THROW(ration->admit_job(stranger(1)), HttpError);
  log.clock.time.steady += Seconds{20};
  EXPECT_THROW(ration->admit_job(stranger(0)), HttpError);
  EXPECT_NO_THROW(ration->admit_job(stranger(1)));
}

TEST_F(WorkRationTest, ManyClientsTogetherHaveOnlyAFewJobs) {
  const auto ration = std::make_shared<WorkRation>(log.clock, log.clock.cpu_time());
  std::array<std::shared_ptr<void>, WorkRation::kMostJobs> places;
  for (int client = 0; std::shared_ptr<void> & place : places) place = ration->admit_job(stranger(++client));
  EXPECT_THROW(ration->admit_job(stranger(0)), HttpError);
  places.front().reset();
  EXPECT_NO_THROW(ration->admit_job(stranger(0)));
}

TEST(Memory, ARosterThatOutgrowsItIsFirstATroubleAndThenRefused) {
  ServedLog log(3);
  ApiSources sources = log.sources();
  sources.memory_bytes = 1'000'000'000;
  for (const auto& [relays, is_trouble] : {std::pair(100'000, false), {130'000, true}}) {
    log.view.roster_size = relays;
    EXPECT_EQ(Api(sources, Audience::kLocal).answer({.target = "/v1/status"}).body->contains("of its 1000 MB"),
              is_trouble);
    EXPECT_NO_THROW(require_memory_for(relays, sources.memory_bytes));
  }
  EXPECT_THAT(failure_of([&] { require_memory_for(kMostRelays, sources.memory_bytes); }),
              testing::HasSubstr("needs 1541 MB"));
}

RenderCache::Render body_of_size(std::size_t bytes) {
  return [bytes] { return response_of(kBinaryType, std::string(bytes, 'x')); };
}

TEST(RenderCacheTest, ForgetsTheLeastRecentlyUsedAndCountsWhatSlowClientsHold) {
  RenderCache cache;
  int renderings = 0;
  const auto get = [&](const std::string& name) {
    return cache.old_for({}, name, [&] {
      ++renderings;
      return body_of_size(RenderCache::kCapacityBytes * 2 / 5)();
    });
  };
  for (const char* name : {"a", "b", "a", "c", "d", "a"}) get(name);
  EXPECT_EQ(renderings, 4);

  std::vector held{get("a"), get("c"), get("d")};
  EXPECT_THROW(get("b"), HttpError);
  held.clear();
  get("b");
  EXPECT_EQ(renderings, 5);
}

TEST(RenderCacheTest, OneClientsSlowDownloadsLeaveRoomForOthers) {
  const Scratch folder;
  for (RenderCache& cache : std::array{RenderCache(), RenderCache(folder / "")}) {
    std::vector<HttpResponse> held;
    const auto hold_all = [&] {
      while (held.size() < 20)
        held.push_back(cache.old_for(stranger(0), std::to_string(held.size()), body_of_size(4 << 20)));
    };
    EXPECT_THROW(hold_all(), HttpError);
    EXPECT_THROW(cache.old_for(stranger(0), "0", nullptr), HttpError);
    EXPECT_NO_THROW(cache.old_for(stranger(0), "small", body_of_size(1000)));
    EXPECT_NO_THROW(cache.old_for(stranger(1), "large", body_of_size(4 << 20)));
  }
}

TEST(RenderCacheTest, OldResponsesHoldNoDescriptors) {
  const Scratch folder;
  RenderCache cache(folder / "");
  const auto descriptors = [] { return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd")); };
  const auto before = descriptors();
  for (const std::size_t bytes : {70'000, 80'000, 3'000'000}) {
    EXPECT_TRUE(*cache.old(std::to_string(bytes), body_of_size(bytes)).body == std::string(bytes, 'x'));
  }
  EXPECT_EQ(descriptors(), before);
}

TEST(RenderCacheTest, ALargeResponseIsServedAndKeptThoughTheDiskTakesNoFile) {
  const Scratch folder;
  RenderCache cache(folder / "absent");
  EXPECT_EQ(cache.current({}, "a", body_of_size(3'000'000)).body->size(), 3'000'000);
  EXPECT_EQ(cache.current({}, "a", nullptr).body->size(), 3'000'000);
}

}  // namespace
}  // namespace budgets_test
}  // namespace driftway::test

#include "http/server/shared_line.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <ranges>

#include "http/message.h"
#include "http/server/response_writer.h"
#include "tests/support/known_bug.h"

namespace driftway::test {
namespace shared_line_test {
namespace {

using namespace std::chrono_literals;
using Duration = SharedLine::Instant::duration;

constexpr std::uint64_t kDefaultRate = 625'000;
constexpr std::size_t kUpdate = 13'400;
constexpr std::size_t kHandover = 25'000;
constexpr std::size_t kBundle = 350'000;
constexpr std::size_t kMebibyte = 1 << 20;
constexpr std::size_t kBlock = 3'300'000;

double seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

// A line and its clients, on a fake clock.
class Mirror {
 public:
  // One connection, which asks for its files in turn.
  struct Visit {
    std::vector<std::size_t> files;
    std::optional<Duration> retry_after;  // Without it, a refusal ends the visit.
    bool loops = false;
    std::optional<std::uint32_t> address;  // By default one of its own.
    Duration round_trip = 100ms;

    Duration began{};
    std::optional<Duration> took;  // Once it has had every file.
    Duration longest_file{};
    std::size_t bytes = 0;
    int refusals = 0;
    int unanswered = 0;

    std::size_t file = 0;
    Duration asked{};
    SharedLine::Place place;
    std::size_t bytes_left = 0;
    bool is_refused = false;
  };

  explicit Mirror(std::uint64_t rate = kDefaultRate) : rate_(rate), line_(rate) {}

  const Visit& add(Visit visit, Duration after = {}) {
    visit.began = now_ + after;
    requests_.emplace(visit.began, visits_.size());
    return visits_.emplace_back(std::move(visit));
  }

  void add_loops(int count, std::size_t bytes, Duration retry_after = 0s, std::optional<std::uint32_t> address = {}) {
    for (int index = 0; index < count; ++index) add({{bytes}, retry_after, true, address, 50ms}, index * 1ms);
  }

  // At random times, asking for `load` times what the line carries. Each takes one of `kinds`.
  void add_crowd(const std::vector<std::vector<std::size_t>>& kinds, double load, Duration lasting) {
    double mean_bytes = 0;
    for (const auto& files : kinds) mean_bytes += std::reduce(files.begin(), files.end(), 0.0);
    mean_bytes /= static_cast<double>(kinds.size());
    std::exponential_distribution gap(load * static_cast<double>(rate_) / mean_bytes);
    for (Duration after{}; after < lasting; after += std::chrono::round<Duration>(gap(random_) * 1s)) {
      add({.files = kinds[random_() % kinds.size()], .round_trip = 40ms + random_() % 260 * 1ms}, after);
    }
  }

  void run(Duration lasting) {
    for (const Duration end = now_ + lasting; now_ < end;) {
      const Duration request_at = requests_.empty() ? end : requests_.begin()->first;
      now_ = std::max(now_, std::min({request_at, line_.next_turn_at().time_since_epoch(), end}));
      if (!requests_.empty() && request_at <= now_) ask(requests_.extract(requests_.begin()).mapped());
      if (const auto turn = line_.take_turn(SharedLine::Instant(now_))) send(*turn);
    }
  }

  const std::deque<Visit>& visits() const { return visits_; }
  double share_sent() const { return share_of(sent_bytes_); }
  double share_useful() const {  // The bytes of visits that were not cut short.
    std::size_t bytes = 0;
    for (const Visit& visit : visits_) bytes += visit.refusals == 0 ? visit.bytes : 0;
    return share_of(bytes);
  }

  HttpRefusal refusal = HttpRefusal::kBusy;

 private:
  static constexpr Duration kStart = 1h;

  double share_of(std::size_t bytes) const {
    return static_cast<double>(bytes) / static_cast<double>(rate_) / seconds(now_ - kStart);
  }

  void ask(int index) {
    Visit& visit = visits_[index];
    const IpAddress source = std::bit_cast<Ipv4>(visit.address.value_or(~index));
    visit.asked = now_;
    visit.bytes_left = visit.files[visit.file];
    auto place = line_.admit(SharedLine::Instant(now_), source, visit.bytes_left);
    visit.is_refused = !place;
    if (visit.is_refused) {
      ++visit.refusals;
      visit.bytes_left = ResponseWriter::refusal(refusal, true, {}).bytes_left();
      place = line_.admit_refusal(source, visit.bytes_left);
    }
    if (!place) {
      ++visit.unanswered;
      return go_on(index);
    }
    visit.place = *place;
    line_.queue(visit.place, index, visit.bytes_left);
  }

  void send(SharedLine::Turn turn) {
    Visit& visit = visits_[turn.sender];
    sent_bytes_ += turn.bytes;
    if (!visit.is_refused) visit.bytes += turn.bytes;
    visit.bytes_left -= turn.bytes;
    visit.bytes_left == 0 ? go_on(turn.sender) : line_.queue(visit.place, turn.sender, visit.bytes_left);
  }

  void go_on(int index) {
    Visit& visit = visits_[index];
    visit.longest_file = std::max(visit.longest_file, now_ - visit.asked);
    if (visit.is_refused) {
      if (visit.retry_after) requests_.emplace(now_ + visit.round_trip + *visit.retry_after, index);
    } else if (visit.loops || ++visit.file < visit.files.size()) {
      requests_.emplace(now_ + visit.round_trip, index);
    } else {
      visit.took = now_ - visit.began;
    }
  }

  std::uint64_t rate_;
  SharedLine line_;
  Duration now_ = kStart;
  std::deque<Visit> visits_;
  std::multimap<Duration, int> requests_;
  std::size_t sent_bytes_ = 0;
  std::mt19937 random_{1};  // NOLINT(*-random-generator-seed): it must replay.
};

// Checks that each visit took at most `longest` for an answer or a refusal, and returns the useful share of the line.
double overload(const std::vector<std::vector<std::size_t>>& kinds, Duration longest, std::uint64_t rate = kDefaultRate,
                HttpRefusal refusal = HttpRefusal::kBusy) {
  Mirror mirror(rate);
  mirror.refusal = refusal;
  mirror.add_crowd(kinds, 10, 60s);
  mirror.run(60s);
  Duration slowest{};
  int unanswered = 0;
  for (const Mirror::Visit& visit : mirror.visits()) {
    slowest = std::max(slowest, visit.longest_file);
    unanswered += visit.unanswered;
  }
  EXPECT_LE(seconds(slowest), seconds(longest));
  EXPECT_EQ(unanswered, 0);
  EXPECT_NEAR(mirror.share_sent(), 1, 0.005);
  std::cout << "useful " << mirror.share_useful() << ", slowest " << seconds(slowest) << " s\n";
  return mirror.share_useful();
}

// Nine refusals for each file leave no more of the line than this.
TEST(SharedLine, AnswersOrRefusesSmallFilesAtOnceAtTenTimesItsCapacity) {
  EXPECT_GT(overload({{3'500}}, 500ms, 125'000), 0.74);
  EXPECT_GT(overload({{3'500}}, 500ms), 0.74);
}

TEST(SharedLine, StaysUsefulAtTenTimesItsCapacity) {
  EXPECT_GT(overload({{kUpdate}}, 500ms), 0.93);
  EXPECT_GT(overload({{20'000}}, 1s), 0.95);
  EXPECT_GT(overload({{kUpdate, kHandover}}, 2s), 0.95);
  EXPECT_GT(overload({{kUpdate}, {kUpdate, kHandover}, {100'000}, {kBundle}, {kBundle, kHandover}}, 20s), 0.95);
}

TEST(SharedLine, LosesUnderATwentiethToTheRefusalsOfRefreshFiles) {
  for (const std::size_t bytes : {3'500, 11'000, 22'000, 115'000}) {
    EXPECT_GT(overload({{bytes}}, 5s, kDefaultRate, HttpRefusal::kBusyInBrief), 0.95);
  }
}

TEST(SharedLine, ClientsKeepThreeQuartersOfItBesideAddressesThatNeverStop) {
  Mirror mirror;
  mirror.add_loops(12, 1'000 * kMebibyte);
  mirror.add_crowd({{kUpdate}}, 1, 60s);
  mirror.run(60s);
  const auto served = std::ranges::count_if(mirror.visits(), [](const auto& visit) { return visit.took.has_value(); });
  EXPECT_GT(served * kUpdate, 0.7 * 60 * kDefaultRate);
}

TEST(SharedLine, RefusesNobodyAtHalfItsCapacity) {
  Mirror mirror;
  mirror.add_crowd({{kUpdate}}, 0.5, 60s);
  mirror.run(61s);
  EXPECT_TRUE(std::ranges::all_of(mirror.visits(), [](const Mirror::Visit& visit) { return visit.took.has_value(); }));
}

TEST(SharedLine, KeepsItsRateAndHalfOfItForAnswersWhenRefusalsAloneWouldFillIt) {
  Mirror mirror;
  mirror.add_crowd({{kUpdate}}, 200, 5s);
  mirror.run(5s);
  EXPECT_LT(mirror.share_sent(), 1.01);
  EXPECT_GT(mirror.share_useful(), 0.49);
}

TEST(SharedLine, ServesEveryUpdateBesideNewAddressesThatKeepAskingForLargerFiles) {
  for (const std::size_t bytes : {std::size_t{100'000}, kBundle, kMebibyte, kBlock, 32 * kMebibyte}) {
    Mirror mirror;
    mirror.add_loops(60, bytes);
    for (int second = 0; second < 120; ++second) {
      const Mirror::Visit& client = mirror.add({{kUpdate, kHandover}}, 100ms);
      mirror.run(1s);
      ASSERT_TRUE(client.took) << "beside files of " << bytes << ", after " << second << " s";
    }
  }
}

TEST(SharedLine, ServesALargeFileBesideTwelveKeptConnections) {
  for (const std::size_t bytes : {kMebibyte, kBlock}) {
    for (const Duration after : {1s, 20s, 60s, 600s}) {
      Mirror mirror;
      mirror.add_loops(12, bytes);
      const Mirror::Visit& client = mirror.add({{kBlock}}, after);
      mirror.run(after + 80s);  // A thirteenth of the line carries it in 69 s.
      EXPECT_TRUE(client.took) << "beside files of " << bytes << ", after " << after;
    }
  }
}

// As `export` asks on an old network.
Mirror::Visit long_export() {
  std::vector<std::size_t> files(30, 200'000);
  files.insert(files.end(), {kBlock, 1'500'000, kBundle});
  return {files, 5s};
}

TEST(SharedLine, AnExportHasMostOfItsShareBesideAddressesThatHaveTakenMore) {
  for (const int loops : {4, 12, 60}) {
    Mirror mirror;
    mirror.add_loops(loops, kBlock);
    mirror.run(loops * 100s);
    const Mirror::Visit& auditor = mirror.add(long_export());
    mirror.run(60s);  // Half of the line carries it in 36 s.
    EXPECT_TRUE(auditor.took) << loops;
    EXPECT_EQ(auditor.refusals, 0);
  }
}

// The limit again: so many stay new for long, and the export has to wait its turn for each file.
TEST(SharedLine, ALongExportTakesMinutesBesideTwoHundredNewAddresses) {
  Mirror mirror;
  mirror.add_loops(200, kBlock);
  mirror.run(300s);
  const Mirror::Visit& auditor = mirror.add(long_export());
  mirror.run(20min);
  EXPECT_TRUE(auditor.took);
  EXPECT_LE(auditor.refusals, auditor.files.size());
}

TEST(SharedLine, AnExportIsNotRefusedBesideAFewAddressesThatHaveJustBegun) {
  constexpr std::size_t kMedium = 256 << 10;
  constexpr std::size_t kLarge = kMebibyte + kMedium;
  const std::vector<Mirror::Visit> exports{{{32 * kMebibyte}},
                                           {std::vector(8, kMedium)},
                                           {{5'000, kLarge, kLarge, kMedium, kMedium}},
                                           {std::vector(15, kLarge), 5s}};  // Only this one may have to wait as told.
  for (const auto& [loops, bytes] : {std::pair(4, 32 * kMebibyte), {5, 32 * kMebibyte}, {12, kLarge}}) {
    for (const Mirror::Visit& visit : exports) {
      Mirror mirror(4'000'000);
      mirror.add_loops(loops, bytes);
      mirror.run(loops * 330ms);  // Each has had a large file's worth.
      const Mirror::Visit& auditor = mirror.add(visit);
      mirror.run(120s);
      EXPECT_TRUE(auditor.took) << visit.files.size() << " files beside " << loops;
    }
  }
}

// A small file makes its source known. That must buy a large one nothing.
TEST(SharedLine, RefusesSomeOfABurstOfLargeFilesAfterSmallOnesAndStillServesAnUpdate) {
  for (const auto& [rate, sources] : {std::pair(100'000U, 20U), {kDefaultRate, 60U}}) {
    const auto admitted = [&](bool after_small_file) {
      Mirror mirror(rate);
      for (std::uint32_t host = 0; after_small_file && host < sources; ++host) {
        mirror.add({.files = {5'000}, .address = host}, host * 100ms);
      }
      mirror.run(7s);
      std::vector<const Mirror::Visit*> burst(sources);
      for (std::uint32_t host = 0; host < sources; ++host) {
        burst[host] = &mirror.add({.files = {32 * kMebibyte}, .address = host});
      }
      const Mirror::Visit& client = mirror.add({{kUpdate}}, 1ms);
      mirror.run(1s);
      EXPECT_TRUE(client.took);
      return std::ranges::count(burst, 0, &Mirror::Visit::refusals);
    };
    EXPECT_LT(admitted(true), sources) << rate;
    EXPECT_EQ(admitted(true), admitted(false)) << rate;
  }
}

TEST(SharedLine, AKeptConnectionCannotStayAmongTheClientsForEver) {
  SharedLine line(kDefaultRate);
  SharedLine::Instant now(1h);
  for (int files = 0;; ++files, now += 1s) {
    const SharedLine::Place place = line.admit(now, Ipv4{}, kUpdate).value();
    if (place.lane != 0) break;
    ASSERT_LT(files, 5);
    line.queue(place, 1, kUpdate);
    ASSERT_TRUE(line.take_turn(now));
  }
}

TEST(SharedLine, AddressesThatAskAgainAtOnceCannotKeepOutOneThatWaitsAsTold) {
  for (const int loops : {40, 200}) {
    Mirror mirror;
    mirror.add_loops(loops, kBlock);
    const Mirror::Visit& auditor = mirror.add({{1'000, kBlock, 1'500'000, kBundle}, 5s}, 1s);
    mirror.run(600s);
    EXPECT_TRUE(auditor.took) << loops;
    EXPECT_LE(auditor.refusals, 3);
    std::cout << "served after " << seconds(auditor.took.value_or(0s)) << " s\n";
  }
}

// In the later lanes, nothing tells a new address from an auditor until it has
// taken more.
TEST(SharedLine, NewAddressesKeepOutTheirLikeOnlyUntilTheyHaveTakenMore) {
  for (const auto& [bytes, longest] : {std::pair(kUpdate, 15s), {kBlock, 900s}}) {
    Mirror mirror;
    mirror.add_loops(60, bytes, bytes == kBlock ? 5s : 0s);
    const Mirror::Visit& client = mirror.add({{bytes}, 5s}, 1s);
    mirror.run(longest);
    if (bytes == kBlock) {
      KNOWN_BUG("many-providers-fill-a-lane", client.refusals == 0);
    } else {
      EXPECT_EQ(client.refusals, 0);
    }
    EXPECT_TRUE(client.took);
    std::cout << "served after " << seconds(client.took.value_or(0s)) << " s\n";
  }
}

TEST(SharedLine, TheNetworksOfOneIpv6SiteGainItNothing) {
  SharedLine line(kDefaultRate);
  const SharedLine::Instant now(1h);
  for (int network = 0; network < 1'000; ++network) {
    const IpAddress source = parse_ip(fmt::format("2001:db8:1:{:x}::", 64 * network));
    if (const auto place = line.admit(now, source, kUpdate)) line.queue(*place, network, kUpdate);
  }
  EXPECT_TRUE(line.admit(now, parse_ip("2001:db8:2::"), kUpdate));
}

// Each of the crowd asks, waits as it is told, and asks again.
bool has_room_beside(const std::function<std::string(int)>& address_of) {
  SharedLine line(kDefaultRate);
  for (const auto time : {3600s, 3605s}) {
    for (int host = 0; host < 4'000; ++host) {
      const auto place = line.admit(SharedLine::Instant(time), parse_ip(address_of(host)), kUpdate);
      if (place) line.queue(*place, host, kUpdate);
    }
  }
  return line.admit(SharedLine::Instant(3605s), parse_ip("192.0.2.1"), kUpdate).has_value();
}

TEST(SharedLine, TheAddressesOfOneProviderLeaveRoomForOthers) {
  EXPECT_TRUE(has_room_beside([](int host) { return fmt::format("2001:db8:{:x}::", host); }));
  EXPECT_TRUE(has_room_beside([](int host) { return fmt::format("10.1.{}.{}", host / 256, host % 256); }));
}

// Of the clients in the last minute of ten. The crowd has 1,000 addresses at each provider, and asks for three times
// the line.
double share_served_beside(std::uint32_t providers) {
  Mirror mirror;
  for (std::uint32_t each = 0; each < 84'000; ++each) {
    const std::uint32_t address = each % providers + (each / providers % 1'000 << 16U);
    mirror.add({.files = {kUpdate}, .address = address}, each * 1'000ms / 140);
  }
  std::vector<const Mirror::Visit*> clients;
  clients.reserve(100);
  for (int each = 0; each < 100; ++each) clients.push_back(&mirror.add({{kUpdate}}, 530s + each * 601ms));
  mirror.run(600s);
  return static_cast<double>(std::ranges::count_if(clients, [](auto* client) { return client->took.has_value(); })) /
         100;
}

TEST(SharedLine, ThousandsOfAddressesAtDozensOfProvidersMoveOutOfTheClientsLane) {
  for (const std::uint32_t providers : {4, 32}) EXPECT_GE(share_served_beside(providers), 0.99) << providers;
}

TEST(SharedLine, TheAddressesOfManyProvidersLeaveRoomForOthers) {
  EXPECT_TRUE(has_room_beside([](int host) { return fmt::format("10.{}.0.{}", host % 256, host / 256); }));
}

TEST(SharedLine, ACrowdAtThousandsOfProvidersTakesNoRoomFromClients) {
  for (const std::uint32_t providers : {48, 16'384}) EXPECT_GE(share_served_beside(providers), 0.99) << providers;
}

TEST(SharedLine, TheConnectionsOfOneAddressGainItNothing) {
  Mirror mirror;
  mirror.add_loops(32, 32 * kMebibyte, 0s, 1);
  const Mirror::Visit& other = mirror.add({{32 * kMebibyte}}, 1s);
  mirror.run(61s);
  EXPECT_GT(other.bytes, 28 * kDefaultRate);  // Half of what the refusals leave.
}

TEST(SharedLine, WhatIsAdmittedKeepsToTheSlowestRateThatClientsWaitFor) {
  for (const std::uint64_t rate : {std::uint64_t{125'000}, kDefaultRate, 20 * kDefaultRate}) {
    Mirror mirror(rate);
    for (int host = 0; host < 500; ++host) mirror.add({{1'000 * kMebibyte}, 5s}, host * 1ms);
    mirror.run(10s);
    mirror.add_crowd({{kUpdate}, {200'000}, {kMebibyte}, {kBlock}, {10 * kMebibyte}}, 200, 100s);
    mirror.run(100s);
    for (const Mirror::Visit& visit : mirror.visits() | std::views::take(500)) {
      ASSERT_TRUE(visit.refusals > 1 || visit.bytes > 100U * kSlowestBytesASecond) << visit.bytes << " at " << rate;
    }
  }
}

TEST(SharedLine, OneThatLeavesGetsNoTurnAndFreesItsRoom) {
  SharedLine line(4'000);
  const SharedLine::Instant now(1h);
  const SharedLine::Place place = line.admit(now, Ipv4{{1}}, kBundle).value();
  for (const int sender : {1, 2}) line.queue(place, sender, kBundle);
  line.leave(place, 1);
  EXPECT_FALSE(line.admit(now, Ipv4{{2}}, kBundle));
  EXPECT_EQ(line.take_turn(now).value().sender, 2);
  line.queue(place, 2, kBundle);
  line.leave(place, 2);
  EXPECT_TRUE(line.admit(now, Ipv4{{2}}, kBundle));
  EXPECT_FALSE(line.take_turn(now + 1h));
}

TEST(RecentUse, ForgivesASourceInTimeAndRemembersFewOfMany) {
  RecentUse use(kDefaultRate);
  RecentUse::Instant now(1h);
  use.add(now, Ipv4{}, 900'000);
  EXPECT_NEAR(use.bytes_of(now + 1h, Ipv4{}), 900'000 - 550'000, 1'000);
  EXPECT_EQ(use.bytes_of(now + 2h, Ipv4{}), 0U);
  for (int piece = 0; piece < 10'000; ++piece) use.add(now, Ipv4{}, 15'000);
  EXPECT_NEAR(use.bytes_of(now, Ipv4{}), RecentUse::kMostBytes, 1);
  for (std::uint32_t source = 0; source < 50'000; ++source) {
    use.add(now += 13'000 * 1'000'000us / kDefaultRate, std::bit_cast<Ipv4>(source), 13'000);
    ASSERT_LT(use.remembered(), 3 * RecentUse::kShares);
  }
}

}  // namespace
}  // namespace shared_line_test
}  // namespace driftway::test

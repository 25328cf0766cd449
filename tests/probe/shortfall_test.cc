#include <gmock/gmock.h>

#include "tests/probe/exchange.h"

namespace driftway {
namespace shortfall_test {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

std::string warning_after(Exchange& exchange) {
  exchange.run();
  return exchange.near.prober.asker().shortfall().warning();
}

TEST(Shortfall, NamesASettingWithWhichEveryPartnerIsAsked) {
  Exchange limited(10, 40, kStart, {.machine_questions_per_second = 50});
  const std::string warning = warning_after(limited);
  EXPECT_THAT(warning, HasSubstr(fmt::format("left {} of its relays' 400 partners", limited.count(kNotAsked))));
  const std::string setting = "`probes_per_second = ";
  ASSERT_THAT(warning, HasSubstr(setting));
  const auto advised = static_cast<std::uint32_t>(std::stoul(warning.substr(warning.find(setting) + setting.size())));
  EXPECT_LT(advised, 200);

  Exchange mended(10, 40, kStart, {.machine_questions_per_second = advised});
  EXPECT_EQ(warning_after(mended), "");
  EXPECT_EQ(mended.count(kTrue), 400);
}

TEST(Shortfall, DoesNotBlameTheSettingForARelaysOwnLimitOrForAPause) {
  Exchange hurried(1, 160, kStart + Seconds{57});
  EXPECT_THAT(warning_after(hurried), AllOf(HasSubstr("longer epochs"), Not(HasSubstr("probes_per_second"))));

  Exchange paused(1, 40);
  paused.now += Exchange::kWindow;
  EXPECT_THAT(warning_after(paused), HasSubstr("short of CPU, or pauses"));
}

TEST(Shortfall, TellsOfManyLostAnswersButNotOfAFewSilentPartners) {
  for (const std::uint32_t silent : {2, 10}) {
    Exchange exchange(1, 20);
    exchange.round_trip = [&](const Probe& probe) {
      return probe.answerer.value < 1000 + silent ? std::nullopt : std::optional(Milliseconds{30});
    };
    EXPECT_EQ(warning_after(exchange).contains("UDP is blocked"), silent == 10);
  }
}

}  // namespace
}  // namespace shortfall_test
}  // namespace driftway

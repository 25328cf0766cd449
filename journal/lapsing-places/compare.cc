// Plays the worlds of tests/roster/months.h with and without lapses. Change the constants of src/roster/lapse.cc for
// the other columns. Build it with that file and the roster's library.
#include "tests/roster/months.h"

using namespace driftway::testing;
using namespace stories;

int main(int count, char**) {
  const auto decline_for_good = [](double daily) -> Story {
    return [=](Months& months) {
      months.abandoned_daily = daily;
      months.size = static_cast<int>(1000 * std::exp(-daily * months.hour / kDay));
    };
  };
  const auto with_new_ids = [](Story story) -> Story {
    return [=](Months& months) {
      and_colluders_change_ids(months);
      story(months);
    };
  };
  const std::vector<std::tuple<std::string, int, Story>> worlds = {
      {"Calm", 180, [](Months&) {}},
      {"0.1% a day are abandoned, for three years", 1095, decline_for_good(0.001)},
      {"0.25% a day, for two years", 730, decline_for_good(0.0025)},
      {"0.35% a day, for two years", 730, decline_for_good(0.0035)},
      {"0.5% a day, for a year", 365, decline_for_good(0.005)},
      {"70% of the honest are cut off for 170 days", 180, outage(0.7, 170)},
      {"30%", 180, outage(0.3, 170)},
      {"22%", 180, outage(0.22, 170)},
      {"30%, and colluders change ids", 180, with_new_ids(outage(0.3, 170))},
      {"A further 0.6% are cut off each day", 160, creeping_censorship},
      {"The same, and colluders change ids", 160, and_colluders_change_ids},
      {"A further 0.25% each day, for a year", 365, [](Months& months) {
         months.leaving_daily = 0;
         months.cut_off = 1 - std::exp(-0.0025 * months.hour / kDay);
       }}};
  for (const auto& [name, days, story] : worlds) {
    Months months(1000, 1);
    months.places_lapse = count == 1;
    const Record worst = play(months, days, story, {by_places}).front();
    fmt::print("{} | {:.1f}, {:.0f}, {}\n", name, worst.colluding, worst.not_voting, worst.days_incomplete);
  }
}

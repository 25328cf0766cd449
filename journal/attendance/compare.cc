// The table in attendance.md. From the root, after a build:
//   c++ -std=c++23 -O2 -I. -Isrc journal/attendance/compare.cc src/roster/{attendance,committee,listing}.cc \
//       build/src/{roster,base}/*.a -lfmt -lsodium -o compare && ./compare
#include "tests/roster/months.h"

using namespace driftway;
using namespace driftway::testing;

template <typename Counts>
Design those_that(Counts counts) {
  return [counts](const Months& months) {
    Bitmap chosen;
    for (std::uint32_t relay = 0; relay < months.roster.size(); ++relay) {
      if (was_steady(months.roster[relay]) && counts(months, months.roster[relay], months.attendance[relay]))
        chosen.add(relay);
    }
    return Counted{chosen, chosen};
  };
}

Design reported_within(int days) {
  return those_that([days](const Months& months, const Relay& relay, Attendance attendance) {
    return attendance.is_qualified && relay.last_report.value_or(Epoch{}) + days * kDay >= months.epoch();
  });
}

// Places that wear off by so much a day, down to those who take part.
Design places_that_decay(double daily) {
  return [daily, places = 0.0](const Months& months) mutable {
    places = std::max<double>(places * (1 - daily), places_after_close(0, months.roll()));
    const auto whole = places_after_close(static_cast<std::uint32_t>(places), months.roll());
    places = std::min(places, whole + 1.0);
    const Bitmap chosen = regulars(months.roll(), whole, months.beacon);
    return Counted{chosen, expected_to_report(months.roll(), chosen)};
  };
}

int main(int count, char** words) {  // With a word, only the worlds that have it in their names.
  using namespace stories;
  const std::vector<std::pair<const char*, Design>> designs{
      {"Listed", those_that([](auto&, auto&, Attendance) { return true; })},
      {"Ever qualified", those_that([](auto&, auto&, Attendance attendance) { return attendance.is_qualified; })},
      {"Last 30 days", reported_within(30)},
      {"Has credit", those_that([](auto&, auto&, Attendance attendance) { return attendance.credit > 0; })},
      {"Places that decay", places_that_decay(0.003)},
      {"Places, regulars alone",
       [](const Months& months) { return Counted{by_places(months).regulars, by_places(months).regulars}; }},
      {"Places", by_places}};
  const std::vector<std::pair<const char*, Story>> worlds{
      {"Calm", [](Months&) {}},
      {"A crowd enrols and never reports", crowd_that_runs_for(0)},
      {"It runs for two days", crowd_that_runs_for(2 * kDay)},
      {"It runs for ten", crowd_that_runs_for(10 * kDay)},
      {"It runs for twenty", crowd_that_runs_for(20 * kDay)},
      {"Mayflies", mayflies},
      {"1% a day are abandoned and replaced", abandoned_and_replaced},
      {"60% leave the directory", decline(0.4, &Months::leaving_daily)},
      {"30% are abandoned", decline(0.7, &Months::abandoned_daily)},
      {"60% are abandoned", decline(0.4, &Months::abandoned_daily)},
      {"70% cut off for 2 days", outage(0.7, 2)},
      {"For 60 days", outage(0.7, 60)},
      {"For 170 days", outage(0.7, 170)},
      {"For 20 days, with a bad directory", bad_directory_and_outage},
      {"Creeping censorship", creeping_censorship},
      {"And colluders change ids", and_colluders_change_ids},
      {"Growth, then an outage", growth_and_outage},
      {"Growth, then one of ten days", growth_and_long_outage},
      {"Growth during one of ten days", growth_in_an_outage}};
  std::vector<Design> all;
  fmt::print("| World |");
  for (const auto& [name, design] : designs) fmt::print(" {} |", name), all.push_back(design);
  for (const auto& [name, story] : worlds) {
    if (count > 1 && !std::string_view(name).contains(words[1])) continue;
    std::vector<Record> worst(all.size());
    for (std::uint64_t seed = 1; seed <= 3; ++seed) {
      const std::vector<Record> records = play(Months(1000, seed), 180, Story(story), std::vector(all));
      for (std::size_t each = 0; each < all.size(); ++each) {
        worst[each] = {std::max(worst[each].colluding, records[each].colluding),
                       std::max(worst[each].not_voting, records[each].not_voting),
                       std::max(worst[each].days_incomplete, records[each].days_incomplete),
                       std::max(worst[each].heard_collude, records[each].heard_collude)};
      }
    }
    fmt::print("\n| {} |", name);
    for (const Record& each : worst)
      fmt::print(" {:.0f}, {:.0f}, {}, {:.0f} |", each.colluding, each.not_voting, each.days_incomplete,
                 each.heard_collude);
    std::fflush(stdout);
  }
  fmt::print("\n");
}

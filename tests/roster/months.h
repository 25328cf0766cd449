// Months of relays that come and go, hour by hour, as the log's state would record them. Blocks and votes are left out,
// and so the log never stalls: that favours the colluders, whom a stall would keep from the next draw.
#pragma once

#include <fmt/format.h>

#include <cmath>
#include <functional>

#include "base/random.h"
#include "roster/attendance.h"
#include "roster/committee.h"
#include "roster/lapse.h"
#include "roster/listing.h"

namespace driftway::testing {

inline constexpr int kDay = 24;
inline constexpr int kForever = INT32_MAX;

// What the log cannot see of a relay.
struct Life {
  bool colludes = false;
  int stops_at = kForever;  // In hours.
  bool is_listed = true;
  bool is_down = false;  // For some hours.
  double exposure = 0;   // From 0 to 1. The lowest are cut off first.
};

class Months {
 public:
  Months(int founders, std::uint64_t seed) : size(founders), random_(hash_of("months", seed), "world") {
    for (int each = 0; each < founders; ++each) {
      join(each < colluding * founders);
      roster.back().closes = kClosesKept;
      attendance.back() = Attendance::of_founder();
    }
    places = founders;
  }

  bool chance(double odds) { return fraction() < odds; }
  double fraction() { return static_cast<double>(random_.below(1 << 30)) / (1 << 30); }
  bool runs(const Life& life) const { return life.is_listed && hour < life.stops_at; }
  bool is_cut_off(const Life& life) const { return !life.colludes && life.exposure < cut_off; }
  bool is_heard(const Life& life) const { return runs(life) && !life.is_down && !is_cut_off(life); }
  Attendees roll() const { return {roster, attendance}; }

  // One that is cut off enrols when that ends.
  void join(bool colludes, int stops_at = kForever) {
    const Life life{.colludes = colludes, .stops_at = stops_at, .exposure = fraction()};
    is_cut_off(life) ? waiting_.push_back(life) : enrol(life);
  }

  void pass_an_hour() {
    churn();
    const ListingRules rules = ListingRules::current();
    Bitmap reported;
    for (std::uint32_t relay = 0; relay < roster.size(); ++relay) {
      const Life& life = lives[relay];
      const bool is_dropped = !life.colludes && life.exposure < dropped_by_mistake;
      rules.note_close(roster[relay], life.is_listed && !is_dropped,
                       is_heard(life) ? std::optional(SavedReport{epoch()}) : std::nullopt);
      if (is_heard(life)) reported.add(relay);
    }
    attendance = attendance_after_close(std::move(attendance), reported, places, beacon);
    for (std::size_t relay = roster.size(); relay-- > 0;) {
      if (rules.is_due_for_eviction(roster[relay])) evict(relay);
    }
    places = places_after_close(places, roll());
    if (places_lapse) places = places_after_lapses(places, roll(), epoch(), beacon);
    beacon = random_.digest();
    ++hour;
  }

  Epoch epoch() const { return {static_cast<std::uint32_t>(hour)}; }

  // What a story sets.
  int size;                 // Of the relays that run for good, whose losses are made up.
  double colluding = 0.15;  // Of those.
  double leaving_daily = 0.002;
  double abandoned_daily = 0;  // Their nodes stop, and the directory goes on listing them.
  double cut_off = 0;          // Of the honest.
  double dropped_by_mistake = 0;
  bool places_lapse = true;  // As from version 6 on.

  int hour = 0;
  Digest beacon;
  Roster roster;  // In no order.
  std::vector<Life> lives;
  std::vector<Attendance> attendance;
  std::uint32_t places = 0;

 private:
  void enrol(const Life& life) {
    roster.push_back({.entry = {.description = {.id = fmt::format("{}", ids_++)}}, .closes = 0});
    lives.push_back(life);
    attendance.emplace_back();
  }

  void evict(std::size_t relay) {
    roster.erase(roster.begin() + std::ssize(std::span(roster).first(relay)));
    lives.erase(lives.begin() + std::ssize(std::span(lives).first(relay)));
    attendance.erase(attendance.begin() + std::ssize(std::span(attendance).first(relay)));
  }

  // An honest relay is down for five hours in about a hundred.
  void churn() {
    std::array<int, 2> running{};
    for (std::vector<Life>* some : {&lives, &waiting_}) {
      for (Life& life : *some) {
        if (life.colludes || !life.is_listed) {
          running[1] += runs(life) ? 1 : 0;
          continue;
        }
        const double lot = fraction();
        if (lot < leaving_daily / kDay) life.is_listed = false;
        if (lot > 1 - abandoned_daily / kDay) life.stops_at = std::min(life.stops_at, hour);
        life.is_down ^= runs(life) && chance(life.is_down ? 0.2 : 0.01);
        running[0] += runs(life) && life.stops_at == kForever ? 1 : 0;
      }
    }
    const auto colluders = static_cast<int>(colluding * size);
    for (; running[0] < size - colluders; ++running[0]) join(false);
    for (; running[1] < colluders; ++running[1]) join(true);
    for (Life& life : lives) {
      if (running[1] <= colluders || !life.colludes || !life.is_listed) continue;
      life.is_listed = false;
      --running[1];
    }
    std::erase_if(waiting_, [this](const Life& life) { return !is_cut_off(life) && (enrol(life), true); });
  }

  Random random_;
  std::vector<Life> waiting_;
  int ids_ = 0;
};

using Story = std::function<void(Months&)>;  // Before each hour.

// Whom a design draws its committee from, and whom it expects to report.
struct Counted {
  Bitmap regulars;
  Bitmap expected;
};
using Design = std::function<Counted(const Months&)>;

inline Counted by_places(const Months& months) {
  const Bitmap chosen = regulars(months.roll(), months.places, months.beacon);
  return {chosen, expected_to_report(months.roll(), chosen)};
}

// The worst of each day's draw, in percent, and how the epoch after it went.
struct Record {
  double colluding = 0;      // Of the pool.
  double not_voting = 0;     // Of the pool: the dead, the cut off and the colluders.
  int days_incomplete = 0;   // On which that epoch was.
  double heard_collude = 0;  // Of those whose reports made a complete epoch.

  void note(const Months& months, const Counted& counted) {
    const auto percent = [](std::size_t some, std::size_t all) {
      return 100 * static_cast<double>(some) / static_cast<double>(all);
    };
    const std::vector<const Relay*> pool = pool_among(counted.regulars, months.roster, months.beacon);
    std::size_t colluders = 0;
    std::size_t voting = 0;
    for (const Relay* relay : pool) {
      const Life& life = months.lives[relay - months.roster.data()];
      colluders += life.colludes ? 1 : 0;
      voting += !life.colludes && months.is_heard(life) ? 1 : 0;
    }
    colluding = std::max(colluding, percent(colluders, pool.size()));
    not_voting = std::max(not_voting, 100 - percent(voting, pool.size()));

    const auto is_heard = [&](std::uint32_t relay) { return months.is_heard(months.lives[relay]); };
    if (2 * std::ranges::count_if(counted.expected.members(), is_heard) <= std::ssize(counted.expected.members())) {
      ++days_incomplete;
      return;
    }
    std::array<std::size_t, 2> heard{};
    for (const Life& life : months.lives) heard[life.colludes ? 1 : 0] += months.is_heard(life) ? 1 : 0;
    heard_collude = std::max(heard_collude, percent(heard[1], heard[0] + heard[1]));
  }
};

inline std::vector<Record> play(Months months, int days, const Story& story, const std::vector<Design>& designs) {
  std::vector<Record> records(designs.size());
  while (months.hour < days * kDay) {
    story(months);
    months.pass_an_hour();
    for (std::size_t each = 0; each < designs.size() && months.hour % kDay == 0; ++each) {
      records[each].note(months, designs[each](months));
    }
  }
  return records;
}

namespace stories {

inline constexpr int kStart = 10 * kDay + 5;

inline Story crowd_that_runs_for(int hours) {
  return [hours](Months& months) {
    for (int each = 0; months.hour == kStart && each < 7 * months.size / 5; ++each) months.join(false, kStart + hours);
  };
}

inline void mayflies(Months& months) {
  for (int each = 0; each < months.size / 10; ++each) {
    if (months.chance(0.02)) months.join(false, months.hour + static_cast<int>(5 * kDay * months.fraction()));
  }
}

inline void abandoned_and_replaced(Months& months) { months.abandoned_daily = 0.01; }

// To that share in 180 days, by relays that leave the directory or by nodes that stop.
inline Story decline(double share, double Months::* how) {
  return [=, first = 0](Months& months) mutable {
    if (months.hour == 0) first = months.size;
    months.*how = -std::log(share) / 180;
    months.size = static_cast<int>(first * std::pow(share, months.hour / (180.0 * kDay)));
  };
}

inline Story outage(double share, int days) {
  return
      [=](Months& months) { months.cut_off = months.hour >= kStart && months.hour < kStart + days * kDay ? share : 0; };
}

// With nobody leaving the directory, as no design can count on relays that have.
inline void creeping_censorship(Months& months) {
  months.leaving_daily = 0;
  months.cut_off = std::min(0.9, 0.006 * months.hour / kDay);
}

// They leave the directory for two days in ten, and come back under new ids.
inline void and_colluders_change_ids(Months& months) {
  creeping_censorship(months);
  months.colluding = months.hour / kDay % 10 < 8 ? 0.15 : 0;
  const auto honest = static_cast<double>(std::ranges::count(months.lives, false, &Life::colludes));
  months.size = static_cast<int>(honest / (1 - months.colluding));
}

// The network triples, and a day later the honest newcomers are cut off for half a day.
inline void growth_and_outage(Months& months) {
  if (months.hour == kStart) {
    for (Life& life : months.lives) life.exposure = 1;
    months.size *= 3;
  }
  months.cut_off = months.hour > kStart + 36 && months.hour < kStart + 48 ? 1 : 0;
}

// The same, but they stay cut off for ten days.
inline void growth_and_long_outage(Months& months) {
  growth_and_outage(months);
  months.cut_off = months.hour > kStart + 36 && months.hour < kStart + 36 + 10 * kDay ? 1 : 0;
}

// The same, from before they enrol.
inline void growth_in_an_outage(Months& months) {
  growth_and_outage(months);
  months.cut_off = months.hour >= kStart && months.hour < kStart + 10 * kDay ? 1 : 0;
}

inline void bad_directory_and_outage(Months& months) {
  months.dropped_by_mistake = months.hour >= kStart && months.hour < kStart + 22 ? 0.7 : 0;
  outage(0.7, 20)(months);
}

}  // namespace stories
}  // namespace driftway::testing

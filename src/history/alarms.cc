#include "history/alarms.h"

#include <bit>
#include <map>
#include <set>
#include <utility>

#include "geo/places.h"
#include "history/odd_times.h"
#include "history/turnover.h"

namespace driftway::history {
namespace {

// Single relays show every sign all the time, and large places have more of them. journal/history.md has the trials.
struct Bar {
  std::int64_t relays = 0;
  std::int64_t per_thousand = 0;  // Of the place's relays, on top of those.

  bool is_met(std::int64_t showing, std::int64_t of) const { return showing >= relays + of * per_thousand / 1000; }
};
constexpr Bar kOddTimesBar{8, 25};
constexpr Bar kJoinsBar{20, 50};
constexpr std::int64_t kJoinsPerThousandOfRoster = 12;  // On top, since a large network has large honest operators.
constexpr Bar kTakeoverBar{20, 500};
constexpr Bar kNetworkDoubtBar{20, 50};  // More than the honest relays that the rule may fail in all.
constexpr Bar kDarkBar{3, 500};
constexpr std::size_t kDarkEpochs = 2;  // A provider's outage often lasts one.

// A town and its surroundings within one country, or with no town the whole country.
using Area = std::pair<Country, std::optional<std::uint32_t>>;

std::array<Area, 2> areas_of(const Claim& claim) {
  static const PlaceIndex towns(Spacing::k120Km);
  return {Area{claim.country, std::nullopt}, Area{claim.country, towns.nearest(point_at(claim.position))}};
}

std::map<Area, std::int64_t> count_by_area(const Roll& roll, const std::vector<bool>& counted) {
  std::map<Claim, std::int64_t> by_claim;
  for (std::size_t row = 0; row < roll.size(); ++row) {
    if (counted[row]) ++by_claim[roll[row].mark.claim];
  }
  std::map<Area, std::int64_t> counts;
  for (const auto& [claim, relays] : by_claim) {
    for (const Area& area : areas_of(claim)) counts[area] += relays;
  }
  return counts;
}

// By relay of `roll`: it is new, or its last claim was in another town.
std::vector<bool> have_arrived(const Roll& roll, const Roll& last) {
  std::vector<bool> arrived;
  for (const std::optional<RelayIndex> place : places_in(last, roll)) {
    const Claim& claim = roll[arrived.size()].mark.claim;
    const Claim* before = place ? &last[place->value].mark.claim : nullptr;
    arrived.push_back(before == nullptr || (*before != claim && areas_of(*before) != areas_of(claim)));
  }
  return arrived;
}

bool is_absent(Reason reason) { return reason == Reason::kOffline || reason == Reason::kUnlisted; }

std::vector<bool> verified_in(const Roll& roll) {
  std::vector<bool> verified;
  for (const Marked& each : roll) verified.push_back(each.mark.is_verified());
  return verified;
}

// By relay: it answers and is listed, and yet is not verified.
std::vector<bool> doubted_in(const Roll& roll) {
  std::vector<bool> doubted;
  for (const auto& [id, mark] : roll) doubted.push_back(!mark.is_verified() && !is_absent(mark.reason));
  return doubted;
}

// By relay of `earlier`: it was verified there, and is offline, unlisted or gone in each of `rolls`.
std::vector<bool> have_gone_dark(const Roll& earlier, std::span<const Roll* const> rolls) {
  std::vector<bool> dark = verified_in(earlier);
  for (const Roll* later : rolls) {
    for (std::size_t row = 0; const std::optional<RelayIndex> place : places_in(*later, earlier)) {
      if (place && !is_absent((*later)[place->value].mark.reason)) dark[row] = false;
      ++row;
    }
  }
  return dark;
}

class Raised {
 public:
  // Wherever enough more relays show the sign plainly than the `excused`. If most of a place do, a faint one is listed
  // too.
  void where_many(Sign sign, Bar bar, const Roll& roll, const Showing& showing,
                  std::map<Area, std::int64_t> excused = {}) {
    const std::map<Area, std::int64_t> sizes = count_by_area(roll, std::vector(roll.size(), true));
    std::map<Area, std::int64_t> counts = count_by_area(roll, showing.plainly);
    const auto has_many = [&](const Area& area) { return bar.is_met(counts[area] - excused[area], sizes.at(area)); };
    list(sign, roll, showing.plainly, has_many);
    list(sign, roll, showing.faintly,
         [&](const Area& area) { return has_many(area) && 2 * counts[area] > sizes.at(area); });
  }

  // In each whole country where enough of the relays that are `among` show it, unless enough have `shown` it before.
  void where_most(Sign sign, Bar bar, const Roll& roll, const std::vector<bool>& showing,
                  const std::vector<bool>& among, std::map<Area, std::int64_t> shown = {}) {
    const std::map<Area, std::int64_t> sizes = count_by_area(roll, among);
    const std::map<Area, std::int64_t> counts = count_by_area(roll, showing);
    list(sign, roll, showing, [&](const Area& area) {
      return !area.second && bar.is_met(counts.at(area), sizes.at(area)) && !bar.is_met(shown[area], sizes.at(area));
    });
  }

  void keep(Sign sign, const std::vector<Alarm>& earlier) {
    for (const Alarm& alarm : earlier) {
      for (const auto& [id, claimed, signs] : alarm.relays) {
        if (signs.has(sign)) add(sign, id, {alarm.country, claimed});
      }
    }
  }

  std::vector<Alarm> alarms() const {
    std::vector<Alarm> all;
    for (const auto& [name, relay] : listed_) {
      if (all.empty() || all.back().country != name.first) all.push_back({name.first});
      all.back().relays.push_back(relay);
    }
    return all;
  }

  void list(Sign sign, const Roll& roll, const std::vector<bool>& showing, const auto& is_alarming) {
    for (std::size_t row = 0; row < roll.size(); ++row) {
      const auto& [id, mark] = roll[row];
      if (!showing[row] || std::ranges::none_of(areas_of(mark.claim), is_alarming)) continue;
      add(sign, id, mark.claim);
    }
  }

 private:
  void add(Sign sign, const std::string& id, const Claim& claim) {
    listed_.try_emplace({claim.country, id}, Alarm::Listed{id, claim.position}).first->second.signs.add(sign);
  }

  std::map<std::pair<Country, std::string>, Alarm::Listed> listed_;
};

// By relay of the first roll: it is doubted there, and verified in none of the others.
std::vector<bool> doubted_throughout(std::span<const Roll* const> rolls) {
  std::vector<bool> doubted = doubted_in(*rolls.front());
  for (const Roll* earlier : rolls.subspan(1)) {
    for (std::size_t row = 0; const std::optional<RelayIndex> place : places_in(*earlier, *rolls.front())) {
      if (place && (*earlier)[place->value].mark.is_verified()) doubted[row] = false;
      ++row;
    }
  }
  return doubted;
}

// Liars whom the rule refuses add up, however slowly they come. A country's bad hour or two do not count.
void raise_where_most_stay_doubted(Raised& raised, std::span<const Roll* const> rolls) {
  const auto countries_taken = [](const Roll& roll, const std::vector<bool>& doubted) {
    const std::map<Area, std::int64_t> sizes = count_by_area(roll, std::vector(roll.size(), true));
    std::map<Area, std::int64_t> taken = count_by_area(roll, doubted);
    std::erase_if(taken, [&](const auto& each) {
      return each.first.second || !kTakeoverBar.is_met(each.second, sizes.at(each.first));
    });
    return taken;
  };
  const std::vector<bool> doubted = doubted_throughout(rolls.first(std::min(rolls.size(), kAlarmEpochs - 1)));
  const auto now = countries_taken(*rolls.front(), doubted);
  auto before = countries_taken(*rolls[1], doubted_throughout(rolls.subspan(1)));
  if (rolls.size() == 2) before.clear();  // A log's first verdict raises nothing.
  raised.list(Sign::kDoubted, *rolls.front(), doubted,
              [&](const Area& area) { return now.contains(area) && !before.contains(area); });
}

// They also add up however thinly they spread. That is raised only if it held in no earlier epoch of the window.
class Doubts {
 public:
  explicit Doubts(std::span<const Roll* const> rolls) : rolls_(rolls) {
    for (const Roll* roll : rolls) {
      totals_.push_back(std::ranges::count(doubted_.emplace_back(doubted_in(*roll)), true));
      ByCountry& counts = counts_.emplace_back();
      for (std::size_t row = 0; row < roll->size(); ++row) {
        counts[(*roll)[row].mark.claim.country] += doubted_.back()[row] ? 1 : 0;
      }
    }
  }

  // It names only the countries with at least the mean rise, or each would have an alarm for a relay or two.
  void raise_in_network(Raised& raised) {
    for (std::size_t back = 0; back + 1 < rolls_.size(); ++back) {
      if (has_risen_widely(back) != (back == 0)) return;
    }
    const std::size_t calmest = calmest_before(0);
    std::map<Country, std::int64_t> rises = rises_until(0);
    std::int64_t sum = 0;
    for (const auto& [country, rise] : rises) sum += rise;
    std::vector<bool> newly = doubted_.front();
    for (std::size_t row = 0; const std::optional<RelayIndex> place : places_in(*rolls_[calmest], *rolls_.front())) {
      if (place && doubted_[calmest][place->value]) newly[row] = false;
      ++row;
    }
    const std::int64_t countries = std::ssize(rises);
    raised.list(Sign::kDoubted, *rolls_.front(), newly,
                [&](const Area& area) { return rises[area.first] * countries >= sum; });
  }

 private:
  using ByCountry = std::map<Country, std::int64_t>;

  std::size_t calmest_before(std::size_t back) const {
    const auto earlier = std::span(totals_).subspan(back + 1);
    return back + 1 + (std::ranges::min_element(earlier) - earlier.begin());
  }

  std::map<Country, std::int64_t> rises_until(std::size_t back) {
    ByCountry& before = counts_[calmest_before(back)];
    std::map<Country, std::int64_t> rises;
    for (const auto& [country, count] : counts_[back]) {
      if (const std::int64_t rise = count - before[country]; rise > 0) rises[country] = rise;
    }
    return rises;
  }

  // Without the country of the largest rise, since one large country's bad hour is common.
  bool has_risen_widely(std::size_t back) {
    std::int64_t largest = 0;
    for (const auto& [country, rise] : rises_until(back)) largest = std::max(largest, rise);
    return kNetworkDoubtBar.is_met(totals_[back] - totals_[calmest_before(back)] - largest, std::ssize(*rolls_[back]));
  }

  std::span<const Roll* const> rolls_;  // The rest are in step with these.
  std::vector<std::vector<bool>> doubted_;
  std::vector<std::int64_t> totals_;
  std::vector<ByCountry> counts_;
};

// When it first holds and as it doubles, or an honest newcomer would hide all later ones. Not for a crowd that came at
// once, which has its own sign.
void raise_turnover(Raised& raised, const AlarmWindow& window) {
  const Roll& roll = *window.rolls[0];
  const Roll& last = *window.rolls[1];
  // A relay that has only changed its port or key gets its new date on both sides.
  std::vector<Epoch> last_entered = window.timings[1]->entered;
  const std::vector<std::optional<RelayIndex>> places = places_in(roll, last);
  for (std::size_t row = 0; row < last_entered.size(); ++row) {
    const std::optional<RelayIndex> place = places[row];
    if (!place || roll[place->value].mark.claim != last[row].mark.claim) continue;
    last_entered[row] = window.timings[0]->entered.at(place->value);
  }
  std::map<Area, std::int64_t> before = count_by_area(last, in_new_majority(last, last_entered));
  std::set<Country> joined;
  for (const Alarm& alarm : raised.alarms()) {
    if (alarm.signs().has(Sign::kMassJoin)) joined.insert(alarm.country);
  }
  const std::vector<bool> fresh = in_new_majority(roll, window.timings[0]->entered);
  const std::map<Area, std::int64_t> now = count_by_area(roll, fresh);
  const auto doublings = [](std::uint64_t relays) { return std::bit_width(relays / kLeastNewBeyondChurn); };
  raised.list(Sign::kTurnover, roll, fresh, [&](const Area& area) {
    return !area.second && doublings(now.at(area)) > doublings(before[area]) && !joined.contains(area.first);
  });
}

Raised signs_in_rolls(std::span<const Roll* const> rolls) {
  Raised raised;
  if (rolls.size() < 2) return raised;
  const Roll& roll = *rolls.front();
  const std::vector<bool> arrived = have_arrived(roll, *rolls[1]);
  const Bar bar{kJoinsBar.relays + std::ssize(roll) * kJoinsPerThousandOfRoster / 1000, kJoinsBar.per_thousand};
  raised.where_many(Sign::kMassJoin, bar, roll, {arrived, arrived});
  raised.where_most(Sign::kMassJoin, kTakeoverBar, roll, arrived, std::vector(roll.size(), true));
  for (std::size_t back = kDarkEpochs; back < rolls.size(); ++back) {
    const Roll& earlier = *rolls[back];
    raised.where_most(Sign::kWentDark, kDarkBar, earlier, have_gone_dark(earlier, rolls.first(kDarkEpochs)),
                      verified_in(earlier),
                      count_by_area(earlier, have_gone_dark(earlier, rolls.subspan(1, kDarkEpochs))));
  }
  raise_where_most_stay_doubted(raised, rolls);
  Doubts(rolls).raise_in_network(raised);
  return raised;
}

}  // namespace

std::string_view to_string(Sign sign) {
  constexpr std::array kNames{"beats-light", "shifted", "mass-join", "went-dark", "doubted", "turnover"};
  return kNames.at(std::to_underlying(sign));
}

std::string Signs::text() const {
  std::string names;
  for (std::uint8_t number = 0; number <= std::to_underlying(Sign::kLast); ++number) {
    if (has(Sign{number})) names.append(names.empty() ? "" : " ").append(to_string(Sign{number}));
  }
  return names;
}

Signs Alarm::signs() const {
  Signs all;
  for (const Listed& relay : relays) all.bits |= relay.signs.bits;
  return all;
}

std::vector<Alarm> alarms_of(const AlarmWindow& window) {
  const std::span rolls = window.rolls;
  const Roll& roll = *rolls.front();
  const Timings& timings = *window.timings.front();
  Raised raised = signs_in_rolls(rolls);
  std::map<Area, std::int64_t> fast_before;  // They have had their alarm.
  if (rolls.size() > 1) {
    const Roll& last = *rolls[1];
    const Timings& last_timings = *window.timings.at(1);
    fast_before = count_by_area(last, beat_light(last, last_timings).plainly);
    raised.where_many(Sign::kShifted, kOddTimesBar, roll, have_shifted(roll, timings, last, last_timings));
    raise_turnover(raised, window);
  }
  raised.where_many(Sign::kBeatsLight, kOddTimesBar, roll, beat_light(roll, timings), std::move(fast_before));
  return raised.alarms();
}

std::vector<Alarm> revised_alarms(std::span<const Roll* const> rolls, const std::vector<Alarm>& earlier) {
  Raised raised = signs_in_rolls(rolls);
  for (const Sign timed : {Sign::kBeatsLight, Sign::kShifted, Sign::kTurnover}) raised.keep(timed, earlier);
  return raised.alarms();
}

}  // namespace driftway::history

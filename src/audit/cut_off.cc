#include "audit/cut_off.h"

#include "audit/constants.h"
#include "audit/quantile.h"
#include "base/parallel.h"

namespace driftway::scoring {
namespace {

constexpr int kPasses = 3;  // The first settles nearly all, unless the sides are almost even.

}  // namespace

// A relay is cut off if it is silent toward the main part of the network. That part starts as the half of the relays
// that reach the most, and then takes those that reach most of it, so it settles on a partition's larger side.
//
// Liars can be most of a relay's partners nearby, but not of those beyond its region, whom it draws from everywhere. So
// half of those must be silent too.
std::vector<bool> find_cut_off(std::span<const Subject> subjects, const Towns& towns, const Schedule& schedule,
                               const Measurements& told, const Measurements& heard) {
  std::vector<bool> main_part(subjects.size(), true);

  // The share answered both ways of its pairs with that part's witnesses, of other towns and over `beyond` away.
  const auto reach_of = [&](std::uint32_t relay, Kilometres beyond = {}) -> std::optional<std::int64_t> {
    const std::int64_t least = chord_squared(beyond);
    std::int64_t asked = 0;
    std::int64_t answered = 0;
    for (std::uint32_t entry = schedule.first[relay]; entry < schedule.first[relay + 1]; ++entry) {
      const std::uint32_t partner = schedule.partners[entry].value;
      if (!heard[entry].asked() || !main_part[partner] || !subjects[partner].standing.has_voice()) continue;
      if (towns.town_of[partner] == towns.town_of[relay]) continue;
      if (chord_squared(towns.claimed[partner], towns.claimed[relay]) < least) continue;
      ++asked;
      answered += heard[entry].answered() && told[entry].units != RoundTrip::kNoAnswer ? 1 : 0;
    }
    return asked == 0 ? std::nullopt : std::optional(kWhole * answered / asked);
  };
  const auto reach =
      map_indices(subjects.size(), [&](std::uint32_t relay) { return reach_of(relay).value_or(kWhole); });
  const std::int64_t median = quantile(reach, 2).value_or(0);
  std::vector<std::uint32_t> doubtful;  // The rest, which nearly all reach, are in the main part for good.
  for (std::uint32_t relay = 0; relay < subjects.size(); ++relay) {
    if (reach[relay] >= kWhole - kLeastReach) continue;
    doubtful.push_back(relay);
    main_part[relay] = reach[relay] >= median;
  }
  for (int pass = 0; pass < kPasses; ++pass) {
    for (const std::uint32_t relay : doubtful) main_part[relay] = 2 * reach_of(relay).value_or(0) > kWhole;
  }
  std::vector<bool> cut_off(subjects.size());
  for (const std::uint32_t relay : doubtful) {
    cut_off[relay] = reach_of(relay).value_or(0) < kLeastReach && 2 * reach_of(relay, kRegion).value_or(0) <= kWhole;
  }
  return cut_off;
}

}  // namespace driftway::scoring

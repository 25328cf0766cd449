#include "frozen/rule2/cut_off.h"

#include "audit/quantile.h"
#include "base/parallel.h"
#include "frozen/rule2/constants.h"

namespace driftway::rule2 {
namespace {

constexpr int kPasses = 3;  // The first settles nearly all, unless the sides are almost even.

struct Reach {
  std::int64_t asked = 0;
  std::int64_t answered = 0;  // Both ways.

  std::int64_t share() const { return asked == 0 ? kWhole : kWhole * answered / asked; }
};

}  // namespace

// A relay is cut off if it is silent toward the main part of the network. That part starts as the half of the relays
// that reach the most, and then takes those that reach most of it, so it settles on a partition's larger side.
//
// Liars can be most of a relay's partners, and silent. But they cannot take away the answers of the few whom it draws
// from beyond its region. So those must be lacking too.
std::vector<bool> find_cut_off(std::span<const Subject> subjects, const Towns& towns, const Schedule& schedule,
                               const Measurements& told, const Measurements& heard) {
  std::vector<bool> main_part(subjects.size(), true);

  // Its pairs with that part's witnesses, of other towns and over `beyond` away.
  const auto reach_of = [&](std::uint32_t relay, Kilometres beyond = {}) {
    const std::int64_t least = chord_squared(beyond);
    Reach reach;
    for (std::uint32_t entry = schedule.first[relay]; entry < schedule.first[relay + 1]; ++entry) {
      const std::uint32_t partner = schedule.partners[entry].value;
      if (!heard[entry].asked() || !main_part[partner] || !subjects[partner].standing.has_voice()) continue;
      if (towns.town_of[partner] == towns.town_of[relay]) continue;
      if (chord_squared(towns.claimed[partner], towns.claimed[relay]) < least) continue;
      ++reach.asked;
      reach.answered += heard[entry].answered() && told[entry].units != RoundTrip::kNoAnswer ? 1 : 0;
    }
    return reach;
  };
  const auto reach = map_indices(subjects.size(), [&](std::uint32_t relay) { return reach_of(relay).share(); });
  const std::int64_t median = quantile(reach, 2).value_or(0);
  std::vector<std::uint32_t> doubtful;  // The rest, which nearly all reach, are in the main part for good.
  for (std::uint32_t relay = 0; relay < subjects.size(); ++relay) {
    if (reach[relay] >= kWhole - kLeastReach) continue;
    doubtful.push_back(relay);
    main_part[relay] = reach[relay] >= median;
  }
  for (int pass = 0; pass < kPasses; ++pass) {
    for (const std::uint32_t relay : doubtful) main_part[relay] = 2 * reach_of(relay).share() > kWhole;
  }
  std::vector<bool> cut_off(subjects.size());
  for (const std::uint32_t relay : doubtful) {
    const Reach far = reach_of(relay, kRegion);
    cut_off[relay] = reach_of(relay).share() < kLeastReach && far.answered <= 1 && far.answered < far.asked;
  }
  return cut_off;
}

}  // namespace driftway::rule2

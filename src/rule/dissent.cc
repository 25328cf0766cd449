#include "rule/dissent.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <functional>

#include "base/parallel.h"
#include "rule/bearings.h"

namespace driftway::rule5 {
namespace {

constexpr std::uint64_t kColludingPercent = 15;
constexpr std::int16_t kSoundBearing = 100;  // A far party that no other town helps has next to none.
constexpr Ticks kFarGap = 35 * kMs;
using Flags = std::vector<std::uint8_t>;  // By relay.

struct Tally {
  std::uint64_t witnesses = 0;
  std::uint64_t dissenters = 0;
  std::uint64_t far = 0;      // Dissenters who count twice, since bad routes seldom give such a gap.
  std::uint64_t missing = 0;  // They have been absent for under a day.
  std::uint64_t main_party = 0;
  std::int16_t bearing = 0;  // The main party's.
  std::int16_t other_bearing = 0;
};

// Twice the share of its witnesses who dissent, or are missing, in the median town that has ten or more.
class Unusual {
 public:
  Unusual(std::span<const Tally> towns, std::uint64_t Tally::* some) {
    std::vector<std::uint64_t> shares;
    for (const Tally& town : towns) {
      if (town.witnesses >= 10) shares.push_back(2000 * (town.*some) / town.witnesses);
    }
    std::ranges::sort(shares);
    thousandths_ = shares.size() < 3 ? 0 : shares[(shares.size() - 1) / 2];
  }

  std::uint64_t in(const Tally& town) const { return thousandths_ * town.witnesses / 1000; }

 private:
  std::uint64_t thousandths_;
};

// Dissenters who are half as many as the main party always split a town. But a flood of keys can outnumber any town, so
// a few do if the main party could all collude, and other towns do not place it, or place the others better. So do some
// more who are missing, since they might have dissented. Colluders could then split every remote town at once, so
// either must be unusually many.
bool is_split(const Tally& town, const Unusual& dissent, const Unusual& loss, std::uint64_t relays) {
  if (town.dissenters >= 2 && 2 * town.dissenters >= town.main_party) return true;
  const bool is_placed = town.bearing >= std::max(kSoundBearing, town.other_bearing);
  if (100 * town.main_party > kColludingPercent * relays || is_placed) return false;
  const std::uint64_t few = 4 + square_root(town.witnesses) / 6;
  return town.dissenters + town.far >= few + dissent.in(town) ||
         town.missing >= 4 + square_root(town.witnesses) + loss.in(town);
}

// The main party is the witnesses who are not yet estranged, and who vouch. Only those could prove anything, and that
// leaves out the slow and the absent.
struct MainParty {
  const Evidence& evidence;
  std::span<const Footing> footings;
  const Flags& estranged;

  bool is_met(std::uint32_t relay, const Timing& timing) const {
    return evidence.town_of(timing.partner) == evidence.town_of(relay) && footings[timing.partner].vouches &&
           estranged[timing.partner] == 0 && (timing.theirs.asked() || timing.own.asked());
  }

  // At a tie, or if it met none, a relay stays as it was.
  Flags estranged_next() const {
    return map_indices(evidence.size(), [&](std::uint32_t relay) -> std::uint8_t {
      int lead = 0;
      for (const Timing timing : evidence.timings_of(relay, kAroundTown)) {
        if (is_met(relay, timing))
          lead += !timing.has_silence() && evidence.is_quick(timing.km, timing.slower()) ? 1 : -1;
      }
      if (lead == 0) return estranged[relay];
      return lead < 0 ? 1 : 0;
    });
  }

  Ticks gap_to(std::uint32_t relay) const {
    boost::container::small_vector<Ticks, kMostPartners> times;
    for (const Timing timing : evidence.timings_of(relay, kAroundTown)) {
      if (is_met(relay, timing)) times.push_back(timing.has_silence() ? RoundTrip::kSlowest : timing.slower().units);
    }
    if (times.empty()) return 0;
    const auto quartile = times.begin() + std::ssize(times) / 4;
    std::ranges::nth_element(times, quartile);
    return std::max(*quartile - std::max(footings[relay].line, 0), 0);
  }
};

// A main party that has shrunk keeps its place for a day if most of it is missing, or sleepers could wait for an
// outage. Each relay meets only some twenty of its town, so one count can flatter a liar. In the second its friends are
// out.
Flags find_estranged(const Evidence& evidence, std::span<const Footing> footings) {
  const auto in_party = [&](std::uint32_t relay) { return !evidence.record(relay).estranged; };
  const auto party = count_witnesses(evidence, in_party);
  const auto others = count_witnesses(evidence, std::not_fn(in_party));
  const auto missing = count_witnesses(evidence, [&](std::uint32_t relay) {
    return in_party(relay) && !footings[relay].vouches && evidence.record(relay).silence < kDay;
  });
  const Flags before = map_indices(evidence.size(), [&](std::uint32_t relay) -> std::uint8_t {
    const std::uint32_t town = evidence.town_of(relay);
    const bool is_awaited = missing[town] >= 2 && 2 * missing[town] > party[town];
    return !in_party(relay) && (2 * party[town] >= others[town] || is_awaited);
  });
  Flags estranged = MainParty{evidence, footings, before}.estranged_next();
  const Flags again = MainParty{evidence, footings, estranged}.estranged_next();
  std::ranges::transform(estranged, again, estranged.begin(), std::bit_or{});
  return estranged;
}

Footing footing_alone(const Evidence& evidence, std::uint32_t relay) {
  Footing footing{.line = RoundTrip::kSlowest};
  for (const Timing timing : evidence.timings_of(relay)) {
    const RoundTrip time = timing.slower();
    if (time.answered()) footing.line = std::min(footing.line, time.units - evidence.curve.fastest(timing.km));
  }
  const auto is_quick = [&](const Timing& timing) { return evidence.is_quick(timing.km, timing.own); };
  footing.vouches = evidence.may_speak(relay) && std::ranges::any_of(evidence.timings_of(relay, kNear), is_quick);
  return footing;
}

// Its trouble is its own, and no news of its neighbours, if many of its strangers get no answer from it, or one that
// its claim does not allow. Colluders are so many of them once in forty epochs.
bool is_discredited(const Evidence& evidence, std::uint32_t relay) {
  constexpr int kFewestStrangers = 5;
  const auto is_against = [](const Timing& timing) {
    return timing.theirs.units == RoundTrip::kNoAnswer || timing.beats_light();
  };
  return evidence.count_strangers(relay, is_against) >= kFewestStrangers;
}

void find_split_towns(const Evidence& evidence, std::span<Footing> footings) {
  std::vector<Tally> towns(evidence.draw.towns.size());
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    if (!evidence.counts_as_witness(relay)) continue;
    const Footing& footing = footings[relay];
    Tally& town = towns[evidence.town_of(relay)];
    ++town.witnesses;
    town.dissenters += footing.dissents ? 1 : 0;
    town.far += footing.dissents && footing.gap >= kFarGap ? 1 : 0;
    town.missing += evidence.is_absent(relay) && evidence.record(relay).absence < kDay ? 1 : 0;
    town.main_party += footing.estranged ? 0 : 1;
    (footing.estranged ? town.other_bearing : town.bearing) = footing.bearing;
  }
  const Unusual dissent(towns, &Tally::dissenters);
  const Unusual loss(towns, &Tally::missing);
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay)
    footings[relay].in_split_town = is_split(towns[evidence.town_of(relay)], dissent, loss, evidence.size());
}

}  // namespace

std::vector<Footing> footings_of(const Evidence& evidence) {
  std::vector footings =
      map_indices(evidence.size(), [&](std::uint32_t relay) { return footing_alone(evidence, relay); });
  const Flags estranged = find_estranged(evidence, footings);
  for_each_index(evidence.size(), [&](std::uint32_t relay) {
    Footing& footing = footings[relay];
    footing.estranged = estranged[relay] != 0;
    footing.gap = MainParty{evidence, footings, estranged}.gap_to(relay);
    const bool can_tell = footing.has_good_line() || footing.is_apart();
    footing.dissents =
        footing.estranged && ((evidence.may_speak(relay) && can_tell && !is_discredited(evidence, relay)) ||
                              evidence.record(relay).dissents);
  });
  find_split_towns(evidence, footings);  // Disputed towns must not place each other.
  for (std::uint32_t relay = 0; const std::int16_t bearing : party_bearings(evidence, footings))
    footings[relay++].bearing = bearing;
  find_split_towns(evidence, footings);
  return footings;
}

}  // namespace driftway::rule5

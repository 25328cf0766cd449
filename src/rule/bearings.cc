#include "rule/bearings.h"

#include <boost/container/small_vector.hpp>
#include <memory>

#include "base/parallel.h"

namespace driftway::rule6 {
namespace {

constexpr std::uint16_t kVoiceForAParty = scoring::Rivals::kFullVoice / 8;  // Its pairs share their routes.
constexpr Ticks kSlowestVoter = 7 * kMs;

constexpr auto kAll = [](const Timing& /*timing*/) { return true; };

class Voters {
 public:
  Voters(const Evidence& evidence, std::span<const Footing> footings)
      : evidence_(evidence), votes_(map_indices(evidence.size(), [&](std::uint32_t relay) -> std::uint8_t {
          return evidence.may_speak(relay) && !footings[relay].in_doubt() && footings[relay].line <= kSlowestVoter;
        })) {}

  void vote_on(std::uint32_t relay, std::uint16_t voice, scoring::Tally& tally, const auto& is_heard) const {
    const auto timings = evidence_.timings_of(relay, kRegion);
    boost::container::small_vector<scoring::Tally::Vote, kMostPartners> votes(timings.size(),
                                                                              boost::container::default_init);
    std::size_t cast = 0;
    for (const Timing timing : timings) {
      votes[cast] = {timing.offset(), timing.theirs.unmarked().units};
      cast += timing.theirs.asked() && is_heard(timing) ? votes_[timing.partner] : 0;
    }
    tally.add({votes.data(), cast}, voice);
  }

  std::int16_t bearing_of(std::uint32_t relay, const auto& is_heard) const {
    scoring::Tally tally(evidence_.rivals);
    vote_on(relay, scoring::Rivals::kFullVoice, tally, is_heard);
    return static_cast<std::int16_t>(tally.proof());
  }

 private:
  const Evidence& evidence_;
  std::vector<std::uint8_t> votes_;  // By relay: whether it has one.
};

}  // namespace

std::vector<std::int16_t> own_bearings(const Evidence& evidence, std::span<const Footing> footings) {
  const Voters voters(evidence, footings);
  return map_indices(evidence.size(), [&](std::uint32_t relay) { return voters.bearing_of(relay, kAll); });
}

// Those farther off keep their votes, or a few jurors in each town could leave a whole region unplaced.
std::vector<std::int16_t> bearings_under_trial(const Evidence& evidence, std::span<const Footing> footings,
                                               std::span<const std::uint8_t> is_tried) {
  constexpr std::int32_t kNearbyKm = 300;
  const Voters voters(evidence, footings);
  const auto is_heard = [&](const Timing& timing) { return timing.km > kNearbyKm || is_tried[timing.partner] == 0; };
  return map_indices(evidence.size(), [&](std::uint32_t relay) {
    const std::int16_t own = footings[relay].own_bearing;
    return is_tried[relay] == 0 ? own : std::min(own, voters.bearing_of(relay, is_heard));
  });
}

// Relays are taken in the roster's order, in which their pairs lie in memory.
std::vector<std::int16_t> party_bearings(const Evidence& evidence, std::span<const Footing> footings) {
  const Voters voters(evidence, footings);
  const auto party_of = [&](std::uint32_t relay) {
    return 2 * evidence.town_of(relay) + (footings[relay].estranged ? 1 : 0);
  };
  std::vector<std::unique_ptr<scoring::Tally>> tallies(2 * std::size_t{evidence.draw.towns.size()});
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    if (!evidence.may_speak(relay) || !footings[relay].has_good_line()) continue;
    auto& tally = tallies[party_of(relay)];
    if (!tally) tally = std::make_unique<scoring::Tally>(evidence.rivals);
    voters.vote_on(relay, kVoiceForAParty, *tally, kAll);
  }
  const std::vector shares = map_indices(tallies.size(), [&](std::uint32_t party) {
    return static_cast<std::int16_t>(tallies[party] ? tallies[party]->proof() : 0);
  });
  return map_indices(evidence.size(), [&](std::uint32_t relay) { return shares[party_of(relay)]; });
}

}  // namespace driftway::rule6

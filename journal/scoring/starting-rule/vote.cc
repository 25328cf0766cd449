#include "audit/vote.h"

#include <algorithm>
#include <map>

#include "geo/places.h"

namespace driftway {
namespace {

constexpr Kilometres kFalse{1000};  // A claim this far off must not be verified.

// On the scale of scaled():
constexpr std::int16_t kFullWeightGap = 307;
constexpr std::int16_t kRampWidth = 32;  // Over this much, a vote turns from for to against.

constexpr std::int32_t kFullVoice = 64;
constexpr std::int32_t kFullWeight = kFullVoice * kFullWeightGap;
constexpr std::int32_t kDoubt = kFullWeight / 20;  // An imaginary witness who always votes against the claim.
constexpr std::int32_t kBenefitOfDoubt = kFullWeight * 3 / 10;

// 256 ln(t + 3 ms): on this scale the spread of round trips is about the same at every distance.
std::int16_t scaled(Microseconds time) {
  return static_cast<std::int16_t>(logarithm(static_cast<std::uint32_t>(time.count() + 3000)) / (kLogOne / 256));
}

// The places that a claim must be told from, as indices into places(). Farther ones differ less, so fewer will do.
std::vector<std::uint32_t> rivals_of(const Point& centre, const std::vector<Point>& points) {
  std::vector<std::uint32_t> rivals;
  const std::int64_t nearest = chord_squared(kFalse);
  std::uint32_t place = 0;
  for (const auto& [spacing, reach] :
       {std::pair{Spacing::k960Km, kFarthest}, std::pair{Spacing::k240Km, Kilometres{3500}},
        std::pair{Spacing::k120Km, Kilometres{1600}}}) {
    const std::int64_t farthest = chord_squared(reach);
    for (; place < places(spacing).size(); ++place) {
      const std::int64_t away = chord_squared(centre, points[place]);
      if (away > nearest && away <= farthest) rivals.push_back(place);
    }
  }
  return rivals;
}

}  // namespace

struct Vote::Ballot {
  std::uint32_t town = 0;
  std::int16_t measured = 0;
  std::int16_t typical = 0;  // From the claim.
  std::int16_t voice = 0;
  const std::int16_t* floors = nullptr;  // By rival.

  std::int16_t weight(std::size_t rival) const {
    const auto gap = static_cast<std::int16_t>(floors[rival] - typical);
    return static_cast<std::int16_t>(voice * std::min(std::max(gap, std::int16_t{0}), kFullWeightGap));
  }
  std::int16_t support(std::size_t rival) const {
    const auto lead = static_cast<std::int16_t>(floors[rival] - measured + kRampWidth / 2);
    return static_cast<std::int16_t>(weight(rival) / kRampWidth *
                                     std::min(std::max(lead, std::int16_t{0}), kRampWidth));
  }
};

Vote::Vote(const AuditParameters& parameters, const Towns& towns, const Schedule& schedule, const Measurements& heard)
    : parameters_(parameters), towns_(towns), schedule_(schedule), heard_(heard) {
  std::vector<std::int16_t> fastest_by_km;
  for (Kilometres km; km <= kFarthest; ++km.value) {
    const LatencyModel::Knot expected = parameters.model.at(km);
    fastest_by_km.push_back(scaled(expected.fastest));
    typical_by_km_.push_back(scaled(expected.typical));
  }
  for (const Place& place : places(Spacing::k120Km)) places_.push_back(point_at(place.position));
  floors_.reserve(towns.centres.size() * places_.size());
  for (const Point& centre : towns.centres) {
    for (const Point& place : places_) floors_.push_back(fastest_by_km[distance(centre, place).value]);
  }
}

std::vector<Tally> Vote::count(const std::vector<bool>& believed) const {
  std::vector<Tally> tallies(believed.size());
  for (std::size_t town = 0; town < towns_.centres.size(); ++town) {
    const std::vector<std::uint32_t> rivals = rivals_of(towns_.centres[town], places_);
    std::map<std::uint32_t, std::vector<std::int16_t>> floors_by_town;
    for (const std::uint32_t relay : towns_.relays[town]) {
      std::vector<Ballot> ballots = ballots_on(relay, believed);
      for (Ballot& ballot : ballots) {
        std::vector<std::int16_t>& floors = floors_by_town[ballot.town];
        if (floors.empty()) floors = floors_from(ballot.town, rivals);
        ballot.floors = floors.data();
      }
      tallies[relay] = tally(ballots, rivals.size());
    }
  }
  return tallies;
}

std::vector<Vote::Ballot> Vote::ballots_on(std::uint32_t relay, const std::vector<bool>& believed) const {
  std::vector<Ballot> ballots;
  for (std::uint32_t entry = schedule_.first[relay]; entry < schedule_.first[relay + 1]; ++entry) {
    const std::uint32_t witness = schedule_.partners[entry].value;
    if (!believed[witness] || !heard_[entry].asked()) continue;
    const Kilometres away = distance(towns_.claimed[relay], towns_.claimed[witness]);
    ballots.push_back({towns_.town_of[witness], scaled(heard_[entry].time()), typical_by_km_[away.value]});
  }
  for (Ballot& ballot : ballots) {
    const auto crowd = std::ranges::count(ballots, ballot.town, &Ballot::town);
    ballot.voice = static_cast<std::int16_t>(square_root(square(kFullVoice) / crowd));
  }
  return ballots;
}

std::vector<std::int16_t> Vote::floors_from(std::uint32_t town, const std::vector<std::uint32_t>& rivals) const {
  std::vector<std::int16_t> floors(rivals.size());
  std::ranges::transform(rivals, floors.begin(),
                         [&](std::uint32_t place) { return floors_[town * places_.size() + place]; });
  return floors;
}

Tally Vote::tally(const std::vector<Ballot>& ballots, std::size_t rivals) const {
  std::vector<std::int32_t> weight(rivals);
  std::vector<std::int32_t> support(rivals);
  for (const Ballot ballot : ballots) {
    for (std::size_t rival = 0; rival < rivals; ++rival) {
      weight[rival] += ballot.weight(rival);
      support[rival] += ballot.support(rival);
    }
  }

  Tally result;
  const auto cast = [&](std::size_t rival) { return std::int64_t{weight[rival]} + kDoubt; };
  std::size_t worst = 0;
  for (std::size_t rival = 0; rival < rivals; ++rival) {
    if (support[rival] * cast(worst) < support[worst] * cast(rival)) worst = rival;
    result.refuted |= 100 * std::int64_t{weight[rival] - support[rival]} >
                      parameters_.refute_percent * (std::int64_t{weight[rival]} + kBenefitOfDoubt);
  }
  result.support_percent = static_cast<std::uint8_t>(100 * std::int64_t{support[worst]} / cast(worst));
  result.has_witnesses = weight[worst] > 2 * kDoubt;

  std::vector<std::int16_t> backers(ballots.size());
  std::ranges::transform(ballots, backers.begin(), [worst](const Ballot& ballot) { return ballot.support(worst); });
  std::ranges::sort(backers, std::greater{});
  for (std::int64_t left = support[worst]; left > 0 && 100 * left >= parameters_.verify_now_percent * cast(worst);) {
    left -= backers[result.margin++];
  }
  return result;
}

}  // namespace driftway

#include "frozen/rule2/locate.h"

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <map>

#include "base/parallel.h"
#include "frozen/locate/locate_position.h"
#include "frozen/locate/locate_region.h"

namespace driftway::rule2 {
namespace {

using rule2::Evidence;

constexpr int kNeighbourhoodTenths = 5;  // Witnesses in one square of this size are taken to share their routes.

class Witnesses {
 public:
  Witnesses(const Evidence& evidence, const std::vector<bool>& believed) : evidence_(evidence), believed_(believed) {
    std::map<std::pair<int, int>, std::uint32_t> squares;
    for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
      if (evidence.towns.site_of[relay] < sites_.size()) continue;
      const auto [latitude, longitude] = evidence.subjects[relay].claim.position;
      const std::pair square{(latitude + 900) / kNeighbourhoodTenths, (longitude + 1800) / kNeighbourhoodTenths};
      sites_.push_back({evidence.towns.claimed[relay], squares.try_emplace(square, squares.size()).first->second});
    }
    crowds_.resize(squares.size());
  }

  // Fastest first, and valid until the next call. A witness cannot make an honest relay look nearer than the relay
  // itself measured. The relay gains nothing by this, since it could always have looked farther by answering late.
  std::span<const Sighting> sightings_of(std::uint32_t relay) {
    ranked_.clear();
    for (const rule2::Timing& timing : evidence_.timings_of(relay)) {
      if (believed_[timing.witness] && timing.heard && !is_misplaced_witness(timing))
        ranked_.push_back(std::uint64_t{timing.time} << 32 | timing.witness);
    }
    boost::sort::pdqsort_branchless(ranked_.begin(), ranked_.end());
    for (const std::uint64_t rank : ranked_) ++crowds_[site_of(rank).square];
    sightings_.clear();
    for (const std::uint64_t rank : ranked_) {
      const Site& site = site_of(rank);
      sightings_.push_back({site.point, {static_cast<std::uint16_t>(rank >> 32)}, voice_among(crowds_[site.square])});
    }
    for (const std::uint64_t rank : ranked_) crowds_[site_of(rank).square] = 0;
    return sightings_;
  }

 private:
  struct Site {
    Point point;
    std::uint32_t square = 0;
  };

  // If a pair beats light, one of its claims is wrong. It is the witness's, if most of its own town find it as far
  // away as the relay's claim is. A liar gains nothing by this, since it need not have answered so soon.
  bool is_misplaced_witness(const rule2::Timing& timing) const {
    if (!timing.impossible) return false;
    std::int64_t lead = 0;
    for (const rule2::Timing& own : evidence_.timings_of(timing.witness)) {
      if (own.within(rule2::kTown)) lead += own.time < evidence_.fastest({timing.km}) ? -1 : 1;
    }
    return lead > 0;
  }

  const Site& site_of(std::uint64_t rank) const {
    return sites_[evidence_.towns.site_of[static_cast<std::uint32_t>(rank)]];
  }

  // k witnesses in one square weigh sqrt(k).
  static std::uint16_t voice_among(std::size_t crowd) {
    static constexpr auto kVoices = [] {
      std::array<std::uint16_t, kMostPartners + 1> voices{};
      for (std::size_t size = 1; size < voices.size(); ++size) {
        voices[size] = static_cast<std::uint16_t>(square_root(square(Sighting::kFullVoice) / size));
      }
      return voices;
    }();
    return kVoices[std::min(crowd, kMostPartners)];
  }

  const Evidence& evidence_;
  const std::vector<bool>& believed_;
  std::vector<Site> sites_;
  std::vector<std::uint32_t> crowds_;  // By square. Zero between calls.
  std::vector<std::uint64_t> ranked_;  // The time, and then the witness.
  std::vector<Sighting> sightings_;
};

}  // namespace

std::vector<Location> locate(const LatencyModel& model, const Evidence& evidence, const std::vector<bool>& believed) {
  const PositionEstimator estimator(model);
  const RegionFinder finder(model, RegionFinder::Search::kTownsAndOutskirts);
  const Witnesses prepared(evidence, believed);
  std::vector<Location> locations(evidence.size());
  in_batches(evidence.size(), [&](std::uint32_t first, std::uint32_t end) {
    Witnesses witnesses = prepared;
    for (std::uint32_t relay = first; relay < end; ++relay) {
      const std::span<const Sighting> sightings = witnesses.sightings_of(relay);
      if (sightings.empty() || !sightings.front().time.answered()) continue;
      locations[relay] = finder.around(estimator.estimate(sightings), sightings);
    }
  });
  return locations;
}

}  // namespace driftway::rule2

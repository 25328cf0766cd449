#include "audit/locate.h"

#include <algorithm>
#include <map>

#include "audit/locate_position.h"
#include "audit/locate_region.h"
#include "audit/pairs.h"

namespace driftway {
namespace {

constexpr int kNeighbourhoodTenths = 5;  // Witnesses in one square of this size are taken to share their routes.

class Witnesses {
 public:
  Witnesses(std::span<const Subject> subjects, const Schedule& schedule, const Measurements& heard,
            const std::vector<bool>& believed)
      : schedule_(schedule), heard_(heard), said_(incoming(schedule, heard)), believed_(believed) {
    std::map<std::pair<int, int>, std::uint32_t> squares;
    for (const Subject& subject : subjects) {
      const auto [latitude, longitude] = subject.claim.position;
      const std::pair square{(latitude + 900) / kNeighbourhoodTenths, (longitude + 1800) / kNeighbourhoodTenths};
      witnesses_.push_back(
          {point_at(subject.claim.position), squares.try_emplace(square, squares.size()).first->second});
    }
    crowds_.resize(squares.size());
  }

  // Fastest first.
  std::vector<Sighting> sightings_of(std::size_t relay) {
    std::vector<std::uint64_t> ranked;  // The time, and then the witness.
    ranked.reserve(kMostPartners);
    for (std::uint32_t entry = schedule_.first[relay]; entry < schedule_.first[relay + 1]; ++entry) {
      const std::uint32_t witness = schedule_.partners[entry].value;
      if (!believed_[witness] || !heard_[entry].asked()) continue;
      ranked.push_back((std::uint64_t{confirmed(heard_[entry], said_[entry]).units} << 32) | witness);
      ++crowds_[witnesses_[witness].square];
    }
    std::ranges::sort(ranked);
    std::vector<Sighting> sightings;
    sightings.reserve(ranked.size());
    for (const std::uint64_t rank : ranked) {
      const Witness& witness = witnesses_[static_cast<std::uint32_t>(rank)];
      sightings.push_back(
          {witness.point, {static_cast<std::uint16_t>(rank >> 32)}, voice_among(crowds_[witness.square])});
    }
    for (const std::uint64_t rank : ranked) crowds_[witnesses_[static_cast<std::uint32_t>(rank)].square] = 0;
    return sightings;
  }

 private:
  struct Witness {
    Point point;
    std::uint32_t square = 0;
  };

  // A witness cannot make an honest relay look nearer than the relay itself measured. The relay gains nothing by
  // this, since it could always have looked farther by answering late.
  static RoundTrip confirmed(RoundTrip heard, RoundTrip said) {
    return said.asked() ? RoundTrip{std::max(heard.units, said.units)} : heard;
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

  const Schedule& schedule_;
  const Measurements& heard_;
  const Measurements said_;
  const std::vector<bool>& believed_;
  std::vector<Witness> witnesses_;     // By relay.
  std::vector<std::uint32_t> crowds_;  // By square. Zero between calls.
};

}  // namespace

std::vector<Location> locate(const LatencyModel& model, std::span<const Subject> subjects, const Schedule& schedule,
                             const Measurements& heard, const std::vector<bool>& believed) {
  const PositionEstimator estimator(model);
  const RegionFinder finder(model);
  Witnesses witnesses(subjects, schedule, heard, believed);
  std::vector<Location> locations(subjects.size());
  for (std::size_t relay = 0; relay < subjects.size(); ++relay) {
    const std::vector<Sighting> sightings = witnesses.sightings_of(relay);
    if (sightings.empty() || !sightings.front().time.answered()) continue;
    locations[relay] = finder.around(estimator.estimate(sightings), sightings);
  }
  return locations;
}

}  // namespace driftway

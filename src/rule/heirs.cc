#include "rule/heirs.h"

#include "base/parallel.h"

namespace driftway::rule6 {
namespace {

constexpr std::uint32_t kMostPlaces = 8;
constexpr std::size_t kSmallTown = 16;  // In a larger one, the fitted part believes the newer relays anyway.

// Two towns' centres are over kTownRadius apart, so only one can have a legacy, whoever carries it away.
bool is_of_town(const Legacy& legacy, const Evidence& evidence, std::uint32_t relay) {
  const Point& centre = evidence.draw.towns.centres[evidence.town_of(relay)];
  return chord_squared(point_at(legacy.centre), centre) <= chord_squared(Kilometres{kTownRadius.value / 2});
}

}  // namespace

std::vector<Legacy> next_legacies(const Evidence& evidence) {
  const Towns& towns = evidence.draw.towns;
  const std::vector founders =
      count_witnesses(evidence, [&](std::uint32_t relay) { return evidence.subjects[relay].standing.founder; });
  std::vector<Legacy> legacies(towns.size());
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    const std::uint32_t town = evidence.town_of(relay);
    const auto present = static_cast<std::uint8_t>(std::min(founders[town], kMostPlaces));
    if (present >= legacies[town].founders && evidence.docket.points[relay] == towns.centres[town])
      legacies[town] = {evidence.subjects[relay].claim.position, present};
    const Legacy& kept = evidence.record(relay).legacy;
    if (kept.founders > legacies[town].founders && is_of_town(kept, evidence, relay)) legacies[town] = kept;
  }
  return map_indices(evidence.size(), [&](std::uint32_t relay) {
    return std::ranges::max(legacies[evidence.town_of(relay)], evidence.record(relay).legacy, {}, &Legacy::founders);
  });
}

std::vector<std::uint8_t> founders_and_heirs(const Evidence& evidence, std::span<const Record> records) {
  std::vector<std::uint8_t> chosen;
  std::vector<std::vector<std::uint32_t>> towns(evidence.draw.towns.size());
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    chosen.push_back(evidence.subjects[relay].standing.founder ? 1 : 0);
    if (records[relay].witness && records[relay].absence < kDay) towns[evidence.town_of(relay)].push_back(relay);
  }
  for (std::vector<std::uint32_t>& witnesses : towns) {
    if (witnesses.size() > kSmallTown) continue;
    std::ranges::stable_sort(witnesses, std::greater{},
                             [&](std::uint32_t relay) { return std::pair{chosen[relay], records[relay].tenure}; });
    for (std::size_t place = 0; const std::uint32_t relay : witnesses) {
      const Legacy& legacy = records[relay].legacy;
      if (place++ < legacy.founders && is_of_town(legacy, evidence, relay)) chosen[relay] = 1;
    }
  }
  return chosen;
}

}  // namespace driftway::rule6

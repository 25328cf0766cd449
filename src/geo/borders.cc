#include "geo/borders.h"

#include <algorithm>
#include <tuple>

#include "geo/map_tables.h"
#include "geo/zone_map.h"

namespace driftway {

// The map lets each country reach 15 km beyond its border, so two countries' runs overlap along it.
std::vector<Claim> border_points() {
  using map_tables::Run;
  constexpr int kStepTenths = 2;
  std::vector<Run> runs;
  std::ranges::copy_if(map_tables::kRuns, std::back_inserter(runs),
                       [](const Run& run) { return run.latitude_tenths % kStepTenths == 0; });
  std::ranges::sort(runs, {},
                    [](const Run& run) { return std::tuple(run.latitude_tenths, run.west_tenths, run.country); });
  std::vector<Claim> points;
  const auto add = [&](Country country, Position position) {
    const auto is_there = [&](const map_tables::Territory& territory) {
      return territory.state == country && in_pinned_map({territory.country, position});
    };
    if (std::ranges::none_of(map_tables::kTerritories, is_there)) points.push_back({country, position});
  };
  for (auto west = runs.begin(); west != runs.end(); ++west) {
    for (auto east = west + 1; east != runs.end(); ++east) {
      if (east->latitude_tenths != west->latitude_tenths || east->west_tenths > west->east_tenths) break;
      if (counts_under(west->country, east->country) || counts_under(east->country, west->country)) continue;
      for (int along = east->west_tenths; along <= std::min(west->east_tenths, east->east_tenths);
           along += kStepTenths) {
        const Position position{west->latitude_tenths, static_cast<std::int16_t>(along)};
        add(west->country, position);
        add(east->country, position);
      }
    }
  }
  return points;
}

}  // namespace driftway

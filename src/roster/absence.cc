#include "roster/absence.h"

#include <algorithm>

#include "roster/electorate.h"

namespace driftway {
namespace {

constexpr std::size_t kAwayWithoutExcusePercent = 30;
constexpr std::size_t kMostExcusedPercent = 10;

}  // namespace

std::optional<Epoch> last_attended_close(const Bitmap& regulars, const Roster& roster) {
  std::vector<std::optional<Epoch>> reports;
  for (const std::uint32_t relay : regulars.members()) reports.push_back(roster[relay].last_report);
  if (reports.empty()) return std::nullopt;
  const auto median = reports.begin() + std::ssize(reports) / 2;
  std::ranges::nth_element(reports, median);
  return *median;
}

Absence Absence::among(const Bitmap& regulars, const Roster& roster) {
  const std::optional<Epoch> attended = last_attended_close(regulars, roster);
  const auto last_report = [&](std::uint32_t relay) { return roster[relay].last_report; };
  std::vector<std::uint32_t> away = regulars.members();
  const std::size_t places = away.size();
  std::erase_if(away, [&](std::uint32_t relay) { return last_report(relay) >= attended; });
  std::ranges::stable_sort(away, {}, last_report);
  const std::size_t beyond = away.size() - std::min(away.size(), places * kAwayWithoutExcusePercent / 100);
  const std::size_t excused = std::min(beyond, places * kMostExcusedPercent / 100);
  away.resize(away.size() - beyond + excused);
  Absence absence{regulars};
  for (std::size_t rank = 0; rank < away.size(); ++rank) {
    absence.away.add(away[rank]);
    if (rank < excused) absence.excused.add(away[rank]);
  }
  return absence;
}

Bitmap Absence::counted_at_the_gate(const Bitmap& pledgers) const {
  Bitmap with_excuses = pledgers - away;
  with_excuses |= excused;
  return (with_excuses & regulars).count() > (pledgers & regulars).count() ? with_excuses : pledgers;
}

Bitmap Absence::signers_among(const Bitmap& willing) const {
  const std::size_t counted = ((willing & regulars) - away).count() + (away - excused).count();
  return 100 * counted >= kQuorumPercent * regulars.count() ? willing : willing - excused;
}

}  // namespace driftway

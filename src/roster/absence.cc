#include "roster/absence.h"

#include <algorithm>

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

Bitmap excused_regulars(const Bitmap& regulars, const Roster& roster) {
  const std::optional<Epoch> attended = last_attended_close(regulars, roster);
  const auto last_report = [&](std::uint32_t relay) { return roster[relay].last_report; };
  std::vector<std::uint32_t> away = regulars.members();
  const std::size_t places = away.size();
  std::erase_if(away, [&](std::uint32_t relay) { return last_report(relay) >= attended; });
  std::ranges::stable_sort(away, {}, last_report);
  const std::size_t beyond = away.size() - std::min(away.size(), places * kAwayWithoutExcusePercent / 100);
  away.resize(std::min(beyond, places * kMostExcusedPercent / 100));
  Bitmap excused;
  for (const std::uint32_t relay : away) excused.add(relay);
  return excused;
}

}  // namespace driftway

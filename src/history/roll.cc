#include "history/roll.h"

#include <algorithm>
#include <utility>

namespace driftway::history {
namespace {

ChangeKind kind_of_change(const Mark& before, const Mark& after) {
  if (before.claim != after.claim) return ChangeKind::kNewClaim;
  if (before.is_verified() != after.is_verified()) return after.is_verified() ? ChangeKind::kGained : ChangeKind::kLost;
  return before.reason != after.reason ? ChangeKind::kNewReason : ChangeKind::kNewBasis;
}

}  // namespace

Roll roll_of(const Verdict& verdict) {
  Roll roll;
  roll.reserve(verdict.relays.size());
  for (std::size_t row = 0; row < verdict.relays.size(); ++row) {
    const Finding& finding = verdict.findings[row];
    roll.push_back(
        {verdict.relays[row].id, {verdict.relays[row].claim, finding.status, finding.reason, finding.basis}});
  }
  return roll;
}

std::vector<std::optional<RelayIndex>> places_in(const Roll& other, const Roll& roll) {
  std::vector<std::optional<RelayIndex>> places(roll.size());
  std::uint32_t place = 0;
  for (std::size_t row = 0; row < roll.size(); ++row) {
    while (place < other.size() && other[place].id < roll[row].id) ++place;
    if (place < other.size() && other[place].id == roll[row].id) places[row] = RelayIndex{place};
  }
  return places;
}

std::string_view to_string(ChangeKind kind) {
  constexpr std::array kNames{"joined", "left", "new-claim", "lost", "gained", "new-reason", "new-basis"};
  return kNames.at(std::to_underlying(kind));
}

std::vector<RelayChange> changes_between(const Roll& before, const Roll& after) {
  std::vector<RelayChange> changes;
  for (std::size_t row = 0; const std::optional<RelayIndex> place : places_in(before, after)) {
    const auto& [id, mark] = after[row++];
    if (!place) {
      changes.push_back({ChangeKind::kJoined, id, std::nullopt, mark});
    } else if (const Mark& earlier = before[place->value].mark; earlier != mark) {
      changes.push_back({kind_of_change(earlier, mark), id, earlier, mark});
    }
  }
  for (std::size_t row = 0; const std::optional<RelayIndex> place : places_in(after, before)) {
    const auto& [id, mark] = before[row++];
    if (!place) changes.push_back({ChangeKind::kLeft, id, mark, std::nullopt});
  }
  std::ranges::sort(changes, {}, [](const RelayChange& change) { return std::tie(change.kind, change.id); });
  return changes;
}

}  // namespace driftway::history

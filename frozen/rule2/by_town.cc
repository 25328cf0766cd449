#include "frozen/rule2/by_town.h"

#include <ranges>

#include "audit/pairs.h"
#include "frozen/rule2/towns.h"

namespace driftway::rule2 {
namespace {

template <typename T>
void renumber(std::vector<T>& by_relay, std::span<const std::uint32_t> numbers) {
  if (by_relay.empty()) return;
  std::vector<T> result;
  result.reserve(numbers.size());
  for (const std::uint32_t number : numbers) result.push_back(std::move(by_relay[number]));
  by_relay = std::move(result);
}

}  // namespace

ByTown::ByTown(std::span<const Subject> roster, const Schedule& pairs, const Measurements& reports)
    : numbers(roster.size()), schedule{.first = {0}} {
  const Towns towns(roster);
  subjects.reserve(roster.size());
  for (const std::uint32_t relay : std::views::join(towns.relays)) {
    numbers[relay] = static_cast<std::uint32_t>(subjects.size());
    subjects.push_back(roster[relay]);
    schedule.first.push_back(schedule.first.back() + pairs.first[relay + 1] - pairs.first[relay]);
  }

  // The schedule is symmetric, so writing each relay into its partners' lists, in the new order, sorts them all.
  std::vector<std::uint32_t> next(roster.size());
  for (std::size_t relay = 0; relay < roster.size(); ++relay) next[relay] = schedule.first[numbers[relay]];
  std::vector<RelayIndex> partners(pairs.partners.size());
  Measurements heard(reports.size());
  for (const std::uint32_t relay : std::views::join(towns.relays)) {
    for (std::uint32_t entry = pairs.first[relay]; entry < pairs.first[relay + 1]; ++entry) {
      const std::uint32_t mirror = next[pairs.partners[entry].value]++;
      partners[mirror] = {numbers[relay]};
      heard[mirror] = reports[entry];
    }
  }
  schedule.partners = SharedList(std::move(partners));
  measurements = incoming(schedule, heard);
}

Judgement ByTown::in_roster_order(Judgement judgement) const {
  renumber(judgement.findings, numbers);
  renumber(judgement.standings, numbers);
  renumber(judgement.vouched, numbers);
  return judgement;
}

}  // namespace driftway::rule2

// An epoch's inputs with the relays numbered town by town.
//
// Most of a relay's partners are near it. In this order, the verdict's many passes over them stay within the cache,
// however large the roster. Within a town the roster's order is kept.
#pragma once

#include <vector>

#include "frozen/rule2/audit.h"

namespace driftway::rule2 {

struct ByTown {
  ByTown(std::span<const Subject> roster, const Schedule& pairs, const Measurements& reports);

  Judgement in_roster_order(Judgement judgement) const;

  std::vector<std::uint32_t> numbers;  // By index in the roster.
  std::vector<Subject> subjects;
  Schedule schedule;
  Measurements measurements;
};

}  // namespace driftway::rule2

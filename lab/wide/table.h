// How a rule fares in the wide generator's worlds, by kind of plot.
#pragma once

#include "lab/wide/play.h"

namespace driftway::wide {

// Plays so many cases from the seed of `first` on, each against a rule of its own. The last row is of all.
std::string table_of(const Case& first, std::uint32_t seeds, const std::function<std::unique_ptr<Rule>()>& make_rule,
                     std::uint32_t jobs);

}  // namespace driftway::wide

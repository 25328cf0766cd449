// Who was cut off from the rest of the network. Such a relay says nothing about its town by being slow with it.
#pragma once

#include "frozen/rule2/towns.h"

namespace driftway::rule2 {

// By relay. `heard` is `told`, turned around.
std::vector<bool> find_cut_off(std::span<const Subject> subjects, const Towns& towns, const Schedule& schedule,
                               const Measurements& told, const Measurements& heard);

}  // namespace driftway::rule2

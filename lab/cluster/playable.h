// Which cases real nodes can play. Their roster is fixed, and every relay on it probes and reports.
#pragma once

#include "lab/cluster/plan.h"

namespace driftway::lab {

// The plan's truth, from each epoch in which it changes. The first is there for epoch 0 too.
// Throws Error, naming the choice, if the nodes would play anything but what the plan says.
std::map<Epoch, Scenario> playable_scenarios(const Plan& plan);

}  // namespace driftway::lab

// What Recovery demands of the measurements of an epoch that no fault touched.
#pragma once

#include "lab/sim/simulation.h"

namespace driftway::sim {

// Every honest relay's report is saved, asks all its partners, and has each answer that the world let through from an
// honest one. The epoch is complete, unless colluders are at least half of the witnesses and too few answers came in
// spite of all that: every pair has a witness at one end, so their silence can leave nothing to judge by.
// Throws Violation. While the roster seeks some relay at its old address, only the reports of the others about each
// other are demanded, and it returns false.
bool demand_completeness(Simulation& simulation, Epoch epoch);

}  // namespace driftway::sim

// A relay's record: what the rule reads in its standing, and how a verdict changes that.
//
// Verified epochs earn credit and refusals run up debt, and each must wear the other down first. So a short fault
// leaves no penalty on a relay that was verified, and no favour on one that was refused.
#pragma once

#include "audit/finding.h"
#include "audit/parameters.h"
#include "frozen/standing/rule2.h"

namespace driftway::rule2 {

bool has_fresh_debt(const Standing& standing);          // Of at most kMemoryEpochs.
bool was_too_slow(const Standing& standing);            // Since it was last verified, or since it fell from credit.
bool fell_from_credit(const Standing& standing);        // It is a witness that had credit until it became slow.
bool is_steady(const Standing& standing, Epoch epoch);  // It was `supported` in the kSteadyEpochs before this one.

// A witness that has not been heard for most of a day is forgotten, or the dead would keep a town refused.
bool is_forgotten(const Standing& standing);
bool was_dissenting(const Standing& standing);  // On record, when it was last heard. False once it is forgotten.

// Empty if it was not heard. One that held its town is forgotten if it dissents, and until it is a witness again.
void record_dissent(std::optional<bool> dissents, Epoch epoch, Standing& standing);

void record(const AuditParameters& parameters, Reason reason, Epoch epoch, Standing& standing);
bool held_its_town(const Standing& standing);  // It fell from credit, and was dismissed.
void admit(Standing& standing);                // As a witness.
void reinstate(Standing& standing);            // One that held its town, with the last of the credit that it had.

}  // namespace driftway::rule2

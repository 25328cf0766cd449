// Version 5 of the rules, in the form in which the log calls them.
#pragma once

#include "frozen/rule5/rule5.h"
#include "log/rules.h"

namespace driftway {

// These are described in proving_rules.h.
Rules fifth_rules(const rule5::Weights& weights, const Digest& name = {});

namespace rule5 {

std::vector<Subject> subjects_of(std::span<const Auditee> auditees);
Draw draw_of(const driftway::Draw& drawn, std::span<const Subject> subjects);

}  // namespace rule5
}  // namespace driftway

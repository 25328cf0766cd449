// Version 6 of the rules, in the form in which the log calls them.
#pragma once

#include "log/rules.h"
#include "rule/rule6.h"

namespace driftway {

// These are described in proving_rules.h.
Rules sixth_rules(const rule6::Weights& weights, const Digest& name = {});

namespace rule6 {

std::vector<Subject> subjects_of(std::span<const Auditee> auditees);
Draw draw_of(const driftway::Draw& drawn, std::span<const Subject> subjects);

}  // namespace rule6
}  // namespace driftway

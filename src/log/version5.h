// Version 5 of the rules, in the form in which the log calls them.
#pragma once

#include "log/rules.h"
#include "rule/rule5.h"

namespace driftway {

// The weights must outlive the result. States record `name`: see Rules::weights.
Rules fifth_rules(const rule5::Weights& weights, const Digest& name = {});

namespace rule5 {

// Standing that an older rule left is carried over when it is first read, so it may wait through incomplete epochs,
// among the former relays or in a genesis.
std::vector<Subject> subjects_of(std::span<const Auditee> auditees);

// The rule's own form of what Rules::draw_schedule gave for these subjects, or of any other pairs among them.
Draw draw_of(const driftway::Draw& drawn, std::span<const Subject> subjects);

}  // namespace rule5
}  // namespace driftway

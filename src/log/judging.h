// From a block's reports to the rule's judgement. It needs no more of the block, so it can run before the close.
#pragma once

#include "log/block.h"

namespace driftway {

// Both need a context whose rules this program knows, and checked reports.
Measurements measurements_of(const Context& context, const Body& body);

struct Judged {
  Assessment judgement;
  std::optional<std::string> failure;  // See rule_failure_of. The judgement is then incomplete.
};

// `again` is empty, or from an earlier judgement in this context.
Judged judgement_of(const Context& context, const Measurements& measurements, const JudgeAgain& again = {});

}  // namespace driftway

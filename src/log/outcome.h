// What follows from a finalized block. The verdict and the beacon are independent, so they can be computed side by
// side.
#pragma once

#include "log/judging.h"
#include "log/openings.h"
#include "log/seal.h"
#include "log/verdict.h"

namespace driftway {

// Every function here needs a block that is valid in `context`, whose rules this program knows.
struct Ruling {
  bool complete = false;
  Bytes verdict;
  State next;  // Lacks its beacon and its participation.
  Digest table;
  std::shared_ptr<const Bytes> table_bytes;
};

Ruling rule_on(const Context& context, const Block& block);
Ruling rule_on(const Context& context, const Block& block, Assessment judgement);  // Of the block's reports.

struct Outcome {
  Statement statement;
  Bytes verdict;
  State next;
};

Outcome conclude(const Context& context, const Header& header, Ruling ruling, const Digest& beacon);

}  // namespace driftway

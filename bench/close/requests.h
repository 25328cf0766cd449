// The roster changes that wait at a close.
#pragma once

#include "log/parts.h"
#include "roster/directory.h"

namespace driftway::testing {
class Chain;
}

namespace driftway::bench {

struct Plan;

struct Requests {
  Requests(const testing::Chain& chain, const Plan& plan, Directory& directory);  // It adds those that would join.

  std::vector<Part> genuine;
  std::vector<Part> phantoms;  // Two quotas of each kind, which only colluders hold and which they never send.
};

}  // namespace driftway::bench

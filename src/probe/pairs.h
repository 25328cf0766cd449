#pragma once

#include <span>
#include <stop_token>
#include <vector>

#include "probe/packet.h"
#include "probe/plan.h"

namespace driftway {

// A hosted relay and one of its partners. Two hosted relays that are partners make two pairs.
struct ProbePair {
  std::uint32_t host = 0;     // A place in the node's list of keys.
  std::uint32_t task = 0;     // A place in the plan's tasks,
  std::uint32_t partner = 0;  // and in that task's partners.
  RelayIndex local;
  RelayIndex remote;
  Endpoint endpoint;  // The partner's.
  ProbeKey key;
};

// The plan's pairs with their keys, which is slow: keep it off the thread that answers. It leaves out a task whose key
// is not in `hosts` and a partner whose key is not valid, and gives up early on `stop`.
std::vector<ProbePair> pairs_of(const ProbePlan& plan, std::span<const SecretKey> hosts,
                                const std::stop_token& stop = {});

}  // namespace driftway

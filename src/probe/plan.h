#pragma once

#include <vector>

#include "audit/round_trip.h"
#include "base/address.h"
#include "base/signing.h"

namespace driftway {

struct ProbePartner {
  RelayIndex relay;
  PublicKey key;
  std::vector<Endpoint> endpoints;  // One for each family that both relays have: at least one.
  bool is_stranger = false;         // Drawn evenly from the roster, so that colluders are as rare as they are there.
};

struct ProbeTask {
  RelayIndex relay;
  PublicKey key;  // Of a relay that this node hosts.
  std::vector<ProbePartner> partners;
};

// One epoch's probing for one node. It answers its partners from now until the next plan, and asks them between
// `starts` and `ends`. If that window is empty it only answers, and yields no results.
struct ProbePlan {
  NetworkId network;
  Epoch epoch;
  SteadyTime starts;
  SteadyTime ends;
  std::vector<ProbeTask> tasks;
  Milliseconds overtime{};        // How long after `ends` a node that has lost time may go on.
  bool shortens_last = false;     // The last plan goes on with its samples, and only takes these earlier ends.
  bool tells_ipv6_alone = false;  // Otherwise a partner that answers only over IPv6 is silent.
};

struct RelayResults {
  RelayIndex relay;
  std::vector<RoundTrip> round_trips;  // In the order of the task's partners.
};

// Yielded once, when the asking ends.
struct ProbeResults {
  Epoch epoch;
  std::vector<RelayResults> relays;
};

}  // namespace driftway

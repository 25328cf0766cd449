#pragma once

#include <boost/container/static_vector.hpp>
#include <map>
#include <span>
#include <vector>

#include "probe/packet.h"
#include "probe/plan.h"

namespace driftway {

// Held in place: on a large node, each pointer that a packet follows is a cache miss.
template <typename T>
using ByFamily = boost::container::static_vector<T, kFamilies>;

// A hosted relay and one of its partners. Two hosted relays that are partners make two pairs.
struct ProbePair {
  std::uint32_t host = 0;     // A place in the node's list of keys.
  std::uint32_t task = 0;     // A place in the plan's tasks,
  std::uint32_t partner = 0;  // and in that task's partners.
  RelayIndex local;
  RelayIndex remote;
  ByFamily<Endpoint> endpoints;  // The partner's.
  std::optional<ProbeKey> key;   // Empty until it is needed.
  PublicKey partner_key;
  bool is_stranger = false;
};

// Agreeing on a secret takes as long as all of a pair's packets. So it remembers those of recent plans.
class Pairer {
 public:
  static constexpr std::size_t kMostRemembered = 1 << 15;  // About 4 MB.

  explicit Pairer(std::span<const SecretKey> hosts) : hosts_(hosts.begin(), hosts.end()) {}

  // It leaves out a task whose key is not a host's. Unlike the rest, for any thread.
  std::vector<ProbePair> keyless_pairs_of(const ProbePlan& plan) const;

  // A partner with whom there is no secret is asked, and cannot answer.
  ProbeKey key_for(const ProbePair& pair, const NetworkId& network, Epoch epoch);

  std::size_t remembered() const { return secrets_.size(); }

 private:
  std::vector<SecretKey> hosts_;
  std::map<std::pair<std::uint32_t, PublicKey>, std::optional<Digest>> secrets_;
};

std::vector<ProbePair> pairs_of(const ProbePlan& plan, std::span<const SecretKey> hosts);  // With their keys.

}  // namespace driftway

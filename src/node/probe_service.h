// Asks and answers the probes of all the relays that a node hosts, on a thread that does nothing else.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "net/datagram.h"
#include "probe/pacing.h"
#include "probe/plan.h"

namespace driftway {

struct ProbeHost {
  SecretKey key;
  // What to bind: at most one of each family. Behind a NAT, a private or a wildcard address. Relays may share one.
  std::vector<Endpoint> endpoints;
};

class ProbeService {
 public:
  using Deliver = std::function<void(ProbeResults)>;  // Called on the service's thread. Must not block.

  // Throws Error if an endpoint cannot be bound.
  ProbeService(const std::vector<ProbeHost>& hosts, const DatagramFactory& open, Deliver deliver, Pacing pacing = {});
  ~ProbeService();  // Nothing is delivered once it returns.

  // Returns at once. The plan replaces the last one, which yields nothing if its window has not ended.
  void start(ProbePlan plan);

  // Since the start, named as metrics are. Like `start`, for any thread.
  std::map<std::string, std::uint64_t> counters() const;

  // What the last asking that ended fell short of, or nothing. For any thread.
  std::string warning() const;

 private:
  class Loop;
  std::unique_ptr<Loop> loop_;
};

}  // namespace driftway

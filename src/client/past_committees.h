// The committees of any epochs, followed from the genesis. It is for looking back, and so takes those of any age.
#pragma once

#include <map>

#include "client/client.h"

namespace driftway::client {

class PastCommittees {
 public:
  // `saved` is an earlier run's `latest`, and is trusted.
  explicit PastCommittees(const NetworkId& network, std::optional<Checkpoint> saved = {});

  // Throws as `follow_to` does, and passes on what else the source throws. It keeps what it has checked by then.
  Checkpoint of(Epoch epoch, const Source& source);
  const Checkpoint& latest() const;  // Throws Error if it has none.

 private:
  void learn(Checkpoint committee);
  bool is_dead_end(const Checkpoint& committee, const Source& source) const;

  NetworkId network_;
  std::map<Epoch, Checkpoint> by_start_;
  std::optional<Epoch> saved_start_;
};

}  // namespace driftway::client

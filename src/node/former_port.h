// Peers dial the port that the log has, and a new one gets there only in a block. So if many nodes change their ports
// at once, none could find another. A node in that plight also listens at its former port, until the log has the new
// one.
#pragma once

#include "base/clock.h"
#include "log/context.h"
#include "protocol/view.h"

namespace driftway {

class FormerPort {
 public:
  FormerPort() = default;
  FormerPort(std::vector<Endpoint> listen, std::vector<PublicKey> keys)
      : listen_(std::move(listen)), keys_(std::move(keys)) {}

  // Where else to listen. The port may have been freed for another program, so that is nowhere while the node does
  // without it.
  std::vector<Endpoint> endpoints(const NodeView& view, const Now& now);

 private:
  std::vector<Endpoint> logged_in(const Context& context) const;

  std::vector<Endpoint> listen_;
  std::vector<PublicKey> keys_;
  std::optional<Epoch> read_in_;
  std::vector<Endpoint> former_;
  std::optional<SteadyTime> well_at_;
  bool is_needed_ = false;
};

}  // namespace driftway

#pragma once

#include "protocol/peers/peer.h"

namespace driftway {

// Each link may be served so much a second, and much less while all of them together take too much.
class Serving {
 public:
  explicit Serving(PeerTable& peers) : peers_(peers) {}

  void admit(Peer& dialler, SteadyTime now) const;
  void charge(LinkId link, std::size_t bytes, SteadyTime now);

 private:
  PeerTable& peers_;
  Allowance everyone_;
};

}  // namespace driftway

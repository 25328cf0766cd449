#pragma once

#include "protocol/peers.h"

namespace driftway {

// One request at a time, to one peer after another until it is answered. Later attempts get longer, so a slow link
// gets through in the end, while a peer that dawdles costs one attempt.
class Errand {
 public:
  Errand(Outbox& outbox, const Peers& peers) : outbox_(outbox), peers_(peers) {}

  // The peer to ask now, if no attempt is running. `candidates` returns those that claim to have the answer.
  template <typename Candidates>
  std::optional<LinkId> next(Candidates candidates) {
    return is_idle() ? begin(candidates()) : std::nullopt;
  }
  bool is_with(LinkId link) const { return link_ == link; }
  void give_up_on(LinkId link);
  void restart();  // An answer came, and there is more to ask.
  int attempts() const { return attempts_; }

 private:
  bool is_idle();
  std::optional<LinkId> begin(std::vector<LinkId> candidates);

  Outbox& outbox_;
  const Peers& peers_;
  std::optional<LinkId> link_;
  std::set<LinkId> tried_;
  SteadyTime until_;
  int attempts_ = 0;
};

}  // namespace driftway

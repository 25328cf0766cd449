#pragma once

#include "protocol/epoch/promises.h"

namespace driftway {

// Gathers a quorum for the record that this node has endorsed. It holds nothing for any other, so colluders cannot fill
// its memory with records of their own. Endorsers are most of the roster by the time that it matters, and so they find
// each other: each swaps what it has with one peer after another.
class EndorsementExchange {
 public:
  EndorsementExchange(const Context& context, Outbox& outbox, Peers& peers, const Promises& promises)
      : context_(context), outbox_(outbox), peers_(peers), promises_(promises) {}

  void on_message(LinkId link, const Endorsements& theirs);  // Throws Invalid if the peer is at fault.
  void advance();

  const Bitmap& endorsers() const { return endorsers_; }
  std::optional<Restart> take_restart() { return std::exchange(restart_, {}); }

 private:
  void add(std::uint32_t place, const Signature& signature);
  void send(LinkId link, const Bitmap& places, std::uint8_t replies_left);

  const Context& context_;
  Outbox& outbox_;
  Peers& peers_;
  const Promises& promises_;
  std::optional<RestartRecord> record_;
  Digest hash_;
  Bitmap endorsers_;
  std::map<std::uint32_t, Signature> signatures_;
  bool has_news_ = false;
  bool has_quorum_ = false;
  std::optional<Restart> restart_;
  SteadyTime swap_at_;
  Milliseconds pause_{};
};

}  // namespace driftway

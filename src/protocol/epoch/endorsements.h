#pragma once

#include "protocol/epoch/promises.h"

namespace driftway {

// Gathers a quorum for the record that this node passes on (promises.h). It holds nothing for any other, so colluders
// cannot fill its memory with records of their own. Each such node swaps what it has with one peer after another.
//
// The overlay is drawn from the whole roster, of which the endorsers may be a small part. So they also link to each
// other, by draws from the electorate.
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
  void draw_partners();
  std::optional<LinkId> next_partner();

  const Context& context_;
  Outbox& outbox_;
  Peers& peers_;
  const Promises& promises_;
  std::optional<RestartRecord> record_;
  Digest hash_;
  Bitmap endorsers_;
  std::map<std::uint32_t, Signature> signatures_;
  bool signs_ = false;
  bool has_news_ = false;
  bool has_quorum_ = false;
  std::optional<Restart> restart_;
  SteadyTime swap_at_;
  Milliseconds pause_{};
  Peers::Search partners_;
  SteadyTime draw_at_;
  bool is_partners_turn_ = false;
};

}  // namespace driftway

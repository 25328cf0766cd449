#pragma once

#include "protocol/block_fetch.h"
#include "protocol/desk.h"
#include "protocol/retention.h"

namespace driftway {

// Fetches and checks one epoch that the node skipped: its certificates, and its block if that is this node's to keep.
class Backfill {
 public:
  Backfill(const Home& home, Outbox& outbox, Peers& peers, std::shared_ptr<const Network> network, Epoch epoch,
           bool wants_block);

  void on_message(LinkId link, const Message& message);  // Throws Invalid if the peer is at fault.

  // Whether the epoch is stored. A block that nobody can supply is done without.
  bool advance(const Retention& retention);

 private:
  void on_sealed(LinkId link, const Sealed& sealed);
  void store();

  Outbox& outbox_;
  Peers& peers_;
  Errand errand_;
  std::shared_ptr<const Network> network_;
  Epoch epoch_;
  CommitteeKeys committee_;
  bool wants_block_;
  int sought_at_attempt_ = 0;
  std::optional<Decision> decision_;
  Pool no_parts_;
  std::optional<BlockFetch> fetch_;
  std::shared_ptr<const Block> block_;
  bool checking_ = false;
  std::optional<Sealed> sealed_;
  Lifetime lifetime_;
};

}  // namespace driftway

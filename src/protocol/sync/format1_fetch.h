#pragma once

#include "protocol/sync/backfill.h"

namespace driftway {

// Fetches and checks one epoch of an inherited log of format 1. It comes whole, in the pages of a
// state, with the roster and the verdict if the peer has them.
class Format1Fetch {
 public:
  // `archive` has the epoch's committee. Only `holder` is asked: if it fails, the caller draws another offer.
  Format1Fetch(Outbox& outbox, Peers& peers, const Archive& archive, Epoch epoch, LinkId holder, const LogName& log);

  void on_message(LinkId link, const Message& message);
  bool advance();  // Whether it has finished, with the epoch or without.

  Epoch epoch() const { return epoch_; }
  bool is_whole() const { return !writes_.empty(); }
  const std::vector<Write>& writes() const { return writes_; }

 private:
  void check(Bytes stored);

  Outbox& outbox_;
  Peers& peers_;
  PeerRequest request_;
  LogName log_;
  Epoch epoch_;
  CommitteeKeys committee_;
  LinkId holder_;
  StatePages pages_;
  bool checking_ = false;
  bool is_checked_ = false;
  std::vector<Write> writes_;
  Lifetime lifetime_;
};

}  // namespace driftway

#pragma once

#include "protocol/peers/block_fetch.h"
#include "protocol/sync/keepers.h"
#include "protocol/sync/state_download.h"

namespace driftway {

// Fetches and checks one sealed epoch: its certificates and, if it is wanted whole, its block, state and openings.
class Backfill {
 public:
  // `archive` has the epoch's committee. `holder` is asked first.
  Backfill(Outbox& outbox, Peers& peers, const Archive& archive, Epoch epoch, bool whole,
           std::optional<LinkId> holder = {});

  void on_message(LinkId link, const Message& message);  // Throws Invalid if the peer is at fault.

  // Whether it has finished. If nobody can supply the whole epoch, it makes do with the certificates.
  // With `needs_verdict`, an epoch that turns out to be complete is fetched whole however long that takes, and judged
  // if this program has its rules.
  bool advance(const Keepers& keepers, bool needs_verdict = false);

  Epoch epoch() const { return epoch_; }
  int attempts() const { return request_.attempts() + (fetch_ && !block_ ? fetch_->attempts() : 0); }  // At this piece.
  bool is_whole() const { return whole_; }
  bool has_block() const { return block_ != nullptr; }
  bool is_sealed() const { return sealed_.has_value(); }
  bool is_judged() const { return verdict_.has_value(); }
  std::vector<Write> writes()
      const;  // Once it has finished. Before that, the decision and the block if they have come.

 private:
  bool needs_state() const { return whole_ && !has_state_; }
  void judge();
  void on_sealed(LinkId link, const Sealed& sealed);

  Outbox& outbox_;
  Peers& peers_;
  PeerRequest request_;
  NetworkId network_;
  Epoch epoch_;
  CommitteeKeys committee_;
  bool whole_;
  std::optional<LinkId> holder_;
  Peers::Search search_;
  int attempts_at_search_ = 0;
  std::optional<Decision> decision_;
  Pool no_parts_;
  std::optional<BlockFetch> fetch_;
  std::shared_ptr<const Block> block_;
  StateDownload state_{outbox_, request_};
  bool has_state_ = false;
  bool checking_ = false;
  std::optional<Sealed> sealed_;
  bool is_complete_ = false;
  bool lacks_rules_ = false;
  std::optional<Bytes> verdict_;
  Lifetime lifetime_;
};

}  // namespace driftway

#pragma once

#include "protocol/sync/state_download.h"

namespace driftway {

// Takes a node that is far behind to a recent epoch: it follows the committees' handovers, and then downloads the state
// whose hash the last committee finalized.
class StateSync {
 public:
  // It stops at a restart. `ahead` are the committees on both sides of one that the node has checked, by their terms.
  StateSync(Outbox& outbox, Peers& peers, const Context& from, const std::optional<TrustedCommittee>& trusted,
            std::map<Epoch, CommitteeKeys> ahead = {});

  void on_message(LinkId link, const Message& message);  // Throws Invalid if the peer is at fault.
  void advance();

  // A committee has decided a later epoch, and its state's pages keep coming. That always ends.
  bool is_downloading() const;
  const std::shared_ptr<const Context>& destination() const { return destination_; }  // Null until it is reached.

 private:
  void on_handovers(LinkId link, const Handovers& reply);
  void store(const Handover& checked);
  void open_state();

  Outbox& outbox_;
  const Peers& peers_;
  PeerRequest request_;
  std::shared_ptr<const Network> network_;
  std::optional<TrustedCommittee> trusted_;
  Epoch from_;
  // By their terms' starts: the last that was reached, and the one before. Anybody can show the newest handover before
  // its term has sealed an epoch, and honest peers then have only the earlier term's to offer.
  std::map<Epoch, CommitteeKeys> committees_;
  std::optional<Epoch> base_stored_;  // The end of a term whose handover a restart has made needless to follow.
  bool has_target_ = false;           // In this attempt.
  StateDownload state_{outbox_, request_};
  std::optional<SteadyTime> proven_at_;  // For the first time.
  bool opening_ = false;
  std::shared_ptr<const Context> destination_;
  Lifetime lifetime_;
};

}  // namespace driftway

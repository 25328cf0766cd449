// Looks for the orphans (log/gaps.h) that the node lacks, however old they are.
//
// Nothing in the log says whether a stalled epoch was decided, and peers say only what they hold whole. So a few are
// asked for each, once an epoch. Every node keeps an orphan's certificates. If those have no seal it keeps the block
// too, since the only node that sealed it may have given receipts and died.
#pragma once

#include "protocol/common/local_state.h"
#include "protocol/sync/backfill.h"

namespace driftway {

class OrphanSearch {
 public:
  // `is_wanted` says whether the node keeps an epoch whole. `store` is given each fetch that has ended.
  OrphanSearch(const LocalState& local, Outbox& outbox, Peers& peers, std::function<bool(Epoch)> is_wanted,
               std::function<void(const Backfill&)> store)
      : local_(local), outbox_(outbox), peers_(peers), is_wanted_(std::move(is_wanted)), store_(std::move(store)) {}

  void ask_again() { is_due_ = true; }                   // Once the present round is over.
  void on_message(LinkId link, const Message& message);  // Throws Invalid if the peer is at fault.
  void advance(const Keepers& keepers);

  std::vector<Epoch> unsought() const;  // In this run.

 private:
  // The committee is lacking only if the base has ended a term, and the node has gone past that by the restart.
  enum class Step : std::uint8_t { kCommittee, kCertificates, kBlock };

  const Genesis& genesis() const { return peers_.overlay().context().genesis(); }
  bool holds(Table table) const;  // Of the orphan at hand.
  bool ends_search_for_committee();
  bool ends_fetch(const Keepers& keepers);
  void finish_step();

  const LocalState& local_;
  Outbox& outbox_;
  Peers& peers_;
  std::function<bool(Epoch)> is_wanted_;
  std::function<void(const Backfill&)> store_;
  bool is_due_ = true;
  std::vector<Epoch> round_;  // The last is at hand.
  Step step_{};
  SteadyTime step_begins_;
  PeerRequest handovers_{outbox_, peers_};
  std::optional<Backfill> fetch_;
  std::set<Epoch> sought_;
};

}  // namespace driftway

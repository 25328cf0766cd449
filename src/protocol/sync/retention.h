// Keeps this node's share of the old epochs on its disk. Once an epoch it asks each neighbour what it holds, fetches
// what it lacks, and drops what others are known to hold. Certificates are never dropped.
#pragma once

#include "protocol/common/local_state.h"
#include "protocol/sync/backfill.h"
#include "protocol/sync/custody.h"

namespace driftway {

// Five years of a volunteer's share take three days, at 0.5 Mbit/s.
inline constexpr int kMostRepairsPerEpoch = 64;

class Retention {
 public:
  Retention(const LocalState& local, Outbox& outbox, Peers& peers);

  void enter(const Context& context);  // A new epoch. Stores the account, and drops what may be dropped.
  void on_message(LinkId link, const Message& message);  // Throws Invalid if the peer is at fault.

  // Only while the node has nothing more urgent to do, and has every certificate.
  void advance();

  const Keepers& keepers() const { return *keepers_; }
  const Holdings& holdings() const { return custody_.holdings; }

  // For an epoch that the node did not go through.
  bool wants(Epoch epoch) const;
  void store(const Backfill& finished);

 private:
  void hear(LinkId link, const Listening& listening);
  void ask_neighbours();
  void start_repair();

  const LocalState& local_;
  Outbox& outbox_;
  Peers& peers_;
  Custody custody_;
  std::optional<Keepers> keepers_;
  std::set<Endpoint> asked_;  // In this epoch,
  std::set<LinkId> awaited_;  // until they have answered in full.
  std::map<LinkId, Holdings> offered_;
  std::optional<Backfill> repair_;
  SteadyTime next_turn_at_;
};

}  // namespace driftway

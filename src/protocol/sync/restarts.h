#pragma once

#include "protocol/common/local_state.h"
#include "protocol/sync/proof_pages.h"
#include "protocol/sync/state_download.h"

namespace driftway {

// Learns of restarts, and passes them on. A node tells each peer that is behind which ones it has. That peer fetches
// the proof as soon as it knows the committee of the base, and checks it as a client does.
//
// A valid record is taken whether or not the node endorsed it, and even if it has since sealed the stalled epoch.
class Restarts {
 public:
  Restarts(LocalState& local, Outbox& outbox, Peers& peers) : local_(local), outbox_(outbox), peers_(peers) {}

  void on_message(LinkId link, const Message& message);  // Throws Invalid if the peer is at fault.
  void on_quorum(Restart restart);                       // Of endorsements that continue the open epoch's head.
  // Anyone can offer a false proof, which takes seconds to check. So while the log moves, each neighbour gets one try
  // an epoch, and none near the close, unless most of them offer one.
  void advance(bool is_calm, SteadyTime close);

  // Once a restart has skipped the head's epoch: the one to enter in its place. Null until that is ready.
  std::shared_ptr<const Context> destination();
  void on_new_epoch() { adoption_.reset(); }

 private:
  struct Adoption {
    Adoption(Outbox& outbox, Peers& peers) : request(outbox, peers), download(outbox, request) {}

    PeerRequest request;
    StateDownload download;  // Of the state after the base, if this node took that block for an orphan and lacks it.
    bool is_opening = false;
    std::shared_ptr<const Context> context;
    Lifetime lifetime;
  };

  const Context& open() const { return peers_.overlay().context(); }
  Epoch reached() const { return std::max(local_.head.epoch, local_.gaps.newest_start()); }
  bool may_follow(Epoch base, Epoch first) const;
  std::optional<CommitteeKeys> committee_of(Epoch epoch) const;
  bool offers_one(LinkId link) const;
  void tell(LinkId link);
  void look_for_proofs(bool is_calm);
  void on_page(LinkId link, const RestartPage& page);
  void check(std::function<RestartProof()> proof, Epoch base, std::optional<LinkId> sender);
  void accept(const RestartProof& proof, const std::vector<CommitteeKeys>& committees);
  std::optional<Epoch> last_complete_up_to(Epoch epoch) const;
  void open_first_epoch(Bytes state_after_base);

  LocalState& local_;
  Outbox& outbox_;
  Peers& peers_;
  std::set<LinkId> told_;  // Of the newest.
  std::map<LinkId, Restarted> offers_;
  SteadyTime look_at_;
  PeerRequest request_{outbox_, peers_};
  Restarted::Name wanted_;
  ProofPages received_;
  int checks_ = 0;  // Under way.
  std::optional<Adoption> adoption_;
  Lifetime lifetime_;
};

}  // namespace driftway

#pragma once

#include "protocol/epoch/dealer.h"
#include "protocol/epoch/endorsements.h"
#include "protocol/epoch/reporter.h"
#include "protocol/epoch/sealer.h"
#include "protocol/epoch/voter.h"
#include "protocol/epoch/wait.h"
#include "protocol/peers/packed_lists.h"
#include "protocol/peers/short_lists.h"

namespace driftway {

// One epoch's life on one node, from its schedule to its seal. A node that is catching up goes through the same steps,
// and merely finds that its peers already have every answer.
class OpenEpoch {
 public:
  OpenEpoch(LocalState& local, Outbox& outbox, Peers& peers, std::shared_ptr<const Context> context);

  void on_message(LinkId link, const Message& message);  // Throws Invalid if the peer is at fault.
  void on_results(const ProbeResults& results);
  void on_sleep() { cutoff_.on_sleep(); }
  void on_directory_changed();
  void submit(const Part& report);  // Throws Invalid.
  Admission endorse(const RestartRecord& record) { return promises_.endorse(record); }
  void advance();
  std::optional<Restart> take_restart() { return endorsements_.take_restart(); }
  void abandon(const Context& later);  // Which is known to be final.

  const Context& context() const { return *context_; }
  const Sealer& sealer() const { return sealer_; }
  void describe(NodeView& view) const;  // Fills in what only the open epoch knows.
  Progress progress() const;
  Stance stance() const;
  bool has_waited(Milliseconds since_the_close) const { return promises_.has_waited(since_the_close); }
  // Whether it is past its close, and the node has reason to think that a restart has ended it elsewhere.
  bool may_be_replaced() const { return lacks_pledges() || (stage_ >= Stage::kClosed && has_endorsed()); }
  // Until then the epoch cannot be sealed, if clocks are right. It is in the past once the node has closed it.
  SteadyTime closes_by() const { return stage_ == Stage::kOpen ? cutoff_.expected_close() : SteadyTime{}; }
  std::shared_ptr<const Block> find_block(const Digest& hash) const { return candidates_.find_to_serve(hash); }
  const PiecePuzzle* find_in_pieces(const Digest& hash) const { return candidates_.find_in_pieces(hash); }
  std::shared_ptr<const Context> successor() const {
    return stage_ == Stage::kSealed ? sealer_.next_context() : nullptr;
  }

 private:
  bool follows_votes() const { return roles_.is_member() || peers_.uses_go_betweens(); }
  bool lacks_pledges() const { return stage_ == Stage::kClosed && !finalization_ && !promises_.passes_gate(); }
  bool has_endorsed() const { return promises_.endorsed() != nullptr; }
  void on_items(LinkId link, const Items& items);
  void on_expanded(const std::vector<Part>& lists);
  void offer_what_it_names(const Part& list);
  void keep_early_pledges();
  void on_pushed(LinkId link, const Outline& outline);
  void dispatch_arrivals();
  std::vector<LinkId> sources_of_the_decision();
  void advance_until_decided();
  void advance_until_sealed();
  void publish_lists(const Bitmap& seats);
  std::optional<Wait> wait()
      const;  // Empty unless the epoch is closed, and the node has no reason to think itself behind.
  void decide(const CertifiedVote& finalization, const std::shared_ptr<const Block>& block);
  void note_pledges(const std::vector<Part>& saved_reports);
  void commit_seal();

  LocalState& local_;
  Outbox& outbox_;
  Peers& peers_;
  const std::shared_ptr<const Context> context_;
  const Roles roles_;

  // Each is given only those above it that it uses.
  Pool pool_;
  Gossip gossip_;
  ListExpander expander_;
  ListUnpacker unpacker_;
  Journal journal_;
  Publisher publisher_;
  Cutoff cutoff_;
  TicketGuard guard_;
  Promises promises_;
  EndorsementExchange endorsements_;
  RosterChanges changes_;
  ChangeSupply change_supply_;
  Reporter reporter_;
  Dealer dealer_;
  Candidates candidates_;
  ViewTimer view_timer_;
  Proposer proposer_;
  Voter voter_;
  Speculation speculation_;
  Sealer sealer_;
  Hedged<> decision_requests_;

  Stage stage_ = Stage::kOpen;
  bool changes_requested_ = false;
  Bitmap kept_pledges_;
  SteadyTime pledges_kept_at_;
  std::optional<SteadyTime> heard_of_decision_at_;
  std::optional<SteadyTime> next_epoch_at_;
  std::optional<CertifiedVote> finalization_;
  std::shared_ptr<const Block> final_block_;
};

}  // namespace driftway

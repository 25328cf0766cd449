#pragma once

#include "protocol/epoch/proposer.h"
#include "protocol/epoch/ticket_guard.h"
#include "protocol/epoch/view_timer.h"

namespace driftway {

// Gives Consensus its signatures, blocks and timer. All of a node's free seats vote alike.
class Voter {
 public:
  Voter(const Context& context, Outbox& outbox, Pool& pool, Gossip& gossip, Journal& journal, Publisher& publisher,
        TicketGuard& guard, Candidates& candidates, ViewTimer& timer, Proposer& proposer)
      : context_(context),
        outbox_(outbox),
        pool_(pool),
        gossip_(gossip),
        journal_(journal),
        publisher_(publisher),
        guard_(guard),
        candidates_(candidates),
        timer_(timer),
        proposer_(proposer) {}

  void on_item(Topic topic, const Part& item);  // Any that has entered the pool.
  void advance();

  const Consensus& consensus() const { return consensus_; }
  View view() const { return consensus_.view(); }
  const std::optional<CertifiedVote>& finalization() const { return finalization_; }

 private:
  void on_vote(Seat seat, const Signed<Vote>& vote);
  void drop_old_blocks();
  bool objects_to(const Digest& hash);

  const Context& context_;
  Outbox& outbox_;
  Pool& pool_;
  Gossip& gossip_;
  Journal& journal_;
  Publisher& publisher_;
  TicketGuard& guard_;
  Candidates& candidates_;
  ViewTimer& timer_;
  Proposer& proposer_;
  Consensus consensus_;
  std::map<Digest, std::optional<View>> objected_in_;  // An objection is weighed again in each view.
  std::map<View, Collector<Vote>> collectors_;
  std::optional<CertifiedVote> finalization_;
  View timed_view_;
  SteadyTime votes_at_;
};

}  // namespace driftway

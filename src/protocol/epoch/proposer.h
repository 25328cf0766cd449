#pragma once

#include "log/consensus.h"
#include "protocol/epoch/candidates.h"
#include "protocol/epoch/change_supply.h"
#include "protocol/epoch/roster_changes.h"

namespace driftway {

// A leader's part in a view.
class Proposer {
 public:
  Proposer(const Context& context, const Roles& roles, Outbox& outbox, const Pool& pool, Gossip& gossip,
           Publisher& publisher, RosterChanges& changes, ChangeSupply& change_supply, Candidates& candidates,
           const Bitmap& valid_dealings)
      : context_(context),
        roles_(roles),
        outbox_(outbox),
        pool_(pool),
        gossip_(gossip),
        publisher_(publisher),
        changes_(changes),
        change_supply_(change_supply),
        candidates_(candidates),
        valid_dealings_(valid_dealings) {}

  // Does nothing unless one of the node's seats leads the view, and has yet to propose.
  void propose(const Consensus& consensus, SteadyTime view_began);

 private:
  // A quorum of lists, and what they decide. Making one reads every name in every list, so a leader keeps it while it
  // waits for what is lacking.
  struct Draft {
    using Basis = std::array<std::size_t, 4>;  // Counts of all that the choice of lists depends on.

    View view;
    Basis basis;
    std::vector<Part> lists;
    Inclusion inclusion;
  };

  struct Weight {
    std::size_t reports = 0;
    std::size_t packed_bytes = 0;
  };

  void weigh_new_lists();
  Draft::Basis basis_in(View view) const;
  bool is_thin(const Draft& draft) const;
  bool needs_a_new_draft(View view, bool is_pressed) const;
  void make_draft(View view);

  // The block that an honest leader makes of its pool. Empty while it lacks a list, a dealing, a report or a nonce that
  // it needs. Unless `is_pressed`, it is also empty while the lists so far would refuse many reports that the leader
  // holds, or are a quorum only with bloated ones.
  std::optional<Block> block_from_pool(View view, bool is_pressed);
  std::vector<Part> fullest_quorum_of_lists(View view) const;

  const Context& context_;
  const Roles& roles_;
  Outbox& outbox_;
  const Pool& pool_;
  Gossip& gossip_;
  Publisher& publisher_;
  RosterChanges& changes_;
  ChangeSupply& change_supply_;
  Candidates& candidates_;
  const Bitmap& valid_dealings_;
  std::map<std::uint32_t, Weight> weights_;  // Of each pooled list.
  // Lists that are far longer than most. A colluder can fill its own with what it has made up, and every node would
  // have to fetch and keep that.
  Bitmap bloated_;
  std::optional<Draft> draft_;
  SteadyTime propose_at_;
  std::optional<SteadyTime> tried_at_;
};

}  // namespace driftway

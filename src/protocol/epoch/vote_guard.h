#pragma once

#include "log/consensus.h"
#include "protocol/common/local_state.h"
#include "protocol/epoch/publisher.h"

namespace driftway {

// Says which of the node's seats may sign in the open epoch, and what. A seat is free if the store has all its votes.
// How a store comes to know that is up to TicketGuard, or under older rules to past/quarantine.
class VoteGuard {
 public:
  VoteGuard(const VoteGuard&) = delete;
  virtual ~VoteGuard() = default;

  // Signs what keeps the node's keys free, or frees them. It comes before the questions below in each step.
  virtual void advance() = 0;

  const Bitmap& free_seats() const { return free_; }
  virtual Bitmap acting_seats() const;  // Those that may list and propose.
  bool votes() const { return !acting_seats().empty(); }

  std::string reason_to_abstain() const;            // Empty if all of the node's seats vote by themselves.
  virtual std::string reason_to_pause() const = 0;  // Empty unless the epoch waits for seats that may have lost votes.

  virtual bool objects_to(const Block& /*valid_block*/) { return false; }  // Whether it would cost seats their tickets.

  // Each holds all the seats back if it shows a free one's signature on something that the node has no record of.
  virtual void check_new_item(Topic topic, std::uint32_t slot);  // From a peer, checked, and not in the pool.
  virtual void check_final_parts(const Body& body, const BySection<Bitmap>& pooled);
  void check_certificate(const CertifiedVote& certified, const Consensus& own);

  virtual void on_sealed(const Block& block, const State& next) = 0;  // In the commit that moves the head.

  // Only past/quarantine has these.
  virtual bool takes(const Items& /*items*/) { return false; }
  virtual void free_keys_by(const State& /*earlier*/, const Block& /*its_block*/) {}
  virtual Bitmap copying_seats() const { return {}; }
  virtual std::optional<Vote> vote_to_copy(Topic /*topic*/) const { return std::nullopt; }

 protected:
  VoteGuard(const Context& context, const Roles& roles, LocalState& local, Outbox& outbox)
      : context_(context), roles_(roles), local_(local), outbox_(outbox) {
    sort_seats();
  }

  void sort_seats();  // By Head::hosted.
  virtual void hold_every_key_back() = 0;
  virtual std::string why_seats_are_held_back() const = 0;

  const Context& context_;
  const Roles& roles_;
  LocalState& local_;
  Outbox& outbox_;
  Bitmap free_;
  Bitmap held_back_;  // The node's other seats.

 private:
  void on_forgotten_signature(std::string_view what);
};

using MakeVoteGuard = std::unique_ptr<VoteGuard>(const Context&, const Roles&, LocalState&, Outbox&, const Pool&,
                                                 const Gossip&, Publisher&);

}  // namespace driftway

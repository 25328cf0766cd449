// What a seat may do while its key is in quarantine (quarantine.h).
//
// It abstains, unless the seats outside quarantine are no quorum. Then it lists and proposes, which is safe to do
// twice, and copies a vote once all those others have cast it, and have answered the census with every seat that it
// takes to be in quarantine. It does so only while those seats and all that the colluders can hold are no quorum
// together. Beyond that the old disks and the colluders may have decided the epoch unseen, so the log pauses.
//
// Safety. Take the first copy of a vote, and call the seats that it was copied from its sources. Every quorum includes
// an honest source, which cast that vote by the rules. So a rival certificate needs a first copy too. If one honest
// source of each copy were in quarantine for the other, each would have answered after the other had declared, and
// neither answers after declaring. So all the honest sources of one copy are sources of the other, and cast both votes
// by the rules, which log/consensus.h forbids. spec/census.pml checks this.
#pragma once

#include "log/consensus.h"
#include "protocol/epoch/census.h"
#include "protocol/epoch/quarantine.h"

namespace driftway {

// Says which of the node's seats may sign in the open epoch, and what.
class VoteGuard {
 public:
  VoteGuard(const Context& context, const Roles& roles, LocalState& local, Outbox& outbox, const Pool& pool,
            Publisher& publisher, Census& census);

  // Publishes the nonce, and takes part in the census. It comes before the questions below in each step.
  void advance();

  const Bitmap& free_seats() const { return free_; }  // The node's own that are not in quarantine.
  Bitmap acting_seats() const;                        // Those that may list and propose.
  bool votes() const { return !acting_seats().empty(); }
  Bitmap copying_seats() const;
  std::optional<Vote> vote_to_copy(Topic topic) const;  // While there are copying seats.

  // A seat that is freed within the epoch has perhaps declared. It then votes by the rules, as its old disk might have.
  void free_keys_by(const State& earlier, const Block& its_block);

  std::string reason_to_abstain() const;  // Empty if all of the node's seats vote by themselves.
  std::string reason_to_pause() const;    // Empty unless quarantines hold up the epoch.

  // Each begins a quarantine if it shows a free key's signature on something that the node has no record of.
  void check_new_item(Topic topic, std::uint32_t slot);  // From a peer, checked, and not in the pool.
  void check_certificate(const CertifiedVote& certified, const Consensus& own);
  void check_final_parts(const Body& body, const BySection<Bitmap>& pooled);

 private:
  enum class Need : std::uint8_t { kNone, kCopies, kRelaunch };

  void sort_seats();
  void on_forgotten_signature(std::string_view what);
  void on_foreign_nonce(RelayIndex relay);
  void publish_nonce();
  std::optional<RelayIndex> relay_to_lend_its_slot() const;
  Need need() const;

  const Context& context_;
  const Roles& roles_;
  LocalState& local_;
  Outbox& outbox_;
  const Pool& pool_;
  Publisher& publisher_;
  Census& census_;
  const std::size_t most_colluding_;
  Bitmap free_;
  Bitmap held_back_;      // The node's other seats.
  Bitmap in_quarantine_;  // Of the whole committee, as far as this node knows.
  bool nonce_is_due_ = true;
};

}  // namespace driftway

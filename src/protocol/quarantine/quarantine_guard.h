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

#include "protocol/epoch/vote_guard.h"
#include "protocol/quarantine/census.h"
#include "protocol/quarantine/quarantine.h"

namespace driftway {

class QuarantineGuard final : public VoteGuard {
 public:
  QuarantineGuard(const Context& context, const Roles& roles, LocalState& local, Outbox& outbox, const Pool& pool,
                  const Gossip& gossip, Publisher& publisher);

  void advance() override;  // Publishes the nonce, and takes part in the census.
  bool takes(const Items& items) override {
    if (items.topic == Census::kAnswers) census_.on_answers(items.parts);
    return items.topic == Census::kAnswers;
  }
  void on_sealed(const Block& block, const State& /*next*/) override {
    end_quarantine_if_served(local_, outbox_, context_.state, block, context_.state);
  }

  Bitmap acting_seats() const override;
  Bitmap copying_seats() const override;
  std::optional<Vote> vote_to_copy(Topic topic) const override;  // While there are copying seats.

  // A seat that is freed within the epoch has perhaps declared. It then votes by the rules, as its old disk might have.
  void free_keys_by(const State& earlier, const Block& its_block) override;

  std::string reason_to_pause() const override;  // Empty unless quarantines hold up the epoch.

  // These also look for another node's nonce or enrolment.
  void check_new_item(Topic topic, std::uint32_t slot) override;
  void check_final_parts(const Body& body, const BySection<Bitmap>& pooled) override;

 private:
  enum class Need : std::uint8_t { kNone, kCopies, kRelaunch };

  void hold_every_key_back() override;
  std::string why_seats_are_held_back() const override;
  void take_stock();
  void on_foreign_nonce(RelayIndex relay);
  void publish_nonce();
  std::optional<RelayIndex> relay_to_lend_its_slot() const;
  Need need() const;

  const Pool& pool_;
  Publisher& publisher_;
  Census census_;
  const std::size_t most_colluding_;
  Bitmap in_quarantine_;  // Of the whole committee, as far as this node knows.
  bool nonce_is_due_ = true;
};

}  // namespace driftway

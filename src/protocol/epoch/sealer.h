#pragma once

#include "protocol/epoch/publisher.h"
#include "protocol/epoch/speculation.h"
#include "protocol/peers/hedged.h"

namespace driftway {

// Takes a finalized block to its seal. Every node computes the verdict and checks the beacon for itself; members also
// open the beacon and sign the result. Nothing is opened before `begin`, which needs the finality certificate.
class Sealer {
 public:
  struct RuledTable {
    Digest hash;
    std::shared_ptr<const Bytes> bytes;  // Null until the node has judged, and for an incomplete epoch.
  };

  Sealer(std::shared_ptr<const Context> context, const Roles& roles, Outbox& outbox, Peers& peers, const Pool& pool,
         Gossip& gossip, Publisher& publisher)
      : context_(std::move(context)),
        roles_(roles),
        outbox_(outbox),
        peers_(peers),
        pool_(pool),
        gossip_(gossip),
        publisher_(publisher),
        requests_(outbox, peers) {}

  // The dealings in `unverified` slots are verified before a share of them is opened.
  void begin(std::shared_ptr<const Block> final_block, const Precomputed& precomputed, const Bitmap& unverified);
  void on_item(Topic topic, const Part& item);
  void on_message(LinkId link, const Message& message);

  // Throws Error if a quorum sealed something else than this node computed. `served` is the seal of the table that it
  // already serves for this epoch, if any.
  void advance(const Statement* served);

  bool is_done() const { return outcome_ && seal_; }
  const Seal* seal() const { return seal_ ? &*seal_ : nullptr; }
  const RuledTable& table() const { return table_; }
  const Explain& explain_again() const { return explain_again_; }  // See Assessment.
  Outcome& outcome() { return *outcome_; }
  Openings openings() const;
  void prepare_next_epoch();  // Drawing its schedule is slow, and nobody waits for that as they do for the seal.
  const std::shared_ptr<const Context>& next_context() const { return next_context_; }  // Null until it is ready.

 private:
  struct Opened {
    std::shared_ptr<const EncryptedShares> sum;
    std::map<Seat, Opening> own;
  };
  struct Verified {
    std::map<Seat, Opening> openings;
    std::optional<Digest> beacon;
  };

  void on_opened(const Opened& opened);
  void verify_openings();
  void on_beacon();
  void endorse();

  std::shared_ptr<const Context> context_;
  const Roles& roles_;
  Outbox& outbox_;
  const Peers& peers_;
  const Pool& pool_;
  Gossip& gossip_;
  Publisher& publisher_;
  Hedged<> requests_;
  std::shared_ptr<const Block> block_;
  std::optional<Ruling> ruling_;
  RuledTable table_;
  Explain explain_again_;
  std::shared_ptr<const EncryptedShares> sum_;
  std::vector<SeatOpening> unverified_;
  bool verifying_ = false;
  Verified verified_;
  std::optional<Outcome> outcome_;
  Collector<Digest> endorsements_;
  std::optional<Seal> seal_;
  std::shared_ptr<const Context> next_context_;
  Lifetime lifetime_;
};

}  // namespace driftway

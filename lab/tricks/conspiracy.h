// The colluders, in the simulator or on real sockets. Each runs a real node, and rewrites what goes into it and what
// comes out.
#pragma once

#include <set>

#include "lab/tricks/draw_digest.h"
#include "protocol/common/pool.h"
#include "protocol/protocol.h"

namespace driftway::sim {

enum class Trick : std::uint8_t {
  // With their relays' and seats' keys.
  kStall,        // No list, proposal, vote, dealing, opening or endorsement.
  kEchoVotes,    // Every member is sent the list and the votes that it signed itself, a vote to finalize, and a pledge.
  kFalseLists,   // A different false list for every member.
  kEquivocate,   // As leader: two valid blocks, whatever earlier views notarized.
  kDropCountry,  // As leader: a block without one country's reports, or any nonce.
  kSlipInLate,   // As leader: a block with a report that was signed after the cutoff, and own lists that name it.
  kHideBlock,    // As leader: a proposal whose block only some can get.
  kDropReclaims,  // As leader: a valid block, with no reclaim that it can leave out.
  kFalseDealings,
  kFalseOpenings,  // And false endorsements.
  kTwoReports,
  kFillQueue,    // A roster change from every relay in every epoch.
  kFalseNonces,  // Every relay draws tickets of every rank, and different ones for each peer.
  // As peers.
  kLieAboutProgress,
  kNeverDeliver,  // They offer everything.
  kReconnect,     // They offer everything, and start a new link when asked for it.
  kGarbage,
  kReplay,
  kRequestFlood,
  kGuests,       // Links without a key, which offer everything and never deliver.
  kFalseOffers,  // They say that they have a proposed block or its pieces, and never deliver.
  kTrickle,      // They add made-up pieces to a block and pages to a state, and deliver those ever more slowly.
  kLast = kTrickle
};

std::vector<Trick> all_tricks();
std::string_view to_string(Trick trick);

struct TrickMix {
  std::vector<Trick> tricks;
  double chance = 1;         // That a trick is played in an epoch.
  std::uint32_t guests = 3;  // From each colluding node to each honest one.
};

// What the colluders know of one epoch, all together.
struct Knowledge {
  Pool honest_items;  // And everybody's reports and nonces.
  std::map<Digest, Block> forged;
};

class Conspiracy {
 public:
  Conspiracy(const Conspiracy&) = delete;
  virtual ~Conspiracy() = default;

  bool plays(Trick trick, Epoch epoch) const;
  Knowledge& knowledge(Epoch epoch);

  virtual void count(Trick trick) = 0;
  virtual void note(std::string_view deed) = 0;
  virtual const Context* context(Epoch epoch) const = 0;  // Null if the colluders have yet to learn it.
  virtual bool colludes(const PublicKey& key) const = 0;
  virtual bool leads_to_an_honest_node(LinkId link) const = 0;
  virtual bool in_first_half(LinkId link, Epoch epoch) const = 0;  // Of the honest, who are told different things.

  const TrickMix mix;
  Dice& dice;

 protected:
  Conspiracy(TrickMix its_mix, Dice& its_dice) : mix(std::move(its_mix)), dice(its_dice), secret_(dice.next()) {}

  std::uint64_t secret_;

 private:
  std::map<Epoch, Knowledge> knowledge_;
};

// A node whose messages pass through a colluder's hands.
class ByzantineNode : public Protocol {
 public:
  ByzantineNode(Conspiracy& conspiracy, std::unique_ptr<Protocol> inner)
      : conspiracy_(conspiracy), dice_(conspiracy.dice), inner_(std::move(inner)) {}

  Effects step(Now now, Event event) final;
  NodeView view() const final { return inner_->view(); }

 protected:
  // Each returns whether its argument goes on its way.
  virtual bool on_event(Event& event) = 0;
  virtual bool on_incoming(LinkId link, const Message& message) = 0;
  virtual bool on_outgoing(LinkId link, Message& message) = 0;

  void send(LinkId link, const Message& message) { send_bytes(link, encode(message)); }
  void send_bytes(LinkId link, Bytes bytes);
  void send_after(Milliseconds delay, LinkId link, const Message& message);

  Conspiracy& conspiracy_;
  Dice& dice_;
  std::vector<Endpoint> dials_;
  std::vector<LinkId> closes_;

 private:
  std::unique_ptr<Protocol> inner_;
  std::vector<Send> sends_;
  SteadyTime now_;
  std::multimap<SteadyTime, Send> held_back_;
};

std::unique_ptr<Protocol> make_key_attacker(Conspiracy& conspiracy, NodeSettings settings,
                                            std::unique_ptr<Protocol> inner);

}  // namespace driftway::sim

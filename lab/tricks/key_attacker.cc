// The tricks that need a relay's or a seat's key. They answer each peer in its own terms, so they go on even when the
// node inside has noticed its own double signatures and abstains.
#include "lab/tricks/forgery.h"
#include "protocol/common/pieces.h"

namespace driftway::sim {
namespace {

constexpr std::array kLeadersTricks{Trick::kEquivocate, Trick::kDropCountry,  Trick::kSlipInLate,
                                    Trick::kHideBlock,  Trick::kDropReclaims, Trick::kFalseDealings};

class KeyAttacker final : public ByzantineNode {
 public:
  KeyAttacker(Conspiracy& conspiracy, NodeSettings settings, std::unique_ptr<Protocol> inner)
      : ByzantineNode(conspiracy, std::move(inner)), settings_(std::move(settings)) {}

 private:
  struct Contact {
    std::optional<Progress> theirs;
    Progress ours;
    std::optional<Epoch> greeted_in;
    std::optional<Epoch> listed_in;
    std::optional<std::pair<Epoch, View>> proposed_in;
  };

  bool on_event(Event& event) override;
  bool on_incoming(LinkId link, const Message& message) override;
  bool on_outgoing(LinkId link, Message& message) override;

  bool plays(Trick trick, Epoch epoch) const { return conspiracy_.plays(trick, epoch); }
  void play(Trick trick, LinkId link, const Items& items);
  Forger* forger(Epoch epoch);  // Null unless the epoch is the newest that this node has met.
  std::optional<Trick> leaders_trick(Epoch epoch, View view) const;
  void knowledge(const Items& items);
  void greet(LinkId link, Epoch epoch);
  void on_items(LinkId link, const Items& items);
  void propose(LinkId link, Contact& contact);
  bool serve(LinkId link, const Message& request);
  bool withholds(const Items& items, const Part& part);

  const NodeSettings settings_;
  std::map<LinkId, Contact> contacts_;
  Epoch epoch_;
  std::optional<Forger> forger_;
  std::map<std::pair<View, bool>, Digest> proposals_;
};

Forger* KeyAttacker::forger(Epoch epoch) {
  const Context* context = conspiracy_.context(epoch);
  if (context == nullptr || epoch < epoch_) return nullptr;
  if (!forger_ || epoch != epoch_) {
    forger_.emplace(*context, settings_, dice_);
    epoch_ = epoch;
    proposals_.clear();
  }
  return &*forger_;
}

void KeyAttacker::play(Trick trick, LinkId link, const Items& items) {
  if (items.parts.empty()) return;
  conspiracy_.count(trick);
  knowledge(items);
  send(link, items);
}

bool KeyAttacker::on_event(Event& event) {
  if (const auto* closed = std::get_if<LinkClosed>(&event)) contacts_.erase(closed->link);
  const auto* results = std::get_if<ProbeResults>(&event);
  return results == nullptr ||
         !(plays(Trick::kSlipInLate, results->epoch) || plays(Trick::kTwoReports, results->epoch));
}

bool KeyAttacker::on_incoming(LinkId link, const Message& message) {
  if (const auto* progress = std::get_if<Progress>(&message)) {
    Contact& contact = contacts_[link];
    contact.theirs = *progress;
    if (forger(progress->epoch) == nullptr) return true;
    if (std::exchange(contact.greeted_in, progress->epoch) != progress->epoch) greet(link, progress->epoch);
    propose(link, contact);
  } else if (const auto* items = std::get_if<Items>(&message)) {
    if (!items->parts.empty() && forger(items->epoch) != nullptr) on_items(link, *items);
  }
  return !serve(link, message);
}

void KeyAttacker::greet(LinkId link, Epoch epoch) {
  const bool first_half = conspiracy_.in_first_half(link, epoch);
  if (plays(Trick::kFalseDealings, epoch)) play(Trick::kFalseDealings, link, forger_->dealings(first_half));
  // False offers bite only if hardly any member holds just the leader's reports.
  const bool is_fast = plays(Trick::kFalseOffers, epoch) ? dice_.chance(0.5) : first_half;
  if (plays(Trick::kTwoReports, epoch)) play(Trick::kTwoReports, link, forger_->reports(is_fast));
  if (plays(Trick::kEchoVotes, epoch)) play(Trick::kEchoVotes, link, forger_->pledges());
  if (plays(Trick::kFillQueue, epoch)) play(Trick::kFillQueue, link, forger_->idle_changes());
  if (plays(Trick::kFalseNonces, epoch)) play(Trick::kFalseNonces, link, forger_->nonces(draw_digest(dice_)));
}

void KeyAttacker::knowledge(const Items& items) {
  const Context* context = conspiracy_.context(items.epoch);
  const Kind kind = items.topic.kind;
  if (context == nullptr || kind > Kind::kNonce || kind == Kind::kChange) return;
  for (const Part& part : items.parts) {
    const bool is_by_seat = kind == Kind::kDealing || kind == Kind::kList;
    if (is_by_seat && conspiracy_.colludes(context->keys[part.slot])) continue;
    conspiracy_.knowledge(items.epoch).honest_items.add(items.topic, part);
  }
}

void KeyAttacker::on_items(LinkId link, const Items& items) {
  knowledge(items);
  const Kind kind = items.topic.kind;
  const Bytes& first = items.parts.front().bytes;
  if (kind == Kind::kList) {
    const bool lies = plays(Trick::kFalseLists, epoch_);
    if ((lies || plays(Trick::kEchoVotes, epoch_)) && std::exchange(contacts_[link].listed_in, epoch_) != epoch_) {
      const auto theirs = body_of<List>(first);
      play(lies ? Trick::kFalseLists : Trick::kEchoVotes, link,
           forger_->from_every_seat(items.topic, Purpose::kList, lies ? forger_->falsified(theirs) : theirs));
    }
    for (auto& [other, contact] : contacts_) propose(other, contact);
  } else if (items.topic.holds_votes() && plays(Trick::kEchoVotes, epoch_)) {
    const auto vote = body_of<Vote>(first);
    play(Trick::kEchoVotes, link, forger_->votes(vote));
    if (vote.kind == VoteKind::kNotarize) send(link, forger_->votes({VoteKind::kFinalize, vote.view, vote.block}));
  } else if (kind == Kind::kFinalizeVote && plays(Trick::kFalseOpenings, epoch_)) {
    const Opening opening{.share = {draw_digest(dice_).bytes}};
    play(Trick::kFalseOpenings, link, forger_->from_every_seat({Kind::kOpening}, Purpose::kOpening, opening));
    play(Trick::kFalseOpenings, link,
         forger_->from_every_seat({Kind::kEndorsement}, Purpose::kStatement, draw_digest(dice_)));
  }
}

std::optional<Trick> KeyAttacker::leaders_trick(Epoch epoch, View view) const {
  std::vector<Trick> played;
  std::ranges::copy_if(kLeadersTricks, std::back_inserter(played), [&](Trick trick) { return plays(trick, epoch); });
  return played.empty() ? std::nullopt : std::optional(played[(epoch.value + view.value) % played.size()]);
}

void KeyAttacker::propose(LinkId link, Contact& contact) {
  if (!contact.theirs || contact.theirs->epoch != epoch_ || !contact.theirs->member) return;
  const View view = contact.theirs->view;
  const auto leader = forger_->roles.seats.find(conspiracy_.context(epoch_)->leader(view));
  const std::optional<Trick> trick = leaders_trick(epoch_, view);
  if (leader == forger_->roles.seats.end() || !trick || contact.proposed_in == std::pair(epoch_, view)) return;

  const bool second = trick == Trick::kEquivocate && !conspiracy_.in_first_half(link, epoch_);
  if (!proposals_.contains({view, second})) {
    Knowledge& knowledge = conspiracy_.knowledge(epoch_);
    std::optional<Block> block = forger_->block(knowledge.honest_items, *trick, 2 * view.value + (second ? 1 : 0));
    if (!block) return;
    const Digest hash = proposals_[{view, second}] = block->header.hash();
    knowledge.forged.emplace(hash, std::move(*block));
    conspiracy_.count(*trick);
    conspiracy_.note(fmt::format("a colluder leads view {} of epoch {}: {} {}", view.value, epoch_.value,
                                 to_string(*trick), to_hex(hash).substr(0, 6)));
  }
  const Digest hash = proposals_.at({view, second});
  contact.proposed_in = {epoch_, view};
  send(link, Progress{epoch_, Stage::kClosed, true, contact.ours.overlay, view, {hash}});
  send(link, Items{epoch_,
                   {Kind::kProposal},
                   {forger_->sign(*leader->second, Purpose::kProposal, view.value, Proposal{view, hash})}});
}

bool KeyAttacker::serve(LinkId link, const Message& request) {
  const auto answer = [&]<typename Request>(const Request& asked) {
    if constexpr (requires {
                    asked.block.bytes;
                    asked.epoch;
                  }) {
      const std::map<Digest, Block>& forged = conspiracy_.knowledge(epoch_).forged;
      if (!forged.contains(asked.block)) return false;
      if (plays(Trick::kHideBlock, epoch_) && conspiracy_.in_first_half(link, epoch_)) return true;
      const Block& block = forged.at(asked.block);
      const PiecedBlock pieced(std::make_shared<const Block>(block));
      if constexpr (std::same_as<Request, GetOutline>) send(link, Outline::of(block));
      if constexpr (std::same_as<Request, GetPieceTags>)
        send(link, PieceTags{asked.block, asked.salt, pieced.tags(asked.salt)});
      if constexpr (std::same_as<Request, GetPieces>) {
        Pieces reply{asked.block};
        for (const WantedPiece& wanted : asked.pieces) reply.pieces.push_back(pieced.piece(wanted, asked.salt));
        send(link, reply);
      }
      return true;
    }
    return false;
  };
  return std::visit(answer, request);
}

// Whether a trick takes the place of what the node inside has signed.
bool KeyAttacker::withholds(const Items& items, const Part& part) {
  const Kind kind = items.topic.kind;
  const Epoch epoch = items.epoch;
  const Context* context = conspiracy_.context(epoch);
  if (context == nullptr || kind == Kind::kReport || kind == Kind::kChange || kind == Kind::kNonce ||
      kind == Kind::kNotarization || kind == Kind::kNullification || kind == Kind::kPledge) {
    return false;
  }
  const std::uint32_t seat = kind == Kind::kProposal ? context->leader({part.slot}).value : part.slot;
  if (!conspiracy_.colludes(context->keys[seat])) return false;
  if (plays(Trick::kStall, epoch)) {
    conspiracy_.count(Trick::kStall);
    return true;
  }
  if (kind == Kind::kProposal) return leaders_trick(epoch, {part.slot}).has_value();
  if (kind == Kind::kList) return plays(Trick::kFalseLists, epoch);
  return items.topic.holds_votes() && plays(Trick::kEchoVotes, epoch);
}

bool KeyAttacker::on_outgoing(LinkId link, Message& message) {
  if (auto* progress = std::get_if<Progress>(&message)) {
    contacts_[link].ours = *progress;
    if (progress->epoch != epoch_) return true;
    // So that a member whose clock is fast believes it, and states that time beside the false ones.
    const Context* context = conspiracy_.context(epoch_);
    progress->close_is_long_past |=
        context != nullptr && context->takes_attendance() && plays(Trick::kFalseLists, epoch_);
    for (const auto& [which, hash] : proposals_) {
      if (progress->blocks.size() < kMostBlocksNamed) progress->blocks.push_back(hash);
    }
  } else if (const auto* lists = std::get_if<ShortLists>(&message); lists != nullptr && !lists->block) {
    return !withholds({lists->epoch, {Kind::kList}}, {lists->lists.front().seat.value});
  } else if (const auto* packed = std::get_if<PackedLists>(&message)) {
    return !withholds({packed->epoch, {Kind::kList}}, {packed->signers.front().seat.value});
  } else if (auto* items = std::get_if<Items>(&message)) {
    knowledge(*items);
    std::erase_if(items->parts, [&](const Part& part) { return withholds(*items, part); });
    return !items->parts.empty();
  }
  return true;
}

}  // namespace

std::unique_ptr<Protocol> make_key_attacker(Conspiracy& conspiracy, NodeSettings settings,
                                            std::unique_ptr<Protocol> inner) {
  return std::make_unique<KeyAttacker>(conspiracy, std::move(settings), std::move(inner));
}

}  // namespace driftway::sim

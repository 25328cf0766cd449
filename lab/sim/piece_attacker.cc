// The tricks that hold up a download, without a lie that could be proven at once.
#include "lab/sim/adversary.h"
#include "protocol/common/pieces.h"

namespace driftway::sim {
namespace {

constexpr Time kBetweenOffers{250};  // A little less than a node waits for an answer.
constexpr Time kFirstDrip{100};
constexpr std::uint32_t kMadeUpPieces = 90;

// Nonces of relays that do not exist, one in each piece. Nothing but the whole block shows them to be false.
std::map<std::uint32_t, Part> made_up_pieces() {
  std::map<std::uint32_t, Part> pieces;
  for (std::uint32_t number = 0; pieces.size() < kMadeUpPieces; ++number) {
    const PieceRange range = PieceRange::of(number);
    if (range.section == Section::kNonces && range.first != 0) pieces[number] = {range.first, encode(number)};
  }
  return pieces;
}

class PieceAttacker final : public SimulatedAttacker {
 public:
  using SimulatedAttacker::SimulatedAttacker;

 private:
  bool on_event(Event& /*event*/) override { return true; }
  bool on_incoming(LinkId link, const Message& message) override;
  bool on_outgoing(LinkId link, Message& message) override;

  bool plays(Trick trick) const { return adversary_.plays(trick, adversary_.simulation.reference.open_epoch()); }
  void offer(const Digest& block);
  void drip(LinkId link, const Message& message);
  void add_made_up_tags(PieceTags& tags);

  const std::map<std::uint32_t, Part> made_up_ = made_up_pieces();
  std::set<LinkId> members_;
  std::map<LinkId, Progress> told_;
  std::set<Digest> offered_;
  std::vector<Digest> claimed_;
  std::map<Digest, Outline> outlines_;
  std::map<LinkId, Time> drips_;
};

// In odd epochs all claim at once to hold the block, and in even ones they offer its pieces in turn.
void PieceAttacker::offer(const Digest& block) {
  if (!offered_.insert(block).second) return;
  adversary_.count(Trick::kFalseOffers);
  if (adversary_.simulation.reference.open_epoch().value % 2 == 1) {
    claimed_ = {block};
    for (auto& [link, progress] : told_) {
      progress.blocks = claimed_;
      send(link, progress);
    }
    return;
  }
  HavePieces have{block};
  for (std::uint32_t number = 0; PieceRange::exists(number); ++number) have.pieces.add(number);
  const int turn = static_cast<int>(machine_.host - adversary_.simulation.shape.honest_nodes);
  for (const LinkId link : members_) send_after(kBetweenOffers * turn, link, have);
}

// An asker that learns its patience from the answers stays ahead of this.
void PieceAttacker::drip(LinkId link, const Message& message) {
  Time& delay = drips_.try_emplace(link, kFirstDrip).first->second;
  send_after(std::exchange(delay, delay + delay / 8), link, message);
}

bool PieceAttacker::on_incoming(LinkId link, const Message& message) {
  if (const auto* progress = std::get_if<Progress>(&message)) {
    if (progress->member) members_.insert(link);
  } else if (const auto* items = std::get_if<Items>(&message); items != nullptr && plays(Trick::kFalseOffers)) {
    for (const Part& part : items->parts) {
      if (items->topic.kind == Kind::kProposal) offer(body_of<Proposal>(part.bytes).block);
    }
  } else if (const auto* state = std::get_if<GetState>(&message); state != nullptr && plays(Trick::kTrickle)) {
    drip(link, StatePage{state->epoch, state->page, Bytes(kPageBytes)});
    return false;
  } else if (const auto* asked = std::get_if<GetPieces>(&message)) {
    const auto is_made_up = [this](const WantedPiece& wanted) { return made_up_.contains(wanted.number); };
    const auto found = std::ranges::find_if(asked->pieces, is_made_up);
    if (found == asked->pieces.end()) return !plays(Trick::kFalseOffers);
    drip(link, Pieces{asked->block, {{.number = found->number, .parts = {made_up_.at(found->number)}}}});
    return false;
  }
  return true;
}

void PieceAttacker::add_made_up_tags(PieceTags& tags) {
  const Outline& outline = outlines_.at(tags.block);
  for (std::size_t index = 0; const std::uint32_t number : pieces_of(outline).members()) {
    if (made_up_.contains(number) && index <= tags.tags.size()) {
      const Digest digest = piece_digest(outline.header, number, std::array{&made_up_.at(number)});
      tags.tags.insert(tags.tags.begin() + static_cast<std::ptrdiff_t>(index), piece_tag(tags.salt, digest));
    }
    ++index;
  }
}

bool PieceAttacker::on_outgoing(LinkId link, Message& message) {
  if (auto* progress = std::get_if<Progress>(&message); progress != nullptr) {
    if (plays(Trick::kFalseOffers)) progress->blocks = claimed_;
    told_[link] = *progress;
  }
  if (std::holds_alternative<HavePieces>(message)) return !plays(Trick::kFalseOffers);
  if (!plays(Trick::kTrickle)) return true;
  if (auto* outline = std::get_if<Outline>(&message)) {
    adversary_.count(Trick::kTrickle);
    for (const auto& [number, part] : made_up_) outline->slots[Section::kNonces].add(part.slot);
    outlines_[outline->header.hash()] = *outline;
    drips_.erase(link);
  } else if (auto* tags = std::get_if<PieceTags>(&message); tags != nullptr && outlines_.contains(tags->block)) {
    add_made_up_tags(*tags);
  } else if (auto* reply = std::get_if<Pieces>(&message); reply != nullptr && !reply->pieces.empty()) {
    reply->pieces.resize(1);
    drip(link, message);
    return false;
  }
  return true;
}

}  // namespace

std::unique_ptr<Protocol> make_piece_attacker(Adversary& adversary, Machine& machine, std::unique_ptr<Protocol> inner) {
  return std::make_unique<PieceAttacker>(adversary, machine, std::move(inner));
}

}  // namespace driftway::sim

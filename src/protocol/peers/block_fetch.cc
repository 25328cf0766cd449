#include "protocol/peers/block_fetch.h"

#include "protocol/peers/short_lists.h"

namespace driftway {
namespace {

constexpr std::size_t kMostAwaitingTags = 16;

}  // namespace

void BlockFetch::begin_again() {
  pieces_.reset();
  puzzle_.emplace(pool_, peers_.overlay().context().network, seats_);
  pieces_.emplace(outbox_, peers_, *puzzle_, epoch_, hash_);
  awaiting_tags_.clear();
  informants_.clear();
}

void BlockFetch::advance(bool is_final, std::optional<LinkId> proposer) {
  if (puzzle_->is_too_large() || !peers_.on_behalf_of(informants_, [&] { ask(is_final, proposer); })) begin_again();
}

void BlockFetch::note_informant(LinkId link) {
  if (informants_.insert(link).second) peers_.forget_closed(informants_);
}

void BlockFetch::ask(bool is_final, std::optional<LinkId> proposer) {
  const std::vector<LinkId> holders = peers_.where([&](const Progress& theirs) {
    return (is_final && theirs.has_reached(epoch_, Stage::kDecided)) ||
           (theirs.member && theirs.epoch == epoch_ && std::ranges::count(theirs.blocks, hash_) != 0);
  });
  pieces_->advance(holders, is_final, is_final ? std::nullopt : proposer);
  if (!pieces_->needs_guide()) return;
  attempts_.advance(holders, proposer, [this](Attempt& next) {
    next.has_outline = false;
    next.lists = {};
    next.ask(GetOutline{epoch_, hash_});
  });
}

std::optional<Block> BlockFetch::begin_with(LinkId link, const Outline& pushed) {
  if (attempts_.has_begun() || puzzle_->has_guide() || !peers_.all().contains(link)) return std::nullopt;
  note_informant(link);
  std::optional<Block> block = assemble(pushed, {});
  if (block && block->body_matches_header()) return block;
  if (block && pushed.header.has_parts_tree && other_parts_tree(block->body).root() == pushed.header.other_parts) {
    puzzle_->add_guide(pushed);
    pieces_->on_guide();
    return puzzle_->take_block();
  }
  attempts_.advance({link}, {}, [&](Attempt& chosen) { ask_for_tags(chosen, pushed); });
  return std::nullopt;
}

std::optional<Block> BlockFetch::on_message(LinkId link, const Message& message) {
  if (puzzle_->is_too_large()) return std::nullopt;
  if (std::holds_alternative<HavePieces>(message) || std::holds_alternative<Pieces>(message) ||
      std::holds_alternative<PieceTags>(message)) {
    note_informant(link);
  }
  if (pieces_->on_message(link, message)) return puzzle_->take_block();
  if (const auto* tags = std::get_if<PieceTags>(&message)) return on_piece_tags(link, *tags);
  attempts_.on_message(link, message);
  Attempt* attempt = attempts_.with(link);
  if (attempt == nullptr || attempt->has_outline) return std::nullopt;
  if (const auto* lists = std::get_if<ShortLists>(&message); lists != nullptr && lists->block == hash_) {
    attempt->lists = *lists;
  }
  if (const auto* lists = std::get_if<BlockLists>(&message); lists != nullptr && lists->block == hash_) {
    attempt->lists = *lists;
  }
  const auto* outline = std::get_if<Outline>(&message);
  if (outline == nullptr || outline->header.hash() != hash_) return std::nullopt;
  return on_outline(*attempt, *outline);
}

std::optional<Block> BlockFetch::on_outline(Attempt& attempt, const Outline& outline) {
  const std::size_t most_bytes = largest_list_bytes(peers_.overlay().context().genesis(), outline.header.relays);
  const auto expand = [&](const auto& lists) { return expanded(lists, seats_, most_bytes); };
  PartsBySlot beside_pool;
  for (Part& list : std::visit(expand, std::exchange(attempt.lists, {}))) {
    if (outline.slots[Section::kLists].has(list.slot) && pool_.find({Kind::kList}, list.slot) == nullptr)
      beside_pool[Section::kLists].emplace(list.slot, std::move(list));
  }
  if (std::optional<Block> block = assemble(outline, beside_pool); block && block->body_matches_header()) return block;
  puzzle_->set_parts(std::move(beside_pool));
  ask_for_tags(attempt, outline);
  return std::nullopt;
}

void BlockFetch::ask_for_tags(Attempt& attempt, const Outline& outline) {
  attempt.has_outline = true;
  peers_.forget_closed(awaiting_tags_);
  if (awaiting_tags_.size() == kMostAwaitingTags) {
    awaiting_tags_.erase(std::next(awaiting_tags_.begin(), static_cast<int>(outbox_.random.below(kMostAwaitingTags))));
  }
  const auto awaited = awaiting_tags_.try_emplace(attempt.link(), outline, outbox_.random.next()).first;
  attempt.ask(GetPieceTags{epoch_, hash_, awaited->second.second});
}

std::optional<Block> BlockFetch::on_piece_tags(LinkId link, const PieceTags& tags) {
  const auto awaited = awaiting_tags_.find(link);
  if (awaited == awaiting_tags_.end() || tags.block != hash_ || tags.salt != awaited->second.second)
    return std::nullopt;
  if (Attempt* attempt = attempts_.with(link)) attempt->give_up_on(link);
  puzzle_->add_guide(std::move(awaiting_tags_.extract(awaited).mapped().first), tags);
  pieces_->on_guide();
  return puzzle_->take_block();
}

std::optional<Block> BlockFetch::assemble(const Outline& outline, const PartsBySlot& beside_pool) const {
  const auto is_lacking = [&](Section section) {
    return (outline.slots[section] - pool_.held(Topic::of(section))).count() > beside_pool[section].size();
  };
  if (std::ranges::any_of(kSections, is_lacking)) return std::nullopt;
  Block block{outline.header};
  for (const Section section : kSections) {
    for (const std::uint32_t slot : outline.slots[section].members()) {
      const Part* pooled = pool_.find(Topic::of(section), slot);
      block.body[section].push_back(pooled != nullptr ? *pooled : beside_pool[section].at(slot));
    }
  }
  return block;
}

}  // namespace driftway

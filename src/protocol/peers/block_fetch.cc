#include "protocol/peers/block_fetch.h"

namespace driftway {
namespace {

// Tags and the parts that differ are hundreds of kilobytes, which no leader can send to every member. So each holder is
// asked by about this many, and the block spreads through a tree.
constexpr std::size_t kAskersPerHolder = 16;
constexpr std::size_t kUsualPartBytes = 300;

}  // namespace

void BlockFetch::advance(bool is_final, std::optional<LinkId> proposer) {
  const std::vector<LinkId> holders = peers_.where([&](const Progress& theirs) {
    return generation_of(epoch_) != 0 || (is_final && theirs.has_reached(epoch_, Stage::kDecided)) ||
           (theirs.member && theirs.epoch == epoch_ && std::ranges::count(theirs.blocks, hash_) != 0);
  });
  pieces_.advance(holders, is_final, is_final ? std::nullopt : proposer);
  if (!pieces_.needs_guide()) return;
  const bool joins_tree = needs_tags_since_ && !is_final && !attempts_.has_begun();
  if (joins_tree && waits_for_holders(holders.size())) return;
  attempts_.advance(holders, joins_tree ? std::nullopt : proposer, [this](Attempt& next) { ask_for_outline(next); });
}

// Time stands in for holders, in case those whose turn came first are faulty.
bool BlockFetch::waits_for_holders(std::size_t holders) {
  const std::size_t wanted = turn_ / kAskersPerHolder + 1;
  return holders < wanted &&
         !outbox_.due(*needs_tags_since_ + 2 * outbox_.timeouts.hedge * static_cast<int>(wanted - holders));
}

void BlockFetch::ask_for_outline(Attempt& attempt) {
  attempt.tagged = (needs_tags_since_ || attempt.outline) && !takes_pieces(peers_.all().at(attempt.link()));
  attempt.outline.reset();
  if (fetched_without_tags_) attempt.fetched = *std::exchange(fetched_without_tags_, {});
  const std::size_t relays = peers_.overlay().context().state.roster.size();
  attempt.ask(GetOutline{epoch_, hash_, attempt.tagged}, attempt.tagged ? relays * sizeof(std::uint64_t) : 0);
}

std::optional<Block> BlockFetch::begin_with(LinkId link, const PushedBlock& pushed) {
  if (attempts_.has_begun() || needs_tags_since_ || !peers_.all().contains(link)) return std::nullopt;
  attempts_.advance({link}, {}, [](Attempt& /*chosen*/) {});
  Attempt& attempt = *attempts_.with(link);
  on_outline(attempt, pushed.outline);
  if (pushed.lists.block == hash_) on_parts(attempt, pushed.lists);
  return ask_for_the_rest(attempt);
}

std::optional<Block> BlockFetch::on_message(LinkId link, const Message& message) {
  if (pieces_.on_message(link, message)) return puzzle_.take_block();
  if (const auto* tags = std::get_if<PieceTags>(&message)) return on_piece_tags(link, *tags);
  attempts_.on_message(link, message);
  Attempt* attempt = attempts_.with(link);
  if (attempt == nullptr) return std::nullopt;
  const auto* outline = std::get_if<Outline>(&message);
  const auto* parts = std::get_if<Parts>(&message);
  if (outline != nullptr && !attempt->outline && outline->header.hash() == hash_) {
    if (attempt->tagged && outline->tags.empty()) return std::nullopt;  // The late answer to an earlier attempt.
    on_outline(*attempt, *outline);
  } else if (parts != nullptr && attempt->outline && parts->block == hash_ && !takes_pieces(peers_.all().at(link))) {
    if (!on_parts(*attempt, *parts))
      return std::nullopt;  // Or empty pages would keep it asking, and put off the hedge.
    const std::size_t relays = std::min<std::size_t>(attempt->outline->header.relays, kMostRelays);
    require(attempt->received_bytes <= largest_block_bytes(peers_.overlay().context().genesis(), relays),
            "the block is too large");
  } else {
    return std::nullopt;
  }
  return ask_for_the_rest(*attempt);
}

// Parts from an earlier attempt are used again if their tags fit, so a slow link makes headway.
void BlockFetch::on_outline(Attempt& attempt, const Outline& outline) {
  std::size_t index = 0;
  const auto fits = [&](const Part* part) {
    return part != nullptr &&
           (!attempt.tagged || (index < outline.tags.size() && part_tag(hash_, *part) == outline.tags[index]));
  };
  attempt.missing = {};
  for (const Section section : kSections) {
    std::map<std::uint32_t, Part> earlier = std::exchange(attempt.fetched[section], {});
    for (const std::uint32_t slot : outline.slots[section].members()) {
      if (auto kept = earlier.extract(slot); kept && fits(&kept.mapped())) {
        attempt.fetched[section].insert(std::move(kept));
      } else if (!fits(pool_.find(Topic::of(section), slot))) {
        attempt.missing[section].add(slot);
      }
      ++index;
    }
  }
  attempt.outline = Outline{outline.header, outline.slots};
  attempt.received_bytes = 0;
}

bool BlockFetch::on_parts(Attempt& attempt, const Parts& parts) {
  bool is_any_new = false;
  for (const Section section : kSections) {
    for (const Part& part : parts.page[section]) {
      if (!attempt.missing[section].has(part.slot)) continue;
      attempt.received_bytes += part.bytes.size();
      attempt.missing[section].remove(part.slot);
      attempt.fetched[section].emplace(part.slot, part);
      is_any_new = true;
    }
  }
  return is_any_new;
}

std::optional<Block> BlockFetch::on_piece_tags(LinkId link, const PieceTags& tags) {
  const auto awaited = awaiting_tags_.find(link);
  if (awaited == awaiting_tags_.end() || tags.block != hash_ || tags.salt != awaited->second.second)
    return std::nullopt;
  if (Attempt* attempt = attempts_.with(link)) attempt->give_up_on(link);
  puzzle_.add_guide(std::move(awaiting_tags_.extract(awaited).mapped().first), tags);
  pieces_.on_guide();
  return puzzle_.take_block();
}

std::optional<Block> BlockFetch::assemble(const Attempt& attempt) const {
  Block block{attempt.outline->header};
  for (const Section section : kSections) {
    const std::map<std::uint32_t, Part>& fetched = attempt.fetched[section];
    for (const std::uint32_t slot : attempt.outline->slots[section].members()) {
      block.body[section].push_back(fetched.contains(slot) ? fetched.at(slot) : *pool_.find(Topic::of(section), slot));
    }
  }
  return block.body_matches_header() ? std::optional(std::move(block)) : std::nullopt;
}

std::optional<Block> BlockFetch::ask_for_the_rest(Attempt& attempt) {
  std::size_t missing = 0;
  for (const Bitmap& slots : attempt.missing.sections) missing += slots.count();
  if (std::optional<Block> block = missing == 0 ? assemble(attempt) : std::nullopt) return block;
  if (takes_pieces(peers_.all().at(attempt.link()))) {
    std::erase_if(awaiting_tags_, [this](const auto& other) { return !peers_.all().contains(other.first); });
    const auto awaited = awaiting_tags_.try_emplace(attempt.link(), *attempt.outline, outbox_.random.next()).first;
    puzzle_.add_parts(std::exchange(attempt.fetched, {}));
    attempt.ask(GetPieceTags{epoch_, hash_, awaited->second.second});
    return std::nullopt;
  }
  if (missing > 0) {
    // Another peer would have to send all of it again, so a large download is not hedged for one slow page.
    attempt.ask(GetParts{epoch_, hash_, attempt.missing}, missing * kUsualPartBytes);
    return std::nullopt;
  }
  require(!attempt.tagged, "the parts are not those of the block");
  outbox_.count("blocks_fetched_by_tags");
  needs_tags_since_ = outbox_.now.steady;
  const std::size_t members = peers_.where([](const Progress& theirs) { return theirs.member; }).size();
  turn_ = outbox_.random.below(std::min(members, peers_.overlay().context().keys.size()) + 1);
  fetched_without_tags_ = std::move(attempt.fetched);
  attempts_.restart();
  return std::nullopt;
}

}  // namespace driftway

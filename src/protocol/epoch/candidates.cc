#include "protocol/epoch/candidates.h"

#include "protocol/common/open_context.h"

namespace driftway {
namespace {

// In all that does not depend on the body.
bool fits(const Context& context, const Header& header) {
  return header.network == context.network->id && header.epoch == context.epoch() &&
         header.previous_block == context.state.previous_block && header.state == context.state_hash &&
         header.relays == context.state.roster.size() && header.has_parts_tree != context.has_old_form() &&
         header.has_paged_state != context.state.has_old_form();
}

}  // namespace

void Candidates::restore(Block block) { remember(hold_block(std::move(block))); }

Digest Candidates::hold(Block valid_block) {
  const Digest hash = valid_block.header.hash();
  if (!held_.contains(hash)) journal_.keep(valid_block);
  restore(std::move(valid_block));
  return hash;
}

std::vector<Digest> Candidates::drop_all_but(const std::set<Digest>& kept) {
  std::vector<Digest> dropped = order_;
  std::erase_if(dropped, [&](const Digest& hash) { return kept.contains(hash); });
  for (const Digest& hash : dropped) {
    held_.erase(hash);
    std::erase(order_, hash);
    journal_.drop_block(hash);
  }
  return dropped;
}

void Candidates::remember(std::shared_ptr<const Block> block) {
  const Digest hash = block->header.hash();
  if (held_.emplace(hash, std::move(block)).second) order_.push_back(hash);
}

void Candidates::pursue(const std::vector<Digest>& wanted, Seat leader) {
  std::erase_if(fetches_, [&](const auto& fetch) { return std::ranges::count(wanted, fetch.first) == 0; });
  // Until an honest seat has listed, a leader could only fill the lines of members that are still probing.
  if (!peers_.own().has_reached(context_->epoch(), Stage::kClosed) &&
      pool_.held({Kind::kList}).count() < context_->thresholds.one_honest()) {
    return;
  }
  for (const Digest& hash : wanted) {
    if (!is_lacking(hash) || invalid_.contains(hash)) continue;
    proposers_.try_emplace(hash, leader);
    fetch(hash, peers_.link_to(leader));
  }
}

// It has many holders, and its leader would be swamped by the whole network.
void Candidates::pursue_final(const Digest& hash) {
  pursuing_final_ = true;
  std::erase_if(fetches_, [&](const auto& fetch) { return fetch.first != hash; });
  if (is_lacking(hash)) fetch(hash, {});
}

void Candidates::fetch(const Digest& hash, std::optional<LinkId> proposer) {
  const auto [found, is_new] =
      fetches_.try_emplace(hash, outbox_, peers_, pool_, context_->epoch(), context_->keys.size(), hash);
  BlockFetch& fetch = found->second;
  if (!pursuing_final_ && fetch.puzzle().is_too_large()) return refuse(hash, "it is larger than any valid one");
  for (const auto& [leader, from] : pushed_) {
    const auto& [link, pushed] = from;
    if (!is_new || pushed.header.hash() != hash) continue;
    if (!takes(pushed.header)) return;
    std::optional<Block> block;
    peers_.on_behalf_of(link, [&] { block = fetch.begin_with(link, pushed); });
    if (block) return on_fetched(std::move(*block));
  }
  fetch.advance(pursuing_final_, proposer);
}

// A final block that does not fit is fetched all the same, and shows that this node's state is not the network's.
bool Candidates::takes(const Header& header) {
  if (pursuing_final_ || fits(*context_, header)) return true;
  if (const Digest hash = header.hash(); fetches_.contains(hash)) refuse(hash, "its header is not of this epoch");
  return false;
}

void Candidates::refuse(const Digest& hash, std::string_view objection) {
  invalid_.insert(hash);
  outbox_.count("invalid_blocks");
  outbox_.warn(fmt::format("epoch {}: the leader {:?} proposed an invalid block: {}", context_->epoch().value,
                           context_->state.committee[proposers_.at(hash).value].description.id, objection));
  if (!pursuing_final_) fetches_.erase(hash);
  outbox_.effects.wake_at = outbox_.now.steady;  // Its view is over.
}

void Candidates::on_pushed(LinkId link, Seat leader, Outline outline) {
  std::erase_if(pushed_, [this](const auto& other) { return !peers_.all().contains(other.second.first); });
  pushed_[leader] = {link, std::move(outline)};
}

void Candidates::on_message(LinkId link, const Message& message) {
  if (const auto* outline = std::get_if<Outline>(&message); outline != nullptr && !takes(outline->header)) return;
  for (auto& [hash, fetch] : fetches_) {
    std::optional<Block> block = fetch.on_message(link, message);
    if (fetch.gained_at() == outbox_.now.steady) last_gained_ = {hash, outbox_.now.steady};
    if (block) return on_fetched(std::move(*block));
  }
}

void Candidates::on_fetched(Block block) {
  outbox_.note_step("block");
  const Digest hash = block.header.hash();
  fetches_.erase(hash);
  pursuing_final_ ? restore(std::move(block)) : check(std::move(block));
}

std::shared_ptr<const Block> Candidates::find(const Digest& hash) const {
  const auto found = held_.find(hash);
  return found == held_.end() ? nullptr : found->second;
}

std::shared_ptr<const Block> Candidates::find_to_serve(const Digest& hash) const {
  return checking_.contains(hash) ? checking_.at(hash) : find(hash);
}

const PiecePuzzle* Candidates::find_in_pieces(const Digest& hash) const {
  return fetches_.contains(hash) ? &fetches_.at(hash).puzzle() : nullptr;
}

void Candidates::check(Block block) {
  BySection<Bitmap> trusted = pool_.slots_shared_with(block.body);
  trusted[Section::kDealings] = trusted[Section::kDealings] & valid_dealings_;
  const auto shared = hold_block(std::move(block));
  checking_.emplace(shared->header.hash(), shared);
  outbox_.run(
      lifetime_,
      [context = context_, shared, trusted] {
        return objection_to([&] { check_matched_block(*context, *shared, trusted); });
      },
      [this, shared](const std::optional<std::string>& objection) {
        const Digest hash = shared->header.hash();
        checking_.erase(hash);
        if (!objection && !pursuing_final_ && !held_.contains(hash)) journal_.keep(*shared);
        objection ? refuse(hash, *objection) : remember(shared);
      });
}

}  // namespace driftway

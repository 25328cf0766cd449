#include "protocol/candidates.h"

namespace driftway {

void Candidates::restore(Block block) { remember(std::make_shared<const Block>(std::move(block))); }

Digest Candidates::hold(Block valid_block) {
  const Digest hash = valid_block.header.hash();
  if (!held_.contains(hash)) desk_.journal.keep(valid_block);
  restore(std::move(valid_block));
  return hash;
}

void Candidates::remember(std::shared_ptr<const Block> block) {
  const Digest hash = block->header.hash();
  if (held_.emplace(hash, std::move(block)).second) order_.push_back(hash);
}

void Candidates::pursue(const std::vector<Digest>& wanted, bool is_final, View view) {
  pursuing_final_ = is_final;
  std::erase_if(fetches_, [&](const auto& fetch) { return std::ranges::count(wanted, fetch.first) == 0; });
  for (const Digest& hash : wanted) {
    if (held_.contains(hash) || checking_.contains(hash) || (invalid_.contains(hash) && !is_final)) continue;
    const auto fetch = fetches_.try_emplace(hash, desk_.outbox, desk_.peers, desk_.pool, desk_.context.epoch(), hash);
    // A final block has many holders, and its leader would be swamped by the whole network.
    const PublicKey& leader = desk_.context.keys[desk_.context.leader(view).value];
    fetch.first->second.advance(is_final, is_final ? std::nullopt : desk_.peers.overlay().endpoint_of(leader));
  }
}

void Candidates::on_message(LinkId link, const Message& message) {
  for (auto& [hash, fetch] : fetches_) {
    std::optional<Block> block = fetch.on_message(link, message);
    if (!block) continue;
    fetches_.erase(block->header.hash());
    return pursuing_final_ ? restore(std::move(*block)) : check(std::move(*block));
  }
}

std::shared_ptr<const Block> Candidates::find(const Digest& hash) const {
  const auto found = held_.find(hash);
  return found == held_.end() ? nullptr : found->second;
}

BySection<Bitmap> Candidates::checked_in_pool(const Body& body) const {
  BySection<Bitmap> trusted;
  for (const Section section : kSections) {
    for (const Part& part : body[section]) {
      const Part* pooled = desk_.pool.find(Shelf::of(section), part.slot);
      if (pooled != nullptr && pooled->bytes == part.bytes) trusted[section].add(part.slot);
    }
  }
  trusted[Section::kDealings] = trusted[Section::kDealings] & valid_dealings_;
  return trusted;
}

void Candidates::check(Block block) {
  const BySection<Bitmap> trusted = checked_in_pool(block.body);
  const auto shared = std::make_shared<Block>(std::move(block));
  checking_.insert(shared->header.hash());
  desk_.outbox.run(
      desk_.lifetime,
      [context = desk_.shared_context, shared, trusted] {
        return objection_to([&] { check_block(*context, *shared, trusted); });
      },
      [this, shared](const std::optional<std::string>& objection) {
        const Digest hash = shared->header.hash();
        checking_.erase(hash);
        if (!objection) return pursuing_final_ ? remember(shared) : void(hold(std::move(*shared)));
        invalid_.insert(hash);
        desk_.outbox.count("invalid_blocks");
        desk_.outbox.warn(
            fmt::format("epoch {}: a leader proposed an invalid block: {}", desk_.context.epoch().value, *objection));
      });
}

}  // namespace driftway

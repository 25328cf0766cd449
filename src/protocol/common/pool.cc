#include "protocol/common/pool.h"

namespace driftway {
namespace {

constexpr std::uint32_t kSlotsInAPage = std::tuple_size_v<Pool::Page>;

}  // namespace

void Pool::add(Topic topic, Part part) {
  Slots& slots = topics_[topic];
  const std::uint32_t slot = part.slot;
  if (slots.held.has(slot)) return;
  slots.held.add(slot);
  bytes_added_ += part.bytes.size();
  if (slots.pages.size() <= slot / kSlotsInAPage) slots.pages.resize(slot / kSlotsInAPage + 1);
  std::shared_ptr<Page>& page = slots.pages[slot / kSlotsInAPage];
  if (page.use_count() != 1) page = page ? std::make_shared<Page>(*page) : std::make_shared<Page>();
  (*page)[slot % kSlotsInAPage] = std::move(part);
  arrivals_.push_back({topic, slot});
  ++additions_;
}

void Pool::drop_votes_before(View view) {
  std::erase_if(topics_, [&](const auto& slots) { return slots.first.holds_votes() && slots.first.view < view; });
}

const Bitmap& Pool::held(Topic topic) const {
  static const Bitmap kNone;
  const auto slots = topics_.find(topic);
  return slots == topics_.end() ? kNone : slots->second.held;
}

const Part* Pool::find(Topic topic, std::uint32_t slot) const {
  const auto slots = topics_.find(topic);
  if (slots == topics_.end() || !slots->second.held.has(slot)) return nullptr;
  return &(*slots->second.pages[slot / kSlotsInAPage])[slot % kSlotsInAPage];
}

std::vector<Part> Pool::copy(Topic topic, const Bitmap& slots) const {
  std::vector<Part> parts;
  for (const std::uint32_t slot : (slots & held(topic)).members()) parts.push_back(*find(topic, slot));
  return parts;
}

BySection<Bitmap> Pool::slots_shared_with(const Body& body) const {
  BySection<Bitmap> shared;
  for (const Section section : kSections) {
    for (const Part& part : body[section]) {
      const Part* pooled = find(Topic::of(section), part.slot);
      if (pooled != nullptr && pooled->bytes == part.bytes) shared[section].add(part.slot);
    }
  }
  return shared;
}

}  // namespace driftway

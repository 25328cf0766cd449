#include "protocol/peers/subscriptions.h"

#include "protocol/peers/short_lists.h"

namespace driftway {
namespace {

constexpr std::size_t kSources = 2;

}  // namespace

// Members have the news first. Of the others only neighbours will do, since anyone can open a link.
void Subscriptions::subscribe() {
  if (!sent_seal_.empty()) return;
  std::erase_if(sources_, [this](LinkId link) { return !peers_.all().contains(link); });
  if (sources_.size() == kSources) return;
  std::vector<LinkId> links =
      peers_.where([this](const Progress& theirs) { return theirs.epoch == epoch_ && theirs.stage < Stage::kSealed; });
  outbox_.random.shuffle(links);
  std::ranges::partition(links, [this](LinkId link) { return peers_.all().at(link).progress->member; });
  for (const LinkId link : links) {
    const Peer& peer = peers_.all().at(link);
    if (sources_.size() == kSources || !(peer.progress->member || peer.overlay)) continue;
    if (sources_.insert(link).second) outbox_.send(link, Subscribe{epoch_});
  }
}

void Subscriptions::add_subscriber(LinkId link) {
  std::erase_if(subscribers_, [this](LinkId other) { return !peers_.all().contains(other); });
  has_late_subscriber_ |= subscribers_.insert(link).second;
}

void Subscriptions::publish_ahead(const Block& proposed, const Digest& hash) {
  if (published_ahead_.size() == kMostBlocksAhead || std::ranges::count(published_ahead_, hash) != 0) return;
  published_ahead_.push_back(hash);
  has_late_subscriber_ = false;
  publish_outline(proposed);
}

void Subscriptions::publish(const Decision& decision, const Block& block) {
  if (has_late_subscriber_ || published_ahead_.empty() || published_ahead_.back() != block.header.hash())
    publish_outline(block);
  publish(decision);
}

void Subscriptions::publish_outline(const Block& block) {
  if (subscribers_.empty()) return;
  publish(Outline::of(block));
  Parts lists{block.header.hash()};
  lists.page[Section::kLists] = block.body[Section::kLists];
  const std::size_t bytes = encode(lists).size();
  if (bytes <= Subscribe::kMostListBytes) {
    publish(std::move(lists));
  } else if (bytes <= ShortLists::kMostExpandedBytes) {
    const Message message = shortened(epoch_, block.body[Section::kLists], lists.block);
    if (encode(message).size() <= Subscribe::kMostListBytes) publish(message);
  }
}

void Subscriptions::publish(const Message& message) {
  std::vector<LinkId> links;
  std::ranges::copy_if(subscribers_, std::back_inserter(links),
                       [this](LinkId link) { return peers_.all().contains(link) && peers_.may_serve(link); });
  if (std::holds_alternative<ShortLists>(message)) {
    std::erase_if(links, [this](LinkId link) { return !takes_pieces(peers_.all().at(link)); });
  }
  if (links.empty()) return;
  const std::size_t bytes = outbox_.send(links, message);
  for (const LinkId link : links) peers_.charge(link, bytes);
}

}  // namespace driftway

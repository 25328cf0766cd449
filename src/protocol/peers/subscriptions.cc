#include "protocol/peers/subscriptions.h"

#include "protocol/peers/short_lists.h"

namespace driftway {
namespace {

constexpr std::size_t kSources = 2;
constexpr std::size_t kMostSources = 4;

}  // namespace

// Members have the news first. Of the others only neighbours will do, since anyone can open a link.
void Subscriptions::subscribe() {
  if (!sent_seal_.empty()) return;
  std::erase_if(sources_, [this](LinkId link) { return !peers_.all().contains(link); });
  if (sources_.size() >= kSources) return replace_silent_sources();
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

// Both are faulty for one node in twenty-five. That shows when other members have a block, and neither has sent it.
void Subscriptions::replace_silent_sources() {
  if (has_had_an_outline_ || sources_.size() == kMostSources) return;
  std::vector<LinkId> holders = peers_.where(
      [this](const Progress& theirs) { return theirs.member && theirs.epoch == epoch_ && !theirs.blocks.empty(); });
  std::erase_if(holders, [this](LinkId link) { return is_source(link); });
  if (holders.empty()) return;
  if (!replace_at_) replace_at_ = outbox_.now.steady + outbox_.timeouts.hedge / 2;
  if (!outbox_.due(*replace_at_)) return;
  const LinkId link = holders[outbox_.random.below(holders.size())];
  sources_.insert(link);
  outbox_.send(link, Subscribe{epoch_});
  outbox_.due(replace_at_.emplace(outbox_.now.steady + outbox_.timeouts.hedge));
}

void Subscriptions::add_subscriber(LinkId link) {
  std::erase_if(subscribers_, [this](LinkId other) { return !peers_.all().contains(other); });
  if (subscribers_.insert(link).second) lacking_outline_.insert(link);
  std::erase_if(lacking_outline_, [this](LinkId other) { return !subscribers_.contains(other); });
}

void Subscriptions::publish_ahead(const Block& proposed, const Digest& hash) {
  if (hash == outlined_ || blocks_outlined_ < kMostBlocksAhead) publish_outline(proposed, hash);
}

void Subscriptions::publish(const Decision& decision, const Block& block) {
  publish_outline(block, block.header.hash());
  publish(decision);
}

void Subscriptions::publish_outline(const Block& block, const Digest& hash) {
  if (std::exchange(outlined_, hash) != hash) {
    ++blocks_outlined_;
    lacking_outline_ = subscribers_;
  }
  if (lacking_outline_.empty()) return;
  const std::set<LinkId> to = std::exchange(lacking_outline_, {});
  send(to, Outline::of(block));
  Parts lists{hash};
  lists.page[Section::kLists] = block.body[Section::kLists];
  const std::size_t bytes = encode(lists).size();
  if (bytes <= Subscribe::kMostListBytes) return send(to, std::move(lists));
  const Message message = shortened(epoch_, block.body[Section::kLists], hash);
  const bool fits = bytes <= ShortLists::kMostExpandedBytes && encode(message).size() <= Subscribe::kMostListBytes;
  send(to, fits ? message : Parts{hash});
}

void Subscriptions::send(const std::set<LinkId>& to, const Message& message) {
  std::vector<LinkId> links;
  std::ranges::copy_if(to, std::back_inserter(links),
                       [this](LinkId link) { return peers_.all().contains(link) && peers_.may_serve(link); });
  if (links.empty()) return;
  const std::size_t bytes = outbox_.send(links, message);
  for (const LinkId link : links) peers_.charge(link, bytes);
}

}  // namespace driftway

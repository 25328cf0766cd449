#include "protocol/sync/orphan_search.h"

namespace driftway {
namespace {

constexpr int kPeersAsked = 8;
constexpr int kAttemptsAtABlock = 32;    // Enough to reach its keepers.
constexpr Milliseconds kUntilStored{1};  // A write can be read in the next step.

// The node's own work needs no orphan. So what is damaged counts as lacking, and is fetched again.
std::optional<Bytes> if_readable(const Archive& archive, const Key& key) try {
  return archive.get(key);
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace

std::vector<Epoch> OrphanSearch::unsought() const {
  std::vector<Epoch> epochs = local_.gaps.possible_orphans();
  std::erase_if(epochs, [this](Epoch epoch) { return sought_.contains(epoch); });
  return epochs;
}

bool OrphanSearch::holds(Table table) const {
  const Epoch epoch = round_.back();
  return if_readable(local_.archive, {table, table == Table::kCommittee ? genesis().term_start(epoch) : epoch})
      .has_value();
}

void OrphanSearch::on_message(LinkId link, const Message& message) {
  if (fetch_) fetch_->on_message(link, message);
  handovers_.on_message(link, message);
  const auto* reply = std::get_if<Handovers>(&message);
  if (reply == nullptr || !handovers_.is_with(link)) return;
  handovers_.give_up_on(link);
  const Epoch base = local_.gaps.before(round_.back());
  const auto committee =
      if_readable(local_.archive, {Table::kCommittee, genesis().term_start(base)}).transform(decode<CommitteeKeys>);
  if (!committee || round_.back() != base + 1) return;
  for (const Handover& handover : reply->handovers) {
    if (handover.seal.statement.epoch != base) continue;
    handover.check(peers_.overlay().context().network->id, *committee);
    outbox_.store(write_of(Table::kCommittee, round_.back(), handover.successor));
    return finish_step();
  }
}

bool OrphanSearch::ends_search_for_committee() {
  if (handovers_.attempts() > kPeersAsked || (handovers_.attempts() == 0 && holds(Table::kCommittee))) return true;
  if (handovers_.choose(peers_.that_reached(round_.back(), Stage::kOpen))) {
    handovers_.ask(GetHandovers{genesis().term_start(local_.gaps.before(round_.back()))});
  }
  return false;
}

bool OrphanSearch::ends_fetch(const Keepers& keepers) {
  const bool is_whole = step_ == Step::kBlock;
  if (!fetch_) {
    const bool is_sealed = holds(Table::kSeal);
    const bool is_needed =
        is_whole ? holds(Table::kDecision) && (!is_sealed || is_wanted_(round_.back())) && !holds(Table::kBlock)
                 : !is_sealed;
    if (!is_needed || !holds(Table::kCommittee)) return true;
    fetch_.emplace(outbox_, peers_, local_.archive, round_.back(), is_whole);
  }
  const int most_attempts = is_whole && !fetch_->has_block() ? kAttemptsAtABlock : kPeersAsked;
  if (!fetch_->advance(keepers) && fetch_->attempts() <= most_attempts) return false;
  store_(*fetch_);
  return true;
}

void OrphanSearch::finish_step() {
  handovers_.restart();
  fetch_.reset();
  step_begins_ = outbox_.now.steady + kUntilStored;
  outbox_.due(step_begins_);
  if (step_ != Step::kBlock) {
    step_ = step_ == Step::kCommittee ? Step::kCertificates : Step::kBlock;
    return;
  }
  step_ = {};
  sought_.insert(round_.back());
  round_.pop_back();
}

void OrphanSearch::advance(const Keepers& keepers) {
  if (round_.empty() && std::exchange(is_due_, false)) {
    round_ = local_.gaps.possible_orphans();
    std::erase_if(round_, [this](Epoch epoch) { return epoch >= local_.head.epoch; });
  }
  if (round_.empty() || !outbox_.due(step_begins_)) return;
  if (step_ == Step::kCommittee ? ends_search_for_committee() : ends_fetch(keepers)) finish_step();
}

}  // namespace driftway

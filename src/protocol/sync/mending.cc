#include "protocol/sync/mending.h"

namespace driftway {
namespace {

constexpr int kAttemptsAtMending = 16;

}  // namespace

void Mending::on_rot(const Key& key) {
  const bool is_certificate = key.table == Table::kSeal || key.table == Table::kDecision;
  if (is_certificate && key.epoch < local_.head.epoch) waiting_.insert(key);
}

void Mending::on_message(LinkId link, const Message& message) {
  if (fetch_) fetch_->on_message(link, message);
}

bool Mending::can_read(const Key& key) const try { return local_.archive.get(key).has_value(); } catch (const Error&) {
  return false;
}

void Mending::begin_next() {
  const auto next = waiting_.upper_bound(at_hand_);
  at_hand_ = waiting_.extract(next == waiting_.end() ? waiting_.begin() : next).value();
  const Key committee{Table::kCommittee, peers_.overlay().context().genesis().term_start(at_hand_.epoch)};
  if (!can_read(at_hand_) && can_read(committee))
    fetch_.emplace(outbox_, peers_, local_.archive, at_hand_.epoch, false);
}

void Mending::advance(const Keepers& keepers) {
  if (!fetch_ && !waiting_.empty() && outbox_.due(next_turn_at_)) begin_next();
  if (fetch_ && (fetch_->advance(keepers) || fetch_->attempts() > kAttemptsAtMending)) {
    for (Write& write : fetch_->writes()) {
      if (write.key != at_hand_) continue;
      outbox_.notice(fmt::format("replaced the damaged {} of epoch {} with a peer's",
                                 at_hand_.table == Table::kSeal ? "seal" : "decision", at_hand_.epoch.value));
      outbox_.store(std::move(write));
    }
    fetch_.reset();
    next_turn_at_ = outbox_.now.steady + outbox_.timeouts.request;
  }
  if (!fetch_ && !waiting_.empty() && outbox_.due(next_turn_at_)) outbox_.effects.wake_at = outbox_.now.steady;
}

}  // namespace driftway

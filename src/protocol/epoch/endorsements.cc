#include "protocol/epoch/endorsements.h"

#include <ranges>

namespace driftway {

void EndorsementExchange::add(std::uint32_t place, const Signature& signature) {
  endorsers_.add(place);
  signatures_.emplace(place, signature);
  has_news_ = true;
}

void EndorsementExchange::send(LinkId link, const Bitmap& places, std::uint8_t replies_left) {
  Endorsements own{context_.epoch(), hash_, endorsers_, {}, replies_left};
  for (const std::uint32_t place : places.lowest(Endorsements::kMostAtOnce).members()) {
    own.signatures.push_back({place, signatures_.at(place)});
  }
  peers_.charge(link, outbox_.send(std::span(&link, 1), own));
}

void EndorsementExchange::on_message(LinkId link, const Endorsements& theirs) {
  if (!record_ || theirs.epoch != context_.epoch() || theirs.record != hash_) return;
  require(theirs.signatures.size() <= Endorsements::kMostAtOnce, "too many endorsements are sent at once");
  const Scope scope = endorsement_scope(context_.network->id, *record_);
  for (const auto& [place, signature] : theirs.signatures) {
    if (endorsers_.has(place)) continue;
    require(context_.electorate.has(place) && verify(context_.electorate.keys[place], scope, encode(hash_), signature),
            "the endorsement is not its relay's");
    add(place, signature);
  }
  if (theirs.replies_left == 0 || theirs.held == endorsers_ || !peers_.may_serve(link)) return;
  send(link, endorsers_ - theirs.held, theirs.replies_left > 1 ? 1 : 0);
}

void EndorsementExchange::advance() {
  const RestartRecord* endorsed = promises_.endorsed();
  if (endorsed == nullptr) return;
  if (record_ != *endorsed) {
    record_ = *endorsed;
    hash_ = endorsed->hash();
    endorsers_ = {};
    signatures_.clear();
    has_quorum_ = false;
    has_news_ = true;
  }
  if (has_quorum_) return;
  const Timeouts& timeouts = outbox_.timeouts;
  if (has_news_) {
    const Scope scope = endorsement_scope(context_.network->id, *endorsed);
    for (const std::uint32_t own : (promises_.signers_beside(endorsers_) - endorsers_).members()) {
      add(own, promises_.key_of(own).sign(scope, encode(hash_)));
    }
    has_news_ = false;
    pause_ = timeouts.announce_after_close;
    swap_at_ = std::min(swap_at_, outbox_.now.steady + pause_);
    has_quorum_ = context_.electorate.is_quorum(endorsers_);
  }
  if (has_quorum_) {
    const auto in_order = std::views::values(signatures_);
    const std::vector<Signature> signatures(in_order.begin(), in_order.end());
    restart_ = {*record_, endorsers_, Aggregate::of(signatures, context_.electorate.keys, endorsers_, hash_)};
    return;
  }
  if (!outbox_.due(swap_at_)) return;
  pause_ = std::clamp(5 * pause_ / 4, timeouts.announce_after_close, timeouts.report_progress);
  swap_at_ = outbox_.now.steady + pause_;
  outbox_.due(swap_at_);
  std::vector<LinkId> links = peers_.where([this](const Progress& peer) { return peer.epoch == context_.epoch(); });
  std::erase_if(links,
                [this](LinkId link) { return peers_.all().at(link).is_guest() && !peers_.all().at(link).overlay; });
  if (!links.empty()) send(links[outbox_.random.below(links.size())], {}, 2);
}

}  // namespace driftway

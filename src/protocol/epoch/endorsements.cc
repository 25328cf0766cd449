#include "protocol/epoch/endorsements.h"

#include <ranges>

namespace driftway {
namespace {

constexpr int kRequestsToKeepPartners = 4;  // At the least.

}  // namespace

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

// Of eight, all are dead for one node in 1,500 when 40% are. The next draw mends that.
void EndorsementExchange::draw_partners() {
  Bitmap electors = context_.electorate.current;
  std::vector<std::uint32_t> relays = (electors |= context_.electorate.former).members();
  outbox_.random.shuffle(relays);
  std::set<Contact> contacts;
  for (const std::uint32_t relay : relays) {
    if (contacts.size() == kNeighbours) break;
    if (relay >= context_.state.roster.size()) continue;  // It has left, and dials the others.
    Contact contact = peers_.overlay().contact_of(context_.state.roster[relay].entry.description);
    if (!contact.empty()) contacts.insert(std::move(contact));
  }
  partners_ = peers_.seek({contacts.begin(), contacts.end()});
  draw_at_ = outbox_.now.steady + std::max(outbox_.timeouts.linger, kRequestsToKeepPartners * outbox_.timeouts.request);
}

// The other links have every second turn. They may lead to endorsers that this node cannot dial.
std::optional<LinkId> EndorsementExchange::next_partner() {
  const auto sought = std::views::join(*partners_);
  std::vector<LinkId> partners;
  std::vector<LinkId> all;
  for (const LinkId link : peers_.where([this](const Progress& peer) { return peer.epoch == context_.epoch(); })) {
    const Peer& peer = peers_.all().at(link);
    const bool is_partner = std::ranges::find_first_of(sought, peer.endpoints) != sought.end();
    if (is_partner) partners.push_back(link);
    if (is_partner || !peer.is_guest() || peer.overlay) all.push_back(link);
  }
  is_partners_turn_ = !is_partners_turn_;
  const std::vector<LinkId>& links = is_partners_turn_ && !partners.empty() ? partners : all;
  if (links.empty()) return std::nullopt;
  return links[outbox_.random.below(links.size())];
}

void EndorsementExchange::advance() {
  const RestartRecord* record = promises_.passed_on();
  if (record == nullptr) return;
  if (record_ != *record) {
    record_ = *record;
    hash_ = record->hash();
    endorsers_ = {};
    signatures_.clear();
    has_quorum_ = false;
    has_news_ = true;
  }
  if (has_quorum_) return;
  const Timeouts& timeouts = outbox_.timeouts;
  if (!std::exchange(signs_, promises_.endorsed() != nullptr) && signs_) has_news_ = true;
  if (has_news_) {
    const Scope scope = endorsement_scope(context_.network->id, *record);
    const Bitmap signers = signs_ ? promises_.signers_beside(endorsers_) : Bitmap{};
    for (const std::uint32_t own : (signers - endorsers_).members()) {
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
  if (outbox_.now.steady >= draw_at_) draw_partners();
  if (const std::optional<LinkId> link = next_partner()) send(*link, {}, 2);
}

}  // namespace driftway

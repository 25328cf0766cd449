#include "protocol/quarantine/quarantine_guard.h"

#include "protocol/common/colluders.h"

namespace driftway {
namespace {

constexpr Topic kNonces{Kind::kNonce};

}  // namespace

QuarantineGuard::QuarantineGuard(const Context& context, const Roles& roles, LocalState& local, Outbox& outbox,
                                 const Pool& pool, const Gossip& gossip, Publisher& publisher)
    : VoteGuard(context, roles, local, outbox),
      pool_(pool),
      publisher_(publisher),
      census_(context, roles, outbox, pool, gossip, publisher),
      most_colluding_(most_colluding_seats(context)) {
  take_stock();
}

void QuarantineGuard::take_stock() {
  sort_seats();
  in_quarantine_ = census_.declared();
  in_quarantine_ |= held_back_;
  nonce_is_due_ = true;
}

void QuarantineGuard::free_keys_by(const State& earlier, const Block& its_block) {
  end_quarantine_if_served(local_, outbox_, earlier, its_block, context_.state);
  take_stock();
}

// A declaration counts for the rest of the epoch, so a key that is about to be freed makes none. Until the node has
// declared, it neither answers nor copies.
void QuarantineGuard::advance() {
  const bool may_declare = local_.caught_up_at && !local_.awaits_release;
  if (may_declare && std::exchange(nonce_is_due_, false)) publish_nonce();
  in_quarantine_ |= census_.declared();
  if (!may_declare) return;
  if (need() == Need::kCopies) census_.answer(in_quarantine_);
  census_.spread(need() != Need::kCopies);
}

void QuarantineGuard::publish_nonce() {
  std::map<RelayIndex, const SecretKey*> signers;
  std::size_t keys = 0;
  for (const auto& [relay, key] : roles_.relays) {
    if (is_in_quarantine(local_, key->public_key())) signers.emplace(relay, key), ++keys;
  }
  for (const std::uint32_t seat : held_back_.members()) keys += context_.relay_with(context_.keys[seat]) ? 0 : 1;
  if (keys == 0) return;
  outbox_.warn(
      fmt::format("epoch {}: {} of this node's keys may have voted on another node or a lost disk, and abstain",
                  context_.epoch().value, keys));
  if (const auto lender = relay_to_lend_its_slot(); signers.empty() && lender) {
    signers.emplace(*lender, roles_.relays.at(*lender));
  }
  std::vector<Part> parts;
  for (const auto& [relay, key] : signers) {
    if (pool_.held(kNonces).has(relay.value)) continue;
    parts.push_back(publisher_.sign(*key, Purpose::kNonce, relay.value, local_.quarantine.nonce));
  }
  publisher_.publish(kNonces, std::move(parts));
  census_.declare(held_back_);
}

// To a key that has left the roster. A nonce in the slot of a seat would declare that seat's quarantine.
std::optional<RelayIndex> QuarantineGuard::relay_to_lend_its_slot() const {
  for (const auto& [relay, key] : roles_.relays) {
    if (is_in_quarantine(local_, key->public_key()) || std::ranges::count(context_.keys, key->public_key()) == 0)
      return relay;
  }
  return std::nullopt;
}

QuarantineGuard::Need QuarantineGuard::need() const {
  const Thresholds& thresholds = context_.thresholds;
  if (thresholds.seats - in_quarantine_.count() >= thresholds.quorum()) return Need::kNone;
  return in_quarantine_.count() + most_colluding_ < thresholds.quorum() ? Need::kCopies : Need::kRelaunch;
}

Bitmap QuarantineGuard::acting_seats() const {
  if (context_.rules == nullptr || !local_.caught_up_at) return {};
  Bitmap seats = free_;
  if (need() == Need::kCopies) seats |= held_back_;
  return seats;
}

Bitmap QuarantineGuard::copying_seats() const {
  if (held_back_.empty() || local_.awaits_release || need() != Need::kCopies) return {};
  const Bitmap sources = census_.that_remember_and_name(in_quarantine_) - in_quarantine_;
  return sources.count() + in_quarantine_.count() == context_.keys.size() ? held_back_ : Bitmap{};
}

std::optional<Vote> QuarantineGuard::vote_to_copy(Topic topic) const {
  const Bitmap sources = pool_.held(topic) - in_quarantine_;
  if (sources.count() + in_quarantine_.count() != context_.keys.size()) return std::nullopt;
  std::set<Vote> votes;
  for (const std::uint32_t seat : sources.members()) votes.insert(body_of<Vote>(pool_.find(topic, seat)->bytes));
  return votes.size() == 1 ? std::optional(*votes.begin()) : std::nullopt;
}

std::string QuarantineGuard::why_seats_are_held_back() const {
  return fmt::format("{} until {}", need() == Need::kCopies ? "only copy the others'" : "wait",
                     relay_to_lend_its_slot() ? "a block holds its nonce" : "the term ends");
}

std::string QuarantineGuard::reason_to_pause() const {
  if (need() == Need::kNone || local_.awaits_release) return {};
  return fmt::format("{} of the {} seats are in quarantine, {}", in_quarantine_.count(), context_.keys.size(),
                     need() == Need::kCopies
                         ? "so every other seat must be up"
                         : "too many to go on without risking a fork: the log is paused until a relaunch, unless nodes "
                           "whose sound folders were taken for copies are started with --never-restored");
}

void QuarantineGuard::hold_every_key_back() {
  begin_quarantine(local_, outbox_, local_.head.hosted.value());
  take_stock();
}

void QuarantineGuard::on_foreign_nonce(RelayIndex relay) {
  if (!roles_.relays.contains(relay)) return;
  give_up_missed_release(local_, outbox_);
  const PublicKey& key = roles_.relays.at(relay)->public_key();
  std::vector<PublicKey> keys = free_keys_without_slots(local_, context_);
  if (!is_in_quarantine(local_, key)) keys.push_back(key);
  if (keys.empty()) return;
  begin_quarantine(local_, outbox_, keys);
  take_stock();
  outbox_.count("forgotten_signatures");
  outbox_.warn(fmt::format("epoch {}: relay {:?} has been started on another node. Make sure that it runs only on one.",
                           context_.epoch().value, context_.state.roster[relay.value].id()));
}

void QuarantineGuard::check_new_item(Topic topic, std::uint32_t slot) {
  if (topic.kind == Kind::kNonce) on_foreign_nonce({slot});
  VoteGuard::check_new_item(topic, slot);
}

void QuarantineGuard::check_final_parts(const Body& body, const BySection<Bitmap>& pooled) {
  if (const std::vector<PublicKey> keys = keys_enrolled_elsewhere(local_, context_, body); !keys.empty()) {
    give_up_missed_release(local_, outbox_);
    begin_quarantine(local_, outbox_, keys);
    take_stock();
  }
  const auto unknown = [&](Section section) { return slots_of(body[section]) - pooled[section]; };
  for (const std::uint32_t relay : unknown(Section::kNonces).members()) on_foreign_nonce({relay});
  if (!(held_back_ & unknown(Section::kLists)).empty()) give_up_missed_release(local_, outbox_);
  VoteGuard::check_final_parts(body, pooled);
}

}  // namespace driftway

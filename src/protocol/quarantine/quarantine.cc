#include "protocol/quarantine/quarantine.h"

#include <set>

namespace driftway {
namespace {

constexpr Key kEarlierQuarantines{Table::kQuarantine, {}, 1};
constexpr std::size_t kMostEarlierQuarantines = 8;

std::vector<PublicKey> keys_in_quarantine(const LocalState& local) {
  std::vector<PublicKey> keys;
  for (const HostedRelay& relay : local.settings.relays) {
    if (is_in_quarantine(local, relay.key.public_key())) keys.push_back(relay.key.public_key());
  }
  std::ranges::sort(keys);
  return keys;
}

// Release 0.3.0 also gave the head a nonce while only some keys were in quarantine. Its second half is then a hash.
bool spares_hosted_keys(const Head& head) {
  Digest nonce = head.quarantine->nonce;
  std::ranges::fill(std::span(nonce.bytes).last<16>(), 0);
  const Digest hash = hash_of("some keys are free", nonce, head.hosted);
  return std::ranges::equal(std::span(hash.bytes).first<16>(), std::span(head.quarantine->nonce.bytes).last<16>());
}

std::vector<PublicKey> suspended_keys(const Archive& archive) {
  const std::optional<Bytes> stored = archive.get(kSuspendedKeys);
  return stored ? decode<std::vector<PublicKey>>(*stored) : std::vector<PublicKey>{};
}

std::vector<PublicKey> with_free_keys(std::vector<PublicKey> keys, const Head& head) {
  if (head.hosted && !has_lost_votes(head)) keys.insert(keys.end(), head.hosted->begin(), head.hosted->end());
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  return keys;
}

void store_quarantine(LocalState& local, Outbox& outbox, const Digest& nonce) {
  std::vector<QuarantinedKeys>& earlier = local.earlier_quarantines;
  if (nonce != local.quarantine.nonce) earlier.push_back(local.quarantine);
  local.quarantine = {nonce, keys_in_quarantine(local)};
  const auto has_left = [&](const PublicKey& key) { return !std::ranges::binary_search(local.quarantine.keys, key); };
  for (QuarantinedKeys& each : earlier) std::erase_if(each.keys, has_left);
  std::erase_if(earlier, [](const QuarantinedKeys& each) { return each.keys.empty(); });
  if (earlier.size() > kMostEarlierQuarantines) earlier.erase(earlier.begin());
  outbox.store({kEarlierQuarantines, encode(earlier)});

  // A key that has been freed since, or has left the node, must not be revived from a later quarantine.
  if (std::erase_if(local.suspended_keys, has_left) != 0) outbox.store({kSuspendedKeys, encode(local.suspended_keys)});

  local.head.quarantine.reset();
  outbox.store(write_of(Table::kHead, {}, local.head));
  outbox.store(write_of(Table::kQuarantine, {}, local.quarantine));
}

std::optional<RelayIndex> index_of(const PublicKey& key, const State& state) {
  const auto found = std::ranges::find(state.roster, key, [](const Relay& each) { return each.entry.key; });
  if (found == state.roster.end()) return std::nullopt;
  return RelayIndex{static_cast<std::uint32_t>(found - state.roster.begin())};
}

std::map<PublicKey, Addresses> addresses_asked_for(std::span<const Part> changes) {
  std::map<PublicKey, Addresses> addresses;
  for (const Part& part : changes) {
    const auto change = body_of<Change>(part.bytes);
    const auto* enrolment = std::get_if<Enrolment>(&change.request);
    if (enrolment != nullptr) addresses[enrolment->entry.key] = enrolment->entry.description.addresses;
  }
  return addresses;
}

bool shows_reports_of(const State& state, std::optional<RelayIndex> index) {
  return index && state.roster[index->value].arrears == 0;
}

// Since the block. Of a key that has left the roster or is in arrears, nothing would show it. Nor would a restart leave
// a trace of its declaration.
bool may_have_run_elsewhere(const HostedRelay& hosted, const State& its_state, const Body& body, const State& newest) {
  if (its_state.epoch >= newest.epoch) return false;
  const std::optional<RelayIndex> index = index_of(hosted.key.public_key(), newest);
  if (!shows_reports_of(newest, index)) return true;
  const Relay& relay = newest.roster[index->value];
  std::map<PublicKey, Addresses> then = addresses_asked_for(body[Section::kChanges]);
  if (const std::optional<RelayIndex> before = index_of(hosted.key.public_key(), its_state)) {
    if (!shows_reports_of(its_state, before)) return true;
    then.emplace(relay.entry.key, its_state.roster[before->value].entry.description.addresses);
  }
  const Addresses& now = relay.entry.description.addresses;
  return relay.last_report > its_state.epoch || (now != hosted.description.addresses && now != then[relay.entry.key]);
}

bool holds_foreign_nonce(const LocalState& local, const State& state, const Body& body) {
  return std::ranges::any_of(local.settings.relays, [&](const HostedRelay& relay) {
    const std::optional<RelayIndex> index = index_of(relay.key.public_key(), state);
    const Part* part = index ? find_part(body[Section::kNonces], index->value) : nullptr;
    if (part == nullptr) return false;
    const auto nonce = body_of<Digest>(part->bytes);
    return nonce != local.quarantine.nonce &&
           std::ranges::count(local.earlier_quarantines, nonce, &QuarantinedKeys::nonce) == 0;
  });
}

bool is_freed_by(const LocalState& local, const QuarantinedKeys& quarantine, const State& state, const Body& body,
                 const HostedRelay& relay) {
  const PublicKey& key = relay.key.public_key();
  if (!std::ranges::binary_search(quarantine.keys, key)) return false;
  const std::optional<RelayIndex> index = index_of(key, state);
  const auto is_own_nonce = [&](const Part& nonce) { return body_of<Digest>(nonce.bytes) == quarantine.nonce; };
  const auto is_own_enrolment = [&](const Part& part) {
    const auto change = body_of<Change>(part.bytes);
    const auto* enrolment = std::get_if<Enrolment>(&change.request);
    return enrolment != nullptr && enrolment->entry.key == key &&
           enrolment->possession == Enrolment::of(relay.key, relay.description, quarantine.nonce).possession;
  };
  if (index) {
    const Part* nonce = find_part(body[Section::kNonces], index->value);
    return nonce != nullptr && is_own_nonce(*nonce);
  }
  return (std::ranges::any_of(body[Section::kNonces], is_own_nonce) && !holds_foreign_nonce(local, state, body)) ||
         std::ranges::any_of(body[Section::kChanges], is_own_enrolment);
}

}  // namespace

bool has_lost_votes(const Head& head) { return head.quarantine && !spares_hosted_keys(head); }

Write suspend_free_keys(const Archive& archive, const Head& head) {
  return {kSuspendedKeys, encode(with_free_keys(suspended_keys(archive), head))};
}

void revive_suspended_keys(const Archive& archive, Head& head) {
  std::vector<PublicKey> keys = suspended_keys(archive);
  if (keys.empty()) return;
  // A seat without a slot keeps no record of having declared its quarantine, and might then answer the census.
  const auto state = archive.load_required<State>(Table::kState, head.epoch, "state");
  std::erase_if(keys, [&](const PublicKey& key) { return !index_of(key, state); });
  head.hosted = with_free_keys(std::move(keys), head);
  head.quarantine.reset();
}

void begin_quarantine(LocalState& local, Outbox& outbox, std::span<const PublicKey> keys) {
  const std::set<PublicKey> named(keys.begin(), keys.end());
  const auto is_named = [&](const PublicKey& key) { return named.contains(key); };
  if (std::erase_if(local.suspended_keys, is_named) != 0) {  // There is now more against them than a doubt.
    outbox.store({kSuspendedKeys, encode(local.suspended_keys)});
    outbox.commit(Urgency::kBeforeSends);
  }
  if (std::erase_if(local.head.hosted.value(), is_named) == 0) return;
  store_quarantine(local, outbox, outbox.random.digest());
  outbox.commit(Urgency::kBeforeSends);
}

std::vector<PublicKey> free_keys_without_slots(const LocalState& local, const Context& context) {
  std::vector<PublicKey> keys = local.head.hosted.value();
  std::erase_if(keys, [&](const PublicKey& key) { return context.relay_with(key).has_value(); });
  return keys;
}

void quarantine_new_keys(LocalState& local, Outbox& outbox, const Context& context) {
  Head& head = local.head;
  const bool is_lost = has_lost_votes(head);
  std::vector<PublicKey> free;
  for (const HostedRelay& relay : local.settings.relays) {
    const PublicKey& key = relay.key.public_key();
    // A store that names no keys is new, and only a founder can have a seat before a block could free its key.
    const bool is_free = head.hosted ? !is_in_quarantine(local, key) : context.relay_with(key).has_value();
    if (is_free && !is_lost) free.push_back(key);
  }
  std::ranges::sort(free);
  const bool has_other_free_keys = std::exchange(head.hosted, free) != free;

  local.last_measured = head.epoch;
  local.suspended_keys = suspended_keys(local.archive);
  if (!is_lost) {  // A backup brings old nonces back.
    local.quarantine = local.archive.load<QuarantinedKeys>(Table::kQuarantine).value_or(QuarantinedKeys{});
    if (const std::optional<Bytes> earlier = local.archive.get(kEarlierQuarantines)) {
      local.earlier_quarantines = decode<std::vector<QuarantinedKeys>>(*earlier);
    }
  }
  if (is_lost || local.quarantine.keys != keys_in_quarantine(local)) {
    store_quarantine(local, outbox, outbox.random.digest());
  } else if (has_other_free_keys || head.quarantine) {
    store_quarantine(local, outbox, local.quarantine.nonce);
  }
}

void quarantine_keys_that_reported_elsewhere(LocalState& local, Outbox& outbox, const Context& context) {
  std::vector<PublicKey> keys;
  const auto enrolled_before = std::exchange(local.enrolled_at, {});
  auto requested = addresses_asked_for(std::exchange(local.requests_before_skip, {}));
  for (const HostedRelay& hosted : local.settings.relays) {
    const PublicKey& key = hosted.key.public_key();
    const std::optional<RelayIndex> index = context.relay_with(key);
    if (!index || (is_in_quarantine(local, key) && !std::ranges::binary_search(local.suspended_keys, key))) continue;
    const Relay& relay = context.state.roster[index->value];
    const Addresses& addresses = local.enrolled_at[key] = relay.entry.description.addresses;
    const bool has_moved = addresses != hosted.description.addresses && enrolled_before.contains(key) &&
                           addresses != enrolled_before.at(key) && addresses != requested[key];
    if (relay.last_report > local.last_measured || (has_moved && context.epoch() > local.last_measured + 1)) {
      keys.push_back(key);
    }
  }
  if (keys.empty()) return;
  std::ranges::copy(free_keys_without_slots(local, context), std::back_inserter(keys));
  begin_quarantine(local, outbox, keys);
}

void quarantine_keys_that_a_skip_hides(LocalState& local, Outbox& outbox, const Context& left, const Context& reached) {
  std::vector<PublicKey> keys;
  for (const HostedRelay& relay : local.settings.relays) {
    const PublicKey& key = relay.key.public_key();
    for (const Context* end : {&left, &reached}) {
      if (!reached.has_tickets() || !shows_reports_of(end->state, end->relay_with(key))) keys.push_back(key);
    }
  }
  begin_quarantine(local, outbox, keys);
}

void give_up_missed_release(LocalState& local, Outbox& outbox) {
  local.awaits_release = false;
  if (std::exchange(local.asked_for_release_in, std::nullopt)) outbox.store({kAskedForReleaseIn});
}

std::vector<PublicKey> keys_enrolled_elsewhere(const LocalState& local, const Context& context, const Body& body) {
  std::vector<PublicKey> keys;
  for (const HostedRelay& relay : local.settings.relays) {
    const PublicKey& key = relay.key.public_key();
    if (context.relay_with(key)) continue;
    for (const Part& part : body[Section::kChanges]) {
      const auto change = body_of<Change>(part.bytes);
      const auto* enrolment = std::get_if<Enrolment>(&change.request);
      if (enrolment != nullptr && enrolment->entry.key == key &&
          enrolment->possession != Enrolment::of(relay.key, relay.description, local.quarantine.nonce).possession) {
        keys.push_back(key);
      }
    }
  }
  return keys;
}

void end_quarantine_if_served(LocalState& local, Outbox& outbox, const State& its_state, const Block& final_block,
                              const State& newest) {
  std::vector<PublicKey> freed;
  for (const HostedRelay& relay : local.settings.relays) {
    const auto frees = [&](const QuarantinedKeys& each) {
      return is_freed_by(local, each, its_state, final_block.body, relay);
    };
    if ((frees(local.quarantine) || std::ranges::any_of(local.earlier_quarantines, frees)) &&
        !may_have_run_elsewhere(relay, its_state, final_block.body, newest)) {
      freed.push_back(relay.key.public_key());
    }
  }
  if (freed.empty()) return;
  std::vector<PublicKey>& hosted = local.head.hosted.value();
  hosted.insert(hosted.end(), freed.begin(), freed.end());
  std::ranges::sort(hosted);
  local.last_measured = std::max(local.last_measured, its_state.epoch);  // The old disk may have reported in it.
  store_quarantine(local, outbox, local.quarantine.nonce);
}

void forget_quarantine(LocalState& local, Outbox& outbox) {
  give_up_missed_release(local, outbox);
  local.quarantine = {};
  local.earlier_quarantines.clear();
  local.suspended_keys.clear();
  for (const Key& key : {Key{Table::kQuarantine}, kEarlierQuarantines, kSuspendedKeys}) outbox.store({key});
}

}  // namespace driftway

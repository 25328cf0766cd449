#include "lab/sim/promise_watch.h"

#include "log/restart_proof.h"
#include "protocol/epoch/promises.h"

namespace driftway::sim {
namespace {

struct Excuses {
  Bitmap away;
  Bitmap excused;
};

// Stated apart from Absence, so that a mistake there cannot hide here.
Excuses excuses_in(const Context& context) {
  std::set<std::pair<std::optional<Epoch>, std::uint32_t>> longest_silent_first;
  for (const std::uint32_t place : context.electorate.current.members()) {
    longest_silent_first.emplace(context.state.roster[place].last_report, place);
  }
  const auto regulars = std::ssize(longest_silent_first);
  if (regulars == 0) return {};
  const std::optional<Epoch> attended = std::next(longest_silent_first.begin(), regulars / 2)->first;
  std::erase_if(longest_silent_first, [&](const auto& each) { return each.first >= attended; });
  const auto excused =
      std::clamp<std::ptrdiff_t>(std::ssize(longest_silent_first) - 3 * regulars / 10, 0, regulars / 10);
  Excuses excuses;
  for (std::ptrdiff_t rank = 0; const auto& [last_report, place] : longest_silent_first) {
    if (rank < excused) excuses.excused.add(place);
    if (rank++ < excused + 3 * regulars / 10) excuses.away.add(place);
  }
  return excuses;
}

bool is_endorsements(const Bytes& message) {
  static const std::size_t kTag = Message(Endorsements{}).index();
  return !message.empty() && message.front() == kTag;
}

}  // namespace

void PromiseWatch::on_commit(std::span<const Write> writes) {
  for (const Write& write : writes) {
    if (write.key != kLastEndorsed) continue;
    const auto record = decode<RestartRecord>(write.value.value());
    records_.try_emplace(record.hash(), record);
  }
}

void PromiseWatch::on_outcome(std::span<const Write> writes) {
  for (const auto& [key, value] : writes) {
    if (!value || key.epoch == Epoch{0}) continue;
    if (key.table == Table::kJournal) {  // A member counts its own pledges before it has sent them.
      const auto record = decode<JournalRecord>(*value);
      if (const auto* items = std::get_if<Items>(&record)) note_pledges(*items);
    }
    if (key.table == Table::kDecision && reference_[key.epoch].context->takes_attendance()) {
      demand(could_pass_gate(key.epoch), "Gate: epoch {} is decided, and too few have pledged for it", key.epoch.value);
    } else if (key.table == Table::kRestart) {
      const Restart restart = decode<RestartProof>(*value).restart;
      demand(could_be_quorum(restart.record.stalled_epoch(), restart.endorsers),
             "Restart: the one that begins at epoch {} is taken, and too few have endorsed it", key.epoch.value);
    }
  }
}

void PromiseWatch::on_delivery(Host host, const Event& event) {
  const auto* received = std::get_if<Received>(&event);
  if (received == nullptr || !is_endorsements(received->message)) return;
  try {
    const auto sent = std::get<Endorsements>(decode<Message>(received->message));
    for (const auto& [place, signature] : sent.signatures) received_[{host, sent.record}].add(place);
  } catch (const Error&) {
    ++timeline_.counts["seen: malformed endorsements"];
  }
}

void PromiseWatch::on_send(const Machine& honest, const Bytes& message) {
  static const std::size_t kItemsTag = Message(Items{}).index();
  if (is_endorsements(message)) on_endorsements(honest, std::get<Endorsements>(decode<Message>(message)));
  if (message.front() != kItemsTag) return;
  Reader front(ByteView(message).subspan(1 + sizeof(Epoch)));
  const auto kind = front.get<Kind>();
  if (kind != Kind::kReport && kind != Kind::kPledge) return;
  const auto items = std::get<Items>(decode<Message>(message));
  const Bitmap first_sent = honest_pledges_in(items) - sent_[items.epoch];  // And so made by this node.
  demand(first_sent.empty() || honest.head().epoch >= items.epoch,
         "Sync: node {} pledged for epoch {} before its head was on its disk", honest.host, items.epoch.value);
  sent_[items.epoch] |= first_sent;
  note_pledges(items);
}

Bitmap PromiseWatch::honest_pledges_in(const Items& items) const {
  Bitmap places;
  for (const Part& part : items.parts) {
    const Kind kind = items.topic.kind;
    if (kind != Kind::kPledge && (kind != Kind::kReport || !Report::head_of(part.bytes).pledges)) continue;
    if (!population_.colludes(reference_[items.epoch].context->electorate.keys.at(part.slot))) places.add(part.slot);
  }
  return places;
}

void PromiseWatch::note_pledges(const Items& items) {
  const Bitmap places = honest_pledges_in(items);
  if (places.empty() || (places - pledges_[items.epoch]).empty()) return;
  pledges_[items.epoch] |= places;
  check_for_forks();
}

void PromiseWatch::on_endorsements(const Machine& honest, const Endorsements& sent) {
  const auto last = honest.disk.get(kLastEndorsed).transform(decode<RestartRecord>);
  const auto endorsed = records_.find(sent.record);
  const bool is_known = endorsed != records_.end();
  const auto is_its_own = [&](std::uint32_t place) {  // Nobody has sent it to this node.
    return !population_.colludes(reference_[sent.epoch].context->electorate.keys.at(place)) &&
           !received_[{honest.host, sent.record}].has(place);
  };
  const bool has_the_floor = is_known && last && last->first_epoch() >= endorsed->second.record.first_epoch();
  demand(has_the_floor || std::ranges::none_of(sent.held.members(), is_its_own),
         "Sync: node {} sent an endorsement before its floor was on its disk", honest.host);
  if (!is_known) return;
  std::size_t added = 0;
  for (const auto& [place, signature] : sent.signatures) {
    added += endorsed->second.signatures.emplace(place, signature).second ? 1 : 0;
  }
  timeline_.counts["check: endorsements watched"] += added;
  if (added != 0) check_for_forks();
}

// Stated apart from Electorate, so that a mistake there cannot hide here.
bool PromiseWatch::carries(Epoch epoch, Bitmap places, const Bitmap& regulars) const {
  const Electorate& electorate = reference_[epoch].context->electorate;
  for (std::uint32_t place = 0; place < electorate.keys.size(); ++place) {
    if (population_.colludes(electorate.keys[place])) places.add(place);
  }
  return 5 * (places & regulars).count() >= 3 * regulars.count();
}

bool PromiseWatch::could_be_quorum(Epoch epoch, const Bitmap& endorsers) const {
  const Electorate& electorate = reference_[epoch].context->electorate;
  return carries(epoch, endorsers, electorate.current) && carries(epoch, endorsers, electorate.former);
}

bool PromiseWatch::could_pass_gate(Epoch epoch) const {
  const Context& context = *reference_[epoch].context;
  Bitmap places = pledges_for(epoch);
  if (records_.contains(context.state.previous_block)) return could_be_quorum(epoch, places);
  const Context& last = *reference_[epoch - 1].context;
  const std::vector<PublicKey>& keys = context.electorate.keys;
  if (carries(epoch, places, context.electorate.former)) return true;
  const auto [away, excused] = excuses_in(last);
  for (const std::uint32_t then : away.members()) {
    const std::uint32_t place = std::ranges::find(keys, last.electorate.keys[then]) - keys.begin();
    excused.has(then) ? places.add(place) : places.remove(place);
  }
  return carries(epoch, places, context.electorate.former);
}

// The step of the argument that needs no quorum, and so fails first.
void PromiseWatch::check_each_key() const {
  std::set<std::tuple<Epoch, Epoch, std::uint32_t>> endorsed_for;
  for (const auto& [hash, endorsed] : records_) {
    const Epoch stalled = endorsed.record.stalled_epoch();
    const Electorate& electorate = reference_[stalled].context->electorate;
    const auto [away, excused] = excuses_in(*reference_[stalled].context);
    Bitmap against_excuses = away - excused;
    for (const auto& [place, signature] : endorsed.signatures) {
      if (!away.has(place)) against_excuses.add(place);
    }
    for (const auto& [place, signature] : endorsed.signatures) {
      const PublicKey& key = electorate.keys[place];
      if (population_.colludes(key)) continue;
      demand(!excused.has(place) || carries(stalled, against_excuses, electorate.current),
             "Promise: a key that epoch {} excuses has endorsed a record that too few others have", stalled.value);
      demand(endorsed_for.emplace(stalled, endorsed.record.first_epoch(), place).second,
             "Promise: an honest key has endorsed two records that go from epoch {} to {}", stalled.value,
             endorsed.record.first_epoch().value);
      if (!electorate.current.has(place) || !pledges_.contains(stalled + 1)) continue;
      const std::vector<PublicKey>& later = reference_[stalled + 1].context->electorate.keys;
      demand(!pledges_.at(stalled + 1).has(std::ranges::find(later, key) - later.begin()),
             "Promise: an honest key has pledged for epoch {}, and endorsed a record that skips it", stalled.value + 1);
    }
  }
}

void PromiseWatch::check_for_forks() const {
  check_each_key();
  std::set<Epoch> first_epochs;
  for (const auto& [hash, endorsed] : records_) {
    const RestartRecord& record = endorsed.record;
    Bitmap endorsers;
    for (const auto& [place, signature] : endorsed.signatures) endorsers.add(place);
    if (!could_be_quorum(record.stalled_epoch(), endorsers)) continue;
    demand(first_epochs.insert(record.first_epoch()).second,
           "No fork: colluders can make two records valid that begin at epoch {}", record.first_epoch().value);
    for (const auto& [epoch, pledgers] : pledges_) {
      demand(epoch <= record.stalled_epoch() || epoch >= record.first_epoch() || !could_pass_gate(epoch),
             "No fork: colluders can pass the gate of epoch {}, and make a record valid that goes from {} to {}",
             epoch.value, record.base.value, record.first_epoch().value);
    }
  }
}

}  // namespace driftway::sim

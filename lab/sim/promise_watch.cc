#include "lab/sim/promise_watch.h"

#include "protocol/epoch/promises.h"

namespace driftway::sim {

void PromiseWatch::on_commit(std::span<const Write> writes) {
  for (const Write& write : writes) {
    if (write.key != kLastEndorsed) continue;
    const auto record = decode<RestartRecord>(write.value.value());
    records_.try_emplace(record.hash(), record);
  }
}

void PromiseWatch::on_send(const Machine& honest, const Bytes& message) {
  static const std::size_t kItemsTag = Message(Items{}).index();
  static const std::size_t kEndorsementsTag = Message(Endorsements{}).index();
  if (message.front() == kEndorsementsTag) on_endorsements(honest, std::get<Endorsements>(decode<Message>(message)));
  if (message.front() != kItemsTag) return;
  Reader front(ByteView(message).subspan(1 + sizeof(Epoch)));
  const auto kind = front.get<Kind>();
  if (kind == Kind::kReport || kind == Kind::kPledge) on_pledges(honest, std::get<Items>(decode<Message>(message)));
}

// Whoever is the first to send an honest key's signature has made it.
void PromiseWatch::on_pledges(const Machine& honest, const Items& items) {
  const Context& context = *reference_[items.epoch].context;
  Bitmap& known = pledges_[items.epoch];
  const Bitmap before = known;
  for (const Part& part : items.parts) {
    if (items.topic.kind == Kind::kReport && !Report::head_of(part.bytes).pledges) continue;
    if (known.has(part.slot) || population_.colludes(context.electorate.keys.at(part.slot))) continue;
    demand(honest.head().epoch >= items.epoch, "Sync: node {} pledged for epoch {} before its head was on its disk",
           honest.host, items.epoch.value);
    known.add(part.slot);
  }
  if (known != before) check_for_forks();
}

void PromiseWatch::on_endorsements(const Machine& honest, const Endorsements& sent) {
  const auto last = honest.disk.get(kLastEndorsed).transform(decode<RestartRecord>);
  const auto endorsed = records_.find(sent.record);
  demand(endorsed != records_.end() && last && last->first_epoch() >= endorsed->second.record.first_epoch(),
         "Sync: node {} sent an endorsement before its floor was on its disk", honest.host);
  for (const auto& [place, signature] : sent.signatures) endorsed->second.signatures.emplace(place, signature);
  ++timeline_.counts["check: endorsements watched"];
  check_for_forks();
}

// Stated apart from Electorate, so that a mistake there cannot hide here.
bool PromiseWatch::could_be_quorum(Epoch epoch, Bitmap places) const {
  const Electorate& electorate = reference_[epoch].context->electorate;
  for (std::uint32_t place = 0; place < electorate.keys.size(); ++place) {
    if (population_.colludes(electorate.keys[place])) places.add(place);
  }
  const auto carries = [&](const Bitmap& regulars) { return 5 * (places & regulars).count() >= 3 * regulars.count(); };
  return carries(electorate.current) && carries(electorate.former);
}

void PromiseWatch::check_for_forks() const {
  std::set<Epoch> first_epochs;
  for (const auto& [hash, endorsed] : records_) {
    const RestartRecord& record = endorsed.record;
    Bitmap endorsers;
    for (const auto& [place, signature] : endorsed.signatures) endorsers.add(place);
    if (!could_be_quorum(record.stalled_epoch(), endorsers)) continue;
    demand(first_epochs.insert(record.first_epoch()).second,
           "No fork: colluders can make two records valid that begin at epoch {}", record.first_epoch().value);
    for (const auto& [epoch, pledgers] : pledges_) {
      demand(epoch <= record.stalled_epoch() || epoch >= record.first_epoch() || !could_be_quorum(epoch, pledgers),
             "No fork: colluders can pass the gate of epoch {}, and make a record valid that goes from {} to {}",
             epoch.value, record.base.value, record.first_epoch().value);
    }
  }
}

}  // namespace driftway::sim

#include "protocol/common/outbox.h"

namespace driftway {
namespace {

// The wall clock may step while the node sleeps.
constexpr Seconds kLongestSleep{1};

}  // namespace

void Outbox::begin(Now time) {
  now = time;
  effects.wake_at = now.steady + kLongestSleep;
}

bool Outbox::due(SteadyTime time) {
  if (time <= now.steady) return true;
  effects.wake_at = std::min(effects.wake_at, time);
  return false;
}

// The journal asks for its own commits. A final block is in a quorum's journals, and so nothing waits for it.
void Outbox::store(Write write) {
  const Table table = write.key.table;
  if (table != Table::kJournal && table != Table::kDecision && table != Table::kBlock) commit(Urgency::kSoon);
  effects.writes.push_back(std::move(write));
}

std::size_t Outbox::send(std::span<const LinkId> links, const Message& message) {
  // The asker may drop its own copy of an epoch on this word.
  if (std::holds_alternative<Holdings>(message)) commit(Urgency::kBeforeSends);
  const auto bytes = std::make_shared<const Bytes>(encode(message));
  for (const LinkId link : links) effects.sends.push_back({link, bytes});
  count("peer_sent_bytes", bytes->size() * links.size());
  return bytes->size();
}

}  // namespace driftway

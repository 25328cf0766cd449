#include "http/server/sessions.h"

namespace driftway {

Pacer::Pacer(Sessions& sessions) : Waiter(sessions.loop), sessions_(sessions) {}

void Pacer::schedule() { wait(EventLoop::Readiness::kNone, sessions_.line.next_turn_at()); }

void Pacer::resume() {
  const EventLoop::Instant woke_at = EventLoop::now();
  while (const auto turn = sessions_.line.take_turn(woke_at)) sessions_.open.at(turn->sender)->take_turn(turn->bytes);
  schedule();
}

void Sessions::make_room_for(const IpAddress& remote) {
  const auto own = by_source.find(source_of(remote));
  const std::size_t wanted = 1 + (own == by_source.end() ? 0 : own->second.size());
  const auto most = std::ranges::max_element(by_source, {}, [](const auto& each) { return each.second.size(); });
  if (most != by_source.end() && most->second.size() > wanted) (*most->second.begin())->evict();
}

}  // namespace driftway

#include "http/server/sessions.h"

#include <fcntl.h>
#include <sys/eventfd.h>

namespace driftway {

Pacer::Pacer(Sessions& sessions) : Waiter(sessions.loop), sessions_(sessions) {}

void Pacer::schedule() { wait(EventLoop::Readiness::kNone, sessions_.line.next_turn_at()); }

void Pacer::resume() {
  const EventLoop::Instant woke_at = EventLoop::now();
  while (const auto turn = sessions_.line.take_turn(woke_at)) sessions_.open.at(turn->sender)->take_turn(turn->bytes);
  schedule();
}

Bell::Bell(Sessions& sessions)
    : Waiter(sessions.loop, Descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK))),
      sessions_(sessions),
      rope_(std::make_shared<const Descriptor>(fcntl(descriptor(), F_DUPFD_CLOEXEC, 0))) {
  wait(EventLoop::Readiness::kReadable, EventLoop::kNever);
}

std::function<void()> Bell::ringer() const {
  return [rope = rope_] { eventfd_write(*rope, 1); };
}

void Bell::resume() {
  eventfd_t rings = 0;
  eventfd_read(descriptor(), &rings);
  for (const auto& [socket, session] : sessions_.open) session->wake();
  wait(EventLoop::Readiness::kReadable, EventLoop::kNever);
}

void Sessions::make_room_for(const IpAddress& client) {
  std::size_t most = 0;
  Session* stillest = nullptr;
  for (const auto& [holder, held] : by_client) {
    if (held.size() < most) continue;
    Session* const its = *std::ranges::min_element(held, {}, &Session::still_since);
    if (stillest == nullptr || held.size() > most || its->still_since() < stillest->still_since()) stillest = its;
    most = held.size();
  }
  const auto own = by_client.find(client);
  if (stillest == nullptr) return;
  if (own == by_client.end() || most > own->second.size() + 1) return stillest->evict();
  Session* const idlest = *std::ranges::min_element(own->second, {}, [](const Session* each) {
    return std::pair(!each->is_between_requests(), each->still_since());
  });
  if (idlest->is_between_requests()) idlest->evict();
}

}  // namespace driftway

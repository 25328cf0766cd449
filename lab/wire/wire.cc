#include "lab/wire/wire.h"

namespace driftway {

WiredMachine::WiredMachine(WireSettings given)
    : settings(std::move(given)),
      up(settings.line, hash_of("wire-up", settings.seed)),
      down(settings.line, hash_of("wire-down", settings.seed)) {}

Microseconds WiredMachine::still_to_inject(Microseconds round_trip, const IpAddress& remote) const {
  if (settings.real_path) round_trip -= settings.real_path(remote);
  return std::max(round_trip, Microseconds{});
}

}  // namespace driftway

#include "protocol/common/key_watch.h"

namespace driftway {
namespace {

constexpr std::uint32_t kMostEpochsBetweenSigns = 2;

}  // namespace

void KeyWatch::on_unknown_part(const Context& context, const Roles& roles, RelayIndex relay) {
  if (roles.relays.contains(relay)) note(context.state.roster[relay.value], context.epoch());
}

void KeyWatch::on_new_epoch(Epoch left, const Context& entered, const Roles& roles) {
  for (const auto& [index, key] : roles.relays) {
    const Relay& relay = entered.state.roster[index.value];
    if (relay.last_report > left) note(relay, relay.last_report.value());
  }
}

void KeyWatch::note(const Relay& relay, Epoch epoch) {
  if (excused_.contains(relay.entry.key) && (!caught_up_in_ || epoch <= *caught_up_in_)) return;
  last_signs_[relay.id()] = epoch;
}

std::map<std::string, Epoch> KeyWatch::signed_elsewhere(Epoch open) const {
  std::map<std::string, Epoch> recent = last_signs_;
  std::erase_if(recent, [&](const auto& sign) { return sign.second + kMostEpochsBetweenSigns < open; });
  return recent;
}

}  // namespace driftway

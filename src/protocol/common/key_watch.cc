#include "protocol/common/key_watch.h"

#include "log/report.h"
#include "log/tickets.h"

namespace driftway {
namespace {

constexpr std::uint32_t kMostEpochsBetweenSigns = 2;

}  // namespace

void KeyWatch::on_unknown_part(const Context& context, const Roles& roles, Section section, const Part& part) {
  const bool is_report = section == Section::kReports;
  const std::optional<RelayIndex> relay =
      is_report ? RelayIndex{part.slot} : context.relay_with(signer_of_ticket(context, part.slot));
  if (!relay || !roles.relays.contains(*relay)) return;
  note(context.state.roster[relay->value], context.epoch(), !is_report || Report::head_of(part.bytes).is_short);
}

void KeyWatch::on_new_epoch(Epoch left, const Context& entered, const Roles& roles) {
  for (const auto& [index, key] : roles.relays) {
    const Relay& relay = entered.state.roster[index.value];
    if (relay.last_report > left) note(relay, relay.last_report.value(), true);
  }
}

void KeyWatch::note(const Relay& relay, Epoch epoch, bool may_be_a_node) {
  if (excused_.contains(relay.entry.key) && (!caught_up_in_ || epoch <= *caught_up_in_)) return;
  last_uses_[relay.id()] = epoch;
  if (may_be_a_node) last_signs_[relay.id()] = epoch;
}

// Not for an older sign: a twin signs only into an empty slot, and the alarm would lapse.
KeyWatch::Other KeyWatch::has_just_signed_for(const std::string& id, Epoch open) const {
  const auto is_in = [&](const std::map<std::string, Epoch>& last) {
    return last.contains(id) && last.at(id) + 1 >= open;
  };
  if (is_in(last_signs_)) return Other::kNode;
  return is_in(last_uses_) ? Other::kProber : Other::kNobody;
}

std::map<std::string, Epoch> KeyWatch::signed_elsewhere(Epoch open) const {
  std::map<std::string, Epoch> recent = last_signs_;
  std::erase_if(recent, [&](const auto& sign) { return sign.second + kMostEpochsBetweenSigns < open; });
  return recent;
}

}  // namespace driftway

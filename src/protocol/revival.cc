#include "protocol/revival.h"

#include <bit>

#include "protocol/common/outbox.h"

namespace driftway {

Effects Revival::step(Now now, Event event) {
  if (const auto* opened = std::get_if<LinkOpened>(&event)) links_.insert(opened->link);
  if (const auto* closed = std::get_if<LinkClosed>(&event)) links_.erase(closed->link);
  if (const auto* changed = std::get_if<DirectoryChanged>(&event)) directory_ = changed->directory;
  if (awaits_plan_ && std::holds_alternative<ProbeResults>(event)) event = Tick{};
  const bool is_request = std::holds_alternative<Submitted>(event) || std::holds_alternative<Endorse>(event);
  has_heard_ |= std::holds_alternative<Received>(event) || std::holds_alternative<Submitted>(event);

  Effects effects;
  const auto take_step = [&] { effects = node_->step(now, std::move(event)); };
  if (!has_heard_) {
    take_step();
  } else if (const std::optional<std::string> cause = objection_to(take_step)) {
    effects = start_afresh(now, *cause);
    if (is_request) effects.admission = {Admission::Kind::kNotYet, "this node has just started afresh"};
  }
  for (const LinkId link : effects.closes) links_.erase(link);
  if (effects.probe_plan) awaits_plan_ = false;
  return effects;
}

Effects Revival::start_afresh(Now now, const std::string& cause) {
  node_ = start_(directory_, hash_of("revival", entropy_, ++revivals_));
  has_heard_ = false;
  awaits_plan_ = true;
  Effects effects = node_->step(now, Tick{});
  effects.urgency = Urgency::kBeforeSends;  // It takes all that it has read from the store to be on the disk.
  effects.closes.assign(links_.begin(), links_.end());
  if (std::has_single_bit(revivals_)) {
    effects.warnings.push_back(fmt::format("{} ({} times so far): {}", kStartedAfresh, revivals_, cause));
  }
  return effects;
}

}  // namespace driftway

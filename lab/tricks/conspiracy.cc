#include "lab/tricks/conspiracy.h"

#include "protocol/common/outbox.h"

namespace driftway::sim {
namespace {

constexpr std::size_t kEpochsRemembered = 3;
constexpr std::array kTrickNames{"stall",        "echo-votes", "false-lists",   "equivocate",         "drop-country",
                                 "slip-in-late", "hide-block", "drop-reclaims", "false-dealings",     "false-openings",
                                 "two-reports",  "fill-queue", "false-nonces",  "lie-about-progress", "never-deliver",
                                 "reconnect",    "garbage",    "replay",        "request-flood",      "guests",
                                 "false-offers", "trickle"};
static_assert(kTrickNames.size() == static_cast<std::size_t>(Trick::kLast) + 1);

}  // namespace

std::vector<Trick> all_tricks() {
  std::vector<Trick> tricks(kTrickNames.size());
  for (std::size_t trick = 0; trick < tricks.size(); ++trick) tricks[trick] = static_cast<Trick>(trick);
  return tricks;
}

std::string_view to_string(Trick trick) { return kTrickNames.at(static_cast<std::size_t>(trick)); }

bool Conspiracy::plays(Trick trick, Epoch epoch) const {
  return std::ranges::count(mix.tricks, trick) != 0 &&
         Dice{secret_, static_cast<std::uint64_t>(trick), epoch.value}.chance(mix.chance);
}

Knowledge& Conspiracy::knowledge(Epoch epoch) {
  if (knowledge_.size() > kEpochsRemembered && knowledge_.begin()->first != epoch) knowledge_.erase(knowledge_.begin());
  return knowledge_[epoch];
}

Effects ByzantineNode::step(Now now, Event event) {
  now_ = now.steady;
  bool passes = on_event(event);
  if (const auto* received = std::get_if<Received>(&event); passes && received != nullptr) {
    std::optional<Message> message;
    objection_to([&] { message = decode<Message>(received->message); });
    if (message && conspiracy_.leads_to_an_honest_node(received->link)) passes = on_incoming(received->link, *message);
  }
  Effects effects = inner_->step(now, passes ? std::move(event) : Tick{});
  for (const Send& sent : std::exchange(effects.sends, {})) {
    auto message = decode<Message>(*sent.message);
    if (on_outgoing(sent.link, message))
      effects.sends.push_back({sent.link, std::make_shared<const Bytes>(encode(message))});
  }
  while (!held_back_.empty() && held_back_.begin()->first <= now_) {
    sends_.push_back(held_back_.extract(held_back_.begin()).mapped());
  }
  if (!held_back_.empty()) effects.wake_at = std::min(effects.wake_at, held_back_.begin()->first);
  std::ranges::move(std::exchange(sends_, {}), std::back_inserter(effects.sends));
  std::ranges::move(std::exchange(dials_, {}), std::back_inserter(effects.dials));
  std::ranges::move(std::exchange(closes_, {}), std::back_inserter(effects.closes));
  return effects;
}

void ByzantineNode::send_after(Milliseconds delay, LinkId link, const Message& message) {
  held_back_.emplace(now_ + delay, Send{link, std::make_shared<const Bytes>(encode(message))});
}

void ByzantineNode::send_bytes(LinkId link, Bytes bytes) {
  sends_.push_back({link, std::make_shared<const Bytes>(std::move(bytes))});
}

}  // namespace driftway::sim

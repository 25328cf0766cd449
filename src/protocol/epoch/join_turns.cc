#include "protocol/epoch/join_turns.h"

#include <ranges>

namespace driftway {
namespace {

constexpr int kMostTurnsWaited = 3;  // Rows that never ask must not hold a join back for long.

std::multimap<std::uint32_t, std::string> joiners_by_slot(const Context& context, const Directory& directory) {
  std::multimap<std::uint32_t, std::string> joiners;
  for (const std::string& id : std::views::keys(directory.by_id)) {
    if (!find_relay(context.state.roster, id)) joiners.emplace(change_slot(context, id), id);
  }
  return joiners;
}

}  // namespace

void JoinTurns::begin_round() {
  rivals_.clear();
  next_turn_.reset();
}

bool JoinTurns::has_come(const std::string& id, const Directory& directory) {
  if (!turns_.contains(id)) {
    if (rivals_.empty()) rivals_ = joiners_by_slot(context_, directory);
    const auto [first, end] = rivals_.equal_range(change_slot(context_, id));
    const auto ahead =
        static_cast<int>(std::count_if(first, end, [&](const auto& rival) { return rival.second < id; }));
    turns_[id] = outbox_.now.steady + std::min(ahead, kMostTurnsWaited) * outbox_.timeouts.join_turn;
  }
  const SteadyTime turn = turns_.at(id);
  if (outbox_.due(turn)) return true;
  next_turn_ = std::min(turn, next_turn_.value_or(turn));
  return false;
}

}  // namespace driftway

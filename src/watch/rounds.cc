#include "watch/rounds.h"

namespace driftway::watch {
namespace {

constexpr int kTriesInFirstTurn = 3;  // So that a passing failure neither shortens a message nor changes the order.
constexpr Seconds kBetweenTries{1};
constexpr Seconds kLongestBetweenRounds{300};

}  // namespace

// A new message starts a round at once. Those that were overtaken before go last, since their order is lost anyway.
void Rounds::begin_turn(const Watcher& watcher, SteadyTime now) {
  std::vector<const Watcher::Owed*> owed = watcher.owed_to(channel_);
  const auto is_new = [&](const Watcher::Owed* each) { return !failed_.contains(each->message.id); };
  if (std::ranges::any_of(owed, is_new)) {
    pause_ = kBetweenTries;
    due_ = now;
  }
  if (now < due_) return;
  const auto oldest_first = owed;
  std::erase_if(owed, [&](const Watcher::Owed* each) { return had_turn_.contains(each->message.id); });
  const auto is_late = [&](const Watcher::Owed* each) { return each->overtaken_on.contains(channel_); };
  if (const auto first = std::ranges::min_element(owed, {}, is_late); first != owed.end()) {
    Message message = (*first)->message;
    message.is_late = is_late(*first);
    message.overtaken = std::ranges::find(oldest_first, *first) - oldest_first.begin();
    const int tries = is_new(*first) && message.event != kTest ? kTriesInFirstTurn : 1;
    turn_ = Turn{std::move(message), tries};
  } else if (!std::exchange(had_turn_, {}).empty()) {
    due_ = now + std::exchange(pause_, std::min(2 * pause_, kLongestBetweenRounds));
  }
}

std::optional<Message> Rounds::next(const Watcher& watcher, SteadyTime now) {
  if (!turn_) begin_turn(watcher, now);
  if (!turn_ || now < due_) return std::nullopt;
  return turn_->form == Form::kShort ? turn_->message.shortened() : turn_->message;
}

bool Rounds::ended(Watcher& watcher, bool is_taken, SteadyTime now) {
  Turn& turn = turn_.value();
  if (turn.form == Form::kWholeAfterShort || (turn.form == Form::kWhole && is_taken)) {
    watcher.delivered(channel_, turn.message.id);
    failed_.erase(turn.message.id);
    turn_.reset();
    return true;
  }
  if (is_taken) {
    turn.form = Form::kWholeAfterShort;  // An outage may just have ended.
  } else if (--turn.tries_left > 0) {
    due_ = now + kBetweenTries;
  } else if (turn.form == Form::kWhole && turn.message.event != kTest) {
    turn.form = Form::kShort;
  } else {
    failed_.insert(turn.message.id);
    had_turn_.insert(turn.message.id);
    turn_.reset();
  }
  return false;
}

}  // namespace driftway::watch

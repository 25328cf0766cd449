#include "api/accounts.h"

#include "api/explanation_json.h"
#include "protocol/common/timeouts.h"

namespace driftway {
namespace {

constexpr int kPauseWhileClosingS = 10;  // So that the attempts of a command that waits outlast the close.

std::shared_ptr<const EpochAccounts> judged_again(const EpochAtHand& at_hand) {
  auto state = at_hand.read<State>(Table::kState, "state");
  if (state.rules < kOldestRules) throw HttpError(HttpStatus::kNotFound, "epoch", "{}", kOfRetiredRules);
  if (const Rules* rules = at_hand.network->rules.find(state.rules); rules == nullptr || !rules->explain) {
    throw HttpError(HttpStatus::kNotFound, "epoch", "this program cannot explain version {} of the rules",
                    state.rules.value);
  }
  Body body = at_hand.read<Block>(Table::kBlock, "block").body;
  return std::make_shared<const EpochAccounts>(at_hand.network, std::move(state), std::move(body),
                                               at_hand.read<Verdict>(Table::kVerdict, "verdict"), at_hand.next_state());
}

}  // namespace

// Nodes judge from when the reports are due. An epoch that stalls has been judged after a minute, if it ever will be.
bool needs_room_to_judge(const Genesis& genesis, const NodeView& view, WallTime now) {
  constexpr std::size_t kMostRelaysJudgedTwiceAtOnce = 40'000;
  constexpr Seconds kLongestMaking{10};
  const Timeouts timeouts(genesis.epoch_length);
  if (view.roster_size <= kMostRelaysJudgedTwiceAtOnce) return false;
  const Milliseconds to_close = view.closes_at - now;
  return to_close < timeouts.report_slack + kLongestMaking && -to_close < timeouts.long_overdue;
}

EpochAtHand::EpochAtHand(const Call& call, Epoch its_epoch)
    : network(call.sources.network),
      archive(call.sources.archive),
      epoch(its_epoch),
      clock_(call.sources.clock),
      view_(call.sources.view),
      shelf_(call.sources.accounts),
      relays_(epoch == call.view.epoch
                  ? call.view.roster_size
                  : decode<Decision>(call.stored(Table::kDecision, epoch, "decision")).header.relays) {
  if (call.audience < Audience::kMonitor && !shelf_->has_room_for(relays_)) {
    throw HttpError(HttpStatus::kNotFound, "epoch",
                    "this node has too little memory to judge {} relays again: ask another", relays_);
  }
  require_room_now();
}

std::shared_ptr<const State> EpochAtHand::next_state() const {
  return state_of(epoch + 1, archive, view_()->context.lock());
}

void EpochAtHand::require_room_now() const {
  if (!needs_room_to_judge(network->genesis, *view_(), clock_.now().wall)) return;
  HttpError closing(HttpStatus::kUnavailable, "epoch",
                    "this node needs its memory to close an epoch, for up to four minutes");
  closing.retry_after_s = kPauseWhileClosingS;
  throw HttpError(closing);
}

std::shared_ptr<const EpochAccounts> accounts_of(const Call& call, Epoch epoch) {
  return from_shelf(call, epoch, judged_again);
}

}  // namespace driftway

#include "api/accounts.h"

#include "api/explanation_json.h"
#include "protocol/common/timeouts.h"

namespace driftway {
namespace {

constexpr int kPauseWhileClosingS = 10;  // So that the attempts of a command that waits outlast the close.

std::shared_ptr<const EpochAccounts> judged_again(const EpochAtHand& at_hand) {
  const std::shared_ptr<const NodeView> view = at_hand.view();
  const Explain again = view->explain_again.first == at_hand.epoch ? view->explain_again.second : nullptr;
  if (!again) at_hand.keep_clear_of_the_close();
  auto state = at_hand.read<State>(Table::kState, "state");
  if (state.rules < kOldestRules) throw HttpError(HttpStatus::kNotFound, "epoch", "{}", kOfRetiredRules);
  if (const Rules* rules = at_hand.network->rules.find(state.rules); rules == nullptr || !rules->explain) {
    throw HttpError(HttpStatus::kNotFound, "epoch", "this program cannot explain version {} of the rules",
                    state.rules.value);
  }
  auto context = std::make_unique<Context>(at_hand.network, std::move(state));
  Body body = at_hand.read<Block>(Table::kBlock, "block").body;
  return std::make_shared<const EpochAccounts>(
      std::move(context), std::move(body), at_hand.read<Verdict>(Table::kVerdict, "verdict"),
      state_of(at_hand.epoch + 1, at_hand.archive, view->context.lock()), again);
}

}  // namespace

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
}

// Nodes judge from when the reports are due. An epoch that stalls has been judged after a minute, if it ever will be.
void EpochAtHand::keep_clear_of_the_close() const {
  constexpr Seconds kLongestMaking{10};
  const std::shared_ptr<const NodeView> view = view_();
  const Timeouts timeouts(network->genesis.epoch_length);
  const Milliseconds to_close = view->closes_at - clock_.now().wall;
  const bool is_closing = to_close < timeouts.report_slack + kLongestMaking && -to_close < timeouts.long_overdue;
  if (!is_closing || view->roster_size <= AccountsShelf::kMostRelaysInSeveral) return;
  HttpError closing(HttpStatus::kUnavailable, "epoch",
                    "this node needs its memory to close an epoch, for up to four minutes");
  closing.retry_after_s = kPauseWhileClosingS;
  throw HttpError(closing);
}

std::shared_ptr<const EpochAccounts> accounts_of(const Call& call, Epoch epoch) {
  return from_shelf(call, epoch, judged_again);
}

}  // namespace driftway

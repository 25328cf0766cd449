#include "api/accounts.h"

#include "protocol/common/timeouts.h"

namespace driftway {
namespace {

constexpr int kPauseWhileClosingS = 10;  // So that the attempts of a command that waits outlast the close.

AccountsShelf::Order order_accounts(const Call& call, Epoch epoch) {
  const std::size_t relays = require_room_to_judge(call, epoch);
  auto state = decode<State>(call.stored(Table::kState, epoch, "state"));
  if (const Rules* rules = call.sources.network->rules.find(state.rules); rules == nullptr || !rules->explain) {
    throw HttpError(HttpStatus::kNotFound, "epoch", "this program cannot explain version {} of the rules",
                    state.rules.value);
  }
  auto make = [network = call.sources.network, &archive = call.sources.archive, state = std::move(state),
               block = call.stored(Table::kBlock, epoch, "block"),
               verdict = call.stored(Table::kVerdict, epoch, "verdict")]() mutable {
    Body body = decode<Block>(std::exchange(block, {})).body;
    auto sealed = decode<Verdict>(std::exchange(verdict, {}));
    return std::make_shared<const EpochAccounts>(network, std::move(state), std::move(body), std::move(sealed),
                                                 archive);
  };
  // The latest would use up the ration for everyone.
  return {relays, epoch != call.view.last_complete, std::move(make)};
}

}  // namespace

// Nodes judge from when the reports are due. An epoch that stalls has been judged after a minute, if it ever will be.
bool needs_room_to_judge(const ApiSources& sources, const NodeView& view) {
  constexpr std::size_t kMostRelaysJudgedTwiceAtOnce = 40'000;
  constexpr Seconds kLongestMaking{10};
  const Timeouts timeouts(sources.network->genesis.epoch_length);
  if (view.roster_size <= kMostRelaysJudgedTwiceAtOnce) return false;
  const Milliseconds to_close = view.closes_at - sources.clock.now().wall;
  return to_close < timeouts.report_slack + kLongestMaking && -to_close < timeouts.long_overdue;
}

std::size_t require_room_to_judge(const Call& call, Epoch epoch) {
  const std::size_t relays = decode<Decision>(call.stored(Table::kDecision, epoch, "decision")).header.relays;
  if (call.audience < Audience::kMonitor && !call.sources.accounts->has_room_for(relays)) {
    throw HttpError(HttpStatus::kNotFound, "epoch",
                    "this node has too little memory to judge {} relays again: ask another", relays);
  }
  if (needs_room_to_judge(call.sources, call.view)) {
    HttpError closing(HttpStatus::kUnavailable, "epoch",
                      "this node needs its memory to close an epoch, for up to four minutes");
    closing.retry_after_s = kPauseWhileClosingS;
    throw HttpError(closing);
  }
  return relays;
}

void drop_large_accounts(const Call& call) {
  if (call.view.roster_size <= AccountsShelf::kMostRelaysInTwoEpochs) return;
  call.sources.accounts->drop_idle(call.sources.clock.now().steady, {});
}

AccountsShelf::Accounts accounts_of(const Call& call, Epoch epoch) {
  AccountsShelf::Accounts accounts = call.sources.accounts->take(
      epoch, [&] { return order_accounts(call, epoch); },
      [&](Milliseconds work) { call.caches.responses.charge(work); });
  if (!accounts) throw NotReady();
  return accounts;
}

}  // namespace driftway

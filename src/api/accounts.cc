#include "api/accounts.h"

namespace driftway {
namespace {

void begin_accounts(const Call& call, Epoch epoch, AccountsSlot& slot) {
  auto state = decode<State>(call.stored(Table::kState, epoch, "state"));
  if (const Rules* rules = call.sources.network->rules.find(state.rules); rules == nullptr || !rules->explain) {
    throw HttpError(HttpStatus::kNotFound, "epoch", "this program cannot explain version {} of the rules",
                    state.rules.value);
  }
  auto make = [&sources = call.sources](State start, const Bytes& block, const Bytes& verdict) {
    const auto begun_at = std::chrono::steady_clock::now();
    auto accounts = std::make_shared<const EpochAccounts>(sources.network, std::move(start), decode<Block>(block).body,
                                                          decode<Verdict>(verdict), sources.archive);
    return AccountsSlot::Made{std::move(accounts),
                              std::chrono::floor<Milliseconds>(std::chrono::steady_clock::now() - begun_at)};
  };
  slot = {epoch,
          std::async(std::launch::async, make, std::move(state), call.stored(Table::kBlock, epoch, "block"),
                     call.stored(Table::kVerdict, epoch, "verdict")),
          true};
}

}  // namespace

const EpochAccounts& accounts_of(const Call& call, Epoch epoch) {
  const bool is_latest = epoch == call.view.last_complete;
  AccountsSlot& slot = is_latest ? call.caches.latest_accounts : call.caches.other_accounts;
  if (!slot.is_awaited && (!slot.made.valid() || slot.epoch != epoch)) begin_accounts(call, epoch, slot);
  if (slot.made.wait_for(Seconds{}) != std::future_status::ready) throw NotReady();
  try {
    slot.made.get();
  } catch (const std::exception&) {  // It may pass, so the next request tries again.
    slot = {};
    throw;
  }
  // The latest is made once an epoch, and outside the ration, which it would use up for everyone.
  if (std::exchange(slot.is_awaited, false) && !is_latest) call.caches.responses.charge(slot.made.get().work);
  if (slot.epoch != epoch) throw NotReady();  // Whoever asked for that one has a turn before it is replaced.
  return *slot.made.get().accounts;
}

}  // namespace driftway

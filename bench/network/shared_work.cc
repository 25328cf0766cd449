#include "bench/network/shared_work.h"

#include <ctime>

#include "lab/sim/signature_memo.h"
#include "log/outcome.h"
#include "protocol/common/open_context.h"

namespace driftway::bench {
namespace {

constexpr Microseconds kSignatureCheck{60};

Microseconds spared;

// Each caller's lambda has a type of its own, and so a table of its own.
template <typename Key, typename Compute>
auto remembered(Key key, Compute compute) {
  static std::map<Key, std::pair<decltype(compute()), Microseconds>> results;
  if (const auto found = results.find(key); found != results.end()) {
    spared += found->second.second;
    return found->second.first;
  }
  const Microseconds before = work_so_far();
  auto result = compute();
  results.try_emplace(key, result, work_so_far() - before);
  return result;
}

}  // namespace

Microseconds work_so_far() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return Seconds{used.tv_sec} + std::chrono::floor<Microseconds>(std::chrono::nanoseconds{used.tv_nsec}) + spared +
         kSignatureCheck * sim::SignatureMemo::recalled;
}

RuleBook remembering_rules() {
  RuleBook book = RuleBook::released();
  Rules& rules = book.versions.back();
  rules.draw_schedule = [draw = rules.draw_schedule](const AuditParameters& parameters,
                                                     std::span<const Auditee> subjects, const Digest& beacon) {
    return remembered(beacon, [&] { return draw(parameters, subjects, beacon); });
  };
  rules.judge = [judge = rules.judge](const AuditParameters& parameters, std::span<const Auditee> subjects,
                                      const Draw& draw, const Measurements& measurements, Epoch epoch) {
    return remembered(hash_of("measured", epoch, measurements),
                      [&] { return judge(parameters, subjects, draw, measurements, epoch); });
  };
  return book;
}

decltype(dealing_is_valid) real_check asm("__real_" CHECK_SYMBOL);
decltype(dealing_is_valid) remembered_check asm("__wrap_" CHECK_SYMBOL);
decltype(summed_dealings) real_sum asm("__real_" SUM_SYMBOL);
decltype(summed_dealings) remembered_sum asm("__wrap_" SUM_SYMBOL);
decltype(verify_opening) real_opening asm("__real_" OPENING_SYMBOL);
decltype(verify_opening) remembered_opening asm("__wrap_" OPENING_SYMBOL);
decltype(open_context) real_context asm("__real_" CONTEXT_SYMBOL);
decltype(open_context) remembered_context asm("__wrap_" CONTEXT_SYMBOL);

// The simulator checks each node's state as it is stored.
std::shared_ptr<const Context> remembered_context(std::shared_ptr<const Network> network, State state) {
  return remembered(state.beacon, [&] { return real_context(std::move(network), std::move(state)); });
}

bool remembered_opening(const Sharing& sharing, const EncryptedShares& sum, Seat seat, const Opening& opening) {
  return remembered(hash_of("opening", sum.dealer_key, seat, opening),
                    [&] { return real_opening(sharing, sum, seat, opening); });
}

bool remembered_check(const Context& context, const Part& dealing) {
  return remembered(hash_of("dealing", context.epoch(), dealing), [&] { return real_check(context, dealing); });
}

EncryptedShares remembered_sum(const Body& body) {
  return remembered(hash_of("dealings", body[Section::kDealings]), [&] { return real_sum(body); });
}

}  // namespace driftway::bench

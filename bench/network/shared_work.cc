#include "bench/network/shared_work.h"

#include "log/outcome.h"

namespace driftway::bench {
namespace {

// Each caller's lambda has a type of its own, and so a table of its own.
template <typename Key, typename Compute>
auto remembered(Key key, Compute compute) {
  static std::map<Key, decltype(compute())> results;
  if (!results.contains(key)) results.emplace(key, compute());
  return results.at(key);
}

}  // namespace

RuleBook remembering_rules() {
  return {{{[](const AuditParameters& parameters, std::span<const Subject> subjects, const Digest& beacon) {
              return remembered(beacon, [&] { return draw_schedule(parameters, subjects, beacon); });
            },
            [](const AuditParameters& parameters, std::span<const Subject> subjects, const Schedule& schedule,
               const Measurements& measurements, Epoch epoch) {
              return remembered(hash_of("measured", epoch, measurements),
                                [&] { return judge(parameters, subjects, schedule, measurements, epoch); });
            }}}};
}

decltype(dealing_is_valid) real_check asm("__real_" CHECK_SYMBOL);
decltype(dealing_is_valid) remembered_check asm("__wrap_" CHECK_SYMBOL);
decltype(summed_dealings) real_sum asm("__real_" SUM_SYMBOL);
decltype(summed_dealings) remembered_sum asm("__wrap_" SUM_SYMBOL);

bool remembered_check(const Context& context, const Part& dealing) {
  return remembered(hash_of("dealing", context.epoch(), dealing), [&] { return real_check(context, dealing); });
}

EncryptedShares remembered_sum(const Body& body) {
  return remembered(hash_of("dealings", body[Section::kDealings]), [&] { return real_sum(body); });
}

}  // namespace driftway::bench

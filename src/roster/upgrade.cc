#include "roster/upgrade.h"

namespace driftway {
namespace {

// Of the roster. With fewer reports a partition could leave the colluders to vote among themselves. The epoch need not
// be complete, since a defect in the rules may be the reason for the upgrade.
constexpr std::size_t kTurnoutPercent = 60;
// Of the reports. The honest can reach it alone, even while a fifth of them are down.
constexpr std::size_t kBackingPercent = 80;

}  // namespace

std::optional<Upgrade> upgrade_after(const std::optional<Upgrade>& pending, const Signals& signals) {
  if (signals.may_start) return pending;
  const auto with_a_term = [&](Epoch earliest) {
    return Upgrade{signals.proposed.version,
                   {(earliest.value + signals.term_epochs - 1) / signals.term_epochs * signals.term_epochs}};
  };
  const bool counts = signals.reports > 0 && 100 * signals.reports >= kTurnoutPercent * signals.enrolled;
  const bool backed = counts && 100 * signals.ready >= kBackingPercent * signals.reports;
  if (!pending) return backed ? std::optional(with_a_term(signals.proposed.starts)) : std::nullopt;
  if (counts && 2 * signals.ready < signals.reports) return std::nullopt;  // The release was withdrawn.
  return with_a_term(std::max(pending->starts, signals.next_epoch + 1));
}

}  // namespace driftway

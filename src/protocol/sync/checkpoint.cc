#include "protocol/sync/checkpoint.h"

namespace driftway {
namespace {

constexpr std::chrono::days kLongestTrust{30};  // As for clients.

}  // namespace

// Whoever has an old committee's keys can name any successor, but cannot seal an epoch in the checkpoint's name.
bool has_passed_checkpoint(const LocalState& local) {
  return !local.settings.checkpoint || local.head.epoch > local.settings.checkpoint->epoch;
}

// Wrong clocks can log a close long past, and stalls make the count of epochs lag, so both must say that it is old. A
// network that has itself stood still for so long has no newer committee, so the operator's word has no age.
void refuse_old_trust(const Genesis& genesis, const State& open, const std::optional<TrustedCommittee>& checkpoint,
                      WallTime now) {
  const WallTime by_count = genesis.first_close + std::int64_t{open.epoch.value} * genesis.epoch_length;
  if (now <= std::max(open.closes_at, by_count) + kLongestTrust) return;
  if (checkpoint && genesis.term_start(checkpoint->epoch) + genesis.term_epochs >= genesis.term_start(open.epoch))
    return;
  throw Error(
      "by this machine's clock, epoch {} is over {} days old, and its committee's keys could by now forge a log. Set "
      "`checkpoint` to the latest that a node you trust has logged (\"a new node can start with checkpoint = ...\").",
      open.epoch.value, kLongestTrust.count());
}

void hold_to_checkpoint(const LocalState& local, const Context& context, Outbox& outbox) {
  const Genesis& genesis = context.genesis();
  const Epoch term_start = genesis.term_start(context.epoch());
  // State sync and the open epoch both store committees, perhaps of two logs. So each also checks the one that it
  // uses.
  if (const std::optional<TrustedCommittee>& trusted = local.settings.checkpoint) {
    if (genesis.term_start(trusted->epoch) == term_start) {
      trusted->check(committee_hash(context.keys));
    } else if (has_passed_checkpoint(local)) {
      trusted->check(
          committee_hash(local.archive.load<CommitteeKeys>(Table::kCommittee, genesis.term_start(trusted->epoch))
                             .value_or(CommitteeKeys{})));
    }
  }
  if (local.caught_up_at && context.epoch() == term_start + 1) {
    outbox.notice(fmt::format("a new node can start with checkpoint = \"{}\"",
                              to_string(TrustedCommittee{term_start, committee_hash(context.keys)})));
  }
}

}  // namespace driftway

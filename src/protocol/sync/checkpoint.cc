#include "protocol/sync/checkpoint.h"

namespace driftway {
namespace {

constexpr std::chrono::days kLongestTrust{30};  // As for clients.

WallTime date_by_count(const Genesis& genesis, Epoch epoch) {
  return genesis.first_close + std::int64_t{epoch.value} * genesis.epoch_length;
}

}  // namespace

// Whoever has an old committee's keys can name any successor, but cannot seal an epoch in the checkpoint's name.
bool has_passed_checkpoint(const LocalState& local) {
  return !local.settings.checkpoint || local.head.epoch > local.settings.checkpoint->epoch;
}

// Wrong clocks can log a close long past, and stalls make the count of epochs lag, so both must say that it is old. An
// old committee could give itself any date, so a checkpoint's is its operator's word.
void refuse_old_trust(const Genesis& genesis, const State& open, const std::optional<TrustedCommittee>& checkpoint,
                      WallTime now) {
  if (now <= std::max(open.closes_at, date_by_count(genesis, open.epoch)) + kLongestTrust) return;
  if (checkpoint && checkpoint->in_office_at > now + std::chrono::days{1}) {
    throw Error("the date in `checkpoint` lies in the future");
  }
  const bool is_late_enough =
      checkpoint && genesis.term_start(checkpoint->epoch) + genesis.term_epochs >= genesis.term_start(open.epoch);
  if (is_late_enough &&
      now <= checkpoint->in_office_at.value_or(date_by_count(genesis, checkpoint->epoch)) + kLongestTrust) {
    return;
  }
  throw Error(
      "by this machine's clock, epoch {} is over {} days old, and its committee's keys could by now forge a log. Set "
      "`checkpoint` to the latest that a node you trust has logged (\"a new node can start with checkpoint = ...\").{}",
      open.epoch.value, kLongestTrust.count(),
      is_late_enough ? " The one that is set is as old. If the network has stood still since, follow its hash with a "
                       "space and today's date, as YYYY-MM-DD."
                     : "");
}

// An old committee's keys can make a restart too, which would pass the checkpoint with no word of its committee.
void hold_to_checkpoint(const LocalState& local, const Genesis& genesis, const RestartRecord& valid,
                        std::span<const CommitteeKeys> committees) {
  if (has_passed_checkpoint(local)) return;
  const TrustedCommittee& trusted = *local.settings.checkpoint;
  if (valid.base < genesis.term_start(trusted.epoch) && trusted.epoch < valid.first_epoch()) {
    throw Error(
        "a restart skips epoch {}, which `checkpoint` names. Either it is forged, or that epoch is an orphan: set "
        "`checkpoint` to the latest that a node you trust has logged",
        trusted.epoch.value);
  }
  if (genesis.term_start(trusted.epoch) == valid.first_epoch()) trusted.check(committee_hash(committees.back()));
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
    TrustedCommittee latest{term_start, committee_hash(context.keys)};
    if (std::chrono::abs(context.state.closes_at - date_by_count(genesis, context.epoch())) > std::chrono::days{2}) {
      latest.in_office_at = context.state.closes_at;
    }
    outbox.notice(fmt::format("a new node can start with checkpoint = \"{}\"", to_string(latest)));
  }
}

}  // namespace driftway

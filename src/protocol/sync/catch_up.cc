#include "protocol/sync/catch_up.h"

#include "protocol/sync/checkpoint.h"

namespace driftway {
namespace {

// A node that would have to download more than this skips ahead. It takes 20 s on a 10 Mbit/s line.
constexpr std::size_t kMostReplayedBytes = 24'000'000;
// So does one that takes longer than this over one epoch. Its peers may keep fewer epochs than it does.
constexpr Seconds kLongestReplayOfAnEpoch{30};
constexpr int kRequestsBetweenSearches = 3;
constexpr std::uint32_t kEpochsAStateIsRecent = 3;

}  // namespace

CatchUp::CatchUp(LocalState& local, Outbox& outbox, Peers& peers, Retention& retention)
    : local_(local), outbox_(outbox), peers_(peers), retention_(retention) {}

void CatchUp::on_wake() {
  local_.caught_up_at.reset();
  behind_since_.reset();
  level_.on_wake();
}

void CatchUp::on_new_epoch() {
  look_ahead_at_ = {};
  behind_since_.reset();
  seek_at_.reset();
  entered_at_ = outbox_.now;
  level_.on_new_epoch();
  restarts_.on_new_epoch();
}

void CatchUp::on_message(LinkId link, const Message& message) {
  // A node that has just started learns from this how far behind it is.
  if (std::holds_alternative<Progress>(message) && !local_.caught_up_at && !local_.settings.archive)
    look_ahead_at_ = {};
  if (std::holds_alternative<Progress>(message) || std::holds_alternative<SeatAnswer>(message)) level_.on_word();
  restarts_.on_message(link, message);
  if (state_sync_) state_sync_->on_message(link, message);
  if (backfill_) backfill_->on_message(link, message);
}

void CatchUp::confirm(const OpenEpoch& open) {
  const Context& context = open.context();
  if (local_.gaps.newest_start() > local_.head.epoch) return fall_behind();
  level_.advance(open);
  if (local_.caught_up_at || context.is_retired() || !level_.allows_taking_part() || !has_passed_checkpoint(local_))
    return;
  local_.caught_up_at = outbox_.now.steady;
  local_.caught_up_in = context.epoch();
  local_.drawn_since_catching_up.clear();
  outbox_.notice(fmt::format("caught up with the network at epoch {}", context.epoch().value));
}

void CatchUp::fall_behind() {
  local_.caught_up_at.reset();
  level_.withdraw();
}

std::uint32_t CatchUp::epochs_worth_replaying(const Context& context) const {
  if (context.is_retired()) return 0;
  if (local_.settings.archive) return local_.settings.recent_epochs;
  return static_cast<std::uint32_t>(
      std::clamp<std::size_t>(kMostReplayedBytes / usual_block_bytes(context), 1, local_.settings.recent_epochs));
}

bool CatchUp::replay_is_stuck() const { return behind_since_ && outbox_.due(*behind_since_ + kLongestReplayOfAnEpoch); }

// As at a start, for a node that has run on while it was cut off. A step of the wall clock adds nothing to the age.
void CatchUp::check_age_of_trust(const Context& open) const {
  const Milliseconds spent = outbox_.now.steady - entered_at_.steady;
  if (spent < 2 * outbox_.timeouts.epoch + std::chrono::hours{1} || level_.peers_agree()) return;
  refuse_old_trust(open.genesis(), open.state, local_.settings.checkpoint,
                   std::min(outbox_.now.wall, entered_at_.wall + spent));
}

// Anyone can work out a node's neighbours, and make them rest or keep them busy. These others are drawn in secret.
void CatchUp::seek_other_sources(bool is_behind) {
  if (!is_behind) {
    other_sources_.reset();
    return seek_at_.reset();
  }
  if (outbox_.now.steady < seek_at_) return;
  if (std::exchange(seek_at_, outbox_.now.steady + kRequestsBetweenSearches * outbox_.timeouts.request) &&
      !is_downloading_state()) {
    other_sources_ = peers_.seek(retention_.keepers().some(local_.head.epoch, outbox_.random));
  }
}

void CatchUp::look_ahead(const Context& open) {
  check_age_of_trust(open);
  look_ahead_at_ = outbox_.now.steady + outbox_.timeouts.request;
  const Epoch newest = peers_.newest_heard();
  if (newest > local_.head.epoch + 1) {
    if (!level_.peers_agree()) fall_behind();
    if (!behind_since_) behind_since_ = outbox_.now.steady;
  } else {
    behind_since_.reset();
    keepers_ahead_.reset();
    sources_ahead_.reset();
  }
  seek_other_sources(newest > local_.head.epoch && !level_.holds());
  if (keepers_ahead_) {
    sources_ahead_ = peers_.seek(keepers_ahead_->some(local_.head.epoch, outbox_.random));
  } else if (newest <= local_.head.epoch + epochs_worth_replaying(open) && !replay_is_stuck()) {
    state_sync_.reset();
  } else if (!state_sync_ && outbox_.now.steady >= sync_again_at_) {
    begin_state_sync(open);
  }
}

// Until a restart's committee has decided an epoch, its base is the most recent.
void CatchUp::begin_state_sync(const Context& open) {
  syncs_from_ = local_.gaps.newest_start();
  std::map<Epoch, CommitteeKeys> ahead;
  if (syncs_from_ > open.epoch()) {
    for (const Epoch start : {open.genesis().term_start(local_.gaps.before(syncs_from_)), syncs_from_}) {
      const auto committee = local_.archive.load<CommitteeKeys>(Table::kCommittee, start);
      if (!committee) return;  // It was stored in this step.
      ahead.emplace(start, *committee);
    }
  }
  state_sync_.emplace(outbox_, peers_, open, local_.settings.checkpoint, std::move(ahead));
}

bool CatchUp::is_leaving(const OpenEpoch& open) const {
  const Epoch epoch = open.context().epoch();
  return local_.head.epoch == epoch && local_.gaps.that_skips(epoch) != nullptr;
}

// Any peer can show an old state, so only one that its committee has just decided proves where the network is.
void CatchUp::refuse_retired(const State& found) {
  const bool is_recent = outbox_.now.wall < found.closes_at + kEpochsAStateIsRecent * outbox_.timeouts.epoch;
  const bool is_about_to_switch = found.upgrade && found.upgrade->version == kOldestRules &&
                                  found.upgrade->starts <= found.epoch + kEpochsAStateIsRecent;
  const std::string cause = fmt::format("in epoch {} the network has version {} of the rules, and {}",
                                        found.epoch.value, found.rules.value, kHowToReachOldestRules);
  if (is_recent && !is_about_to_switch) throw Error("{}", cause);
  outbox_.warn(cause);
  sync_again_at_ = outbox_.now.steady + outbox_.timeouts.silence;
}

std::shared_ptr<const Context> CatchUp::skip_if_far_behind(OpenEpoch& open) {
  Head& head = local_.head;
  restarts_.advance(local_.caught_up_at && !open.has_waited(outbox_.timeouts.overdue) && local_.floor() <= head.epoch,
                    open.closes_by());
  if (syncs_from_ != local_.gaps.newest_start()) state_sync_.reset();
  if (std::shared_ptr<const Context> restarted = is_leaving(open) ? restarts_.destination() : nullptr) {
    state_sync_.reset();
    move_head(open, *restarted);
    return restarted;
  }
  if (outbox_.now.steady >= look_ahead_at_) look_ahead(open.context());
  if (!state_sync_) return nullptr;
  state_sync_->advance();
  std::shared_ptr<const Context> destination = state_sync_->destination();
  // An epoch that has just been sealed is left first, or the skip would seem to hide what its block showed.
  if (!destination || head.epoch != open.context().epoch()) return nullptr;
  state_sync_.reset();
  if (destination->epoch() <= head.epoch) return nullptr;
  if (destination->is_retired()) {
    refuse_retired(destination->state);
    return nullptr;
  }
  if (local_.settings.archive && !open.context().is_retired()) {
    keepers_ahead_.emplace(*destination);
    return nullptr;
  }

  outbox_.notice(fmt::format("catching up: skipped from epoch {} to {}", head.epoch.value, destination->epoch().value));
  move_head(open, *destination);
  return destination;
}

// A node in a gap lacks nothing before the gap's end, unless it followed a record that passed the base over.
void CatchUp::move_head(OpenEpoch& open, const Context& destination) {
  Head& head = local_.head;
  Epoch first_lacking = head.epoch;
  if (const Gap* gap = local_.gaps.that_skips(head.epoch)) {
    const Epoch base = gap->record.base;
    const auto seal = local_.archive.load<Seal>(Table::kSeal, base);
    const bool has_base = seal && (!seal->statement.complete || head.last_complete == base);
    first_lacking = has_base ? gap->record.first_epoch() : base;
  }
  open.abandon(destination);
  backfill_.reset();
  head.epoch = destination.epoch();
  if (first_lacking < head.epoch) {
    head.skipped = {std::min(head.skipped ? head.skipped->first : first_lacking, first_lacking), head.epoch};
  }
  fall_behind();
  outbox_.store(write_of(Table::kState, head.epoch, destination.state));
  outbox_.store(write_of(Table::kHead, {}, head));
}

bool CatchUp::knows_latest() const {
  const Head& head = local_.head;
  return !head.skipped || head.last_complete >= local_.gaps.before(head.skipped->end);
}

void CatchUp::fill_in_old_epochs() {
  Head& head = local_.head;
  if (!head.skipped) return retention_.advance();
  const Epoch epoch = local_.gaps.before(head.skipped->end);
  if (!backfill_) backfill_.emplace(outbox_, peers_, local_.archive, epoch, retention_.wants(epoch));
  if (!backfill_->advance(retention_.keepers(), !knows_latest())) return;
  retention_.store(*backfill_);
  if (backfill_->is_judged() && !knows_latest()) head.last_complete = epoch;
  backfill_.reset();
  head.skipped->end = epoch;
  if (head.skipped->first >= epoch) {
    head.skipped.reset();
    outbox_.notice("catching up: fetched the last of the skipped epochs");
  }
  outbox_.store(write_of(Table::kHead, {}, head));
  outbox_.effects.wake_at = outbox_.now.steady;
}

}  // namespace driftway

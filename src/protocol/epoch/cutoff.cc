#include "protocol/epoch/cutoff.h"

namespace driftway {
namespace {

constexpr Key kTimedClose{Table::kSealedAt, {}, 1};

// The steady clock outlasts the process, but a boot starts it again. A node starts soon after that, and so does not
// meet a reading of this size by chance.
constexpr std::chrono::days kLeastTimedUptime{1};

struct TimedClose {
  Epoch epoch;
  std::uint64_t opened_at_ms = 0;  // By the steady clock.
  std::uint64_t closes_at_ms = 0;
};

std::uint64_t reading_of(SteadyTime time) { return time.time_since_epoch().count(); }

Milliseconds longest_length(const Context& context) { return 3 * Milliseconds(context.genesis().epoch_length) / 2; }

// A node that has skipped ahead lacks the last header, and takes the longest that an epoch can be.
Milliseconds planned_length(const Context& context, const LocalState& local) {
  const auto previous = local.load_last<Decision>(Table::kDecision, context.epoch());
  return previous ? previous->header.next_close - previous->header.cutoff : longest_length(context);
}

// If so, the clocks that set this close agreed with those that set the last.
bool last_epoch_was_punctual(const Context& context, const LocalState& local) {
  const auto previous = local.load_last<Decision>(Table::kDecision, context.epoch());
  return previous && previous->header.next_close - previous->header.closed_at == context.genesis().epoch_length;
}

}  // namespace

Cutoff::Cutoff(const Context& context, const Roles& roles, Outbox& outbox, const Peers& peers, const Pool& pool,
               const LocalState& local)
    : context_(context),
      roles_(roles),
      outbox_(outbox),
      peers_(peers),
      pool_(pool),
      opened_at_(outbox.now.steady),
      latest_close_(opened_at_ + planned_length(context, local)),
      follows_a_punctual_epoch_(last_epoch_was_punctual(context, local)),
      last_sealed_at_(local.load_last<WallTime>(Table::kSealedAt, context.epoch())) {
  const auto timed =
      local.archive.get(kTimedClose).transform([](const Bytes& bytes) { return decode<TimedClose>(bytes); });
  if (timed && timed->epoch == context.epoch() && timed->opened_at_ms <= reading_of(opened_at_) &&
      reading_of(opened_at_) < timed->closes_at_ms) {
    earliest_close_ = SteadyTime{Milliseconds(timed->closes_at_ms)};
  } else if (std::chrono::abs(close_by_wall_clock() - latest_close_) < outbox.timeouts.grace) {
    earliest_close_ = std::min(close_by_wall_clock(), latest_close_);
    if (opened_at_.time_since_epoch() < kLeastTimedUptime) return;
    outbox.store(
        {kTimedClose, encode(TimedClose{context.epoch(), reading_of(opened_at_), reading_of(*earliest_close_)})});
  }
}

void Cutoff::on_sleep() {
  earliest_close_ = {};
  outbox_.store({kTimedClose});
}

// The clock that timed the last seal may have been put right since, and the node may have been restarted.
bool Cutoff::opened_too_late() const {
  return context_.takes_reports() && opened_at_ >= announced_close() &&
         (!last_sealed_at_ || *last_sealed_at_ >= context_.state.closes_at);
}

// A clock that leaps far past the close may have gone wrong, or have been put right. Only time tells which, and there
// is little to spare if the epoch is really overdue.
void Cutoff::follow_wall_clock() {
  const SteadyTime now = outbox_.now.steady;
  const bool is_far_past = close_by_wall_clock() + outbox_.timeouts.grace < now;
  if (is_far_past && !doubts_until_ && believed_close_ > now) {
    doubts_until_ = std::min(now + outbox_.timeouts.clock_doubt, believed_close_);
  }
  if (doubts_until_ && is_far_past && !outbox_.due(*doubts_until_)) return;
  doubts_until_.reset();
  believed_close_ = close_by_wall_clock();
}

bool Cutoff::is_long_past() const { return outbox_.now.wall >= context_.state.closes_at + outbox_.timeouts.grace; }

void Cutoff::advance() {
  follow_wall_clock();
  was_within_reach_ |= !is_too_far();
  if (!roles_.is_member() || doubts_until_ || !is_long_past()) {
    clocks_agree_ = false;
    return overdue_since_.reset();
  }
  if (!overdue_since_) overdue_since_ = outbox_.now.steady;
  if (clocks_agree_ || !outbox_.due(*overdue_since_ + outbox_.timeouts.heartbeat)) return;
  const auto has_it_open = [epoch = context_.epoch()](const Progress& theirs) {
    return theirs.epoch == epoch && theirs.stage == Stage::kOpen;
  };
  const auto agrees = [&](const Progress& theirs) { return has_it_open(theirs) && theirs.close_is_long_past; };
  clock_is_fast_ = clock_is_fast_ || peers_.quorum_says(has_it_open, *overdue_since_);
  clocks_agree_ = clock_is_fast_ && peers_.quorum_says(agrees, *overdue_since_);
}

// The steady clock says that the close is about due, and so does the wall clock of some honest seat. Neither would if
// the close were being given up.
bool Cutoff::is_due_by_other_clocks() const {
  const Epoch epoch = context_.epoch();
  const auto reaches_it = [epoch](const Progress& theirs) {
    return theirs.epoch == epoch && !theirs.close_is_out_of_reach;
  };
  return std::chrono::abs(outbox_.now.steady - latest_close_) < outbox_.timeouts.grace &&
         peers_.seats_that_say(reaches_it, {}).count() >= context_.thresholds.one_honest();
}

WallTime Cutoff::time_to_state() const {
  const WallTime close = context_.state.closes_at;
  const WallTime now = outbox_.now.wall;
  const bool clock_is_slow = now + outbox_.timeouts.grace < close && is_due_by_other_clocks();
  return clock_is_slow || (clock_is_fast_ && !clocks_agree_ && now > close) ? close : now;
}

// A step forward may have put this one clock right, so the node gets ready for that close too, unless it is past.
SteadyTime Cutoff::expected_close() const {
  const SteadyTime close = std::min(announced_close(), latest_close_);
  return close_by_wall_clock() > outbox_.now.steady ? std::min(close, close_by_wall_clock()) : close;
}

Milliseconds Cutoff::reach() const { return longest_length(context_) + outbox_.timeouts.grace; }

// Only genesis may set a close that is far away.
bool Cutoff::is_too_far() const { return context_.epoch() != Epoch{0} && !outbox_.due(announced_close() - reach()); }

// If the clocks have stepped back and stay so, the close must still be too far when the planned length is over, or
// senders would have begun to go by it.
bool Cutoff::is_out_of_reach() const {
  const bool may_have_stepped_back = follows_a_punctual_epoch_ && was_within_reach_ &&
                                     announced_close() - 2 * reach() > latest_close_ + outbox_.timeouts.grace;
  return is_too_far() && !may_have_stepped_back;
}

// This node's clock may only be slow, so it needs a quorum's word. Where it cannot hear one, the planned length counts.
bool Cutoff::is_given_up() const {
  return is_too_far() && (quorum_would_close() || outbox_.due(latest_close_ + outbox_.timeouts.grace));
}

bool Cutoff::has_closed() const { return others_have_listed() || outbox_.due(announced_close()) || is_given_up(); }

// Usually both clocks agree, and no message is waited for. The steady one is not enough: fast clocks can have logged a
// cutoff that makes the planned length too short.
bool Cutoff::is_confirmed() const {
  return outbox_.due(std::max(announced_close(), latest_close_) - outbox_.timeouts.earliest_list) ||
         others_have_listed() || quorum_would_close() || is_given_up();
}

// One of them is honest, and so was confirmed.
bool Cutoff::others_have_listed() const {
  return pool_.held({Kind::kList}).count() >= context_.thresholds.one_honest();
}

// The caller answers for this node's own seats.
bool Cutoff::quorum_would_close() const {
  const Epoch epoch = context_.epoch();
  const auto would_close = [epoch](const Progress& theirs) {
    return theirs.has_reached(epoch, Stage::kClosed) || (theirs.epoch == epoch && theirs.close_is_out_of_reach);
  };
  return peers_.quorum_says(would_close);
}

}  // namespace driftway

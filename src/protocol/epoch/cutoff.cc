#include "protocol/epoch/cutoff.h"

namespace driftway {
namespace {

Milliseconds longest_length(const Context& context) { return 3 * Milliseconds(context.genesis().epoch_length) / 2; }

// A node that has skipped ahead lacks the last header, and takes the longest that an epoch can be.
Milliseconds planned_length(const Context& context, const Archive& archive) {
  const auto previous = archive.load<Decision>(Table::kDecision, context.epoch() - 1);
  return previous ? previous->header.next_close - previous->header.cutoff : longest_length(context);
}

}  // namespace

Cutoff::Cutoff(const Context& context, const Roles& roles, Outbox& outbox, const Peers& peers, const Pool& pool,
               const Archive& archive)
    : context_(context),
      roles_(roles),
      outbox_(outbox),
      peers_(peers),
      pool_(pool),
      opened_at_(outbox.now.steady),
      latest_close_(opened_at_ + planned_length(context, archive)) {}

SteadyTime Cutoff::expected_close() const { return std::min(announced_close(), latest_close_); }

// Only genesis may set a close that is far away.
bool Cutoff::is_out_of_reach() const {
  return context_.epoch() != Epoch{0} &&
         !outbox_.due(announced_close() - longest_length(context_) - outbox_.timeouts.grace);
}

// This node's clock may only be slow, so it needs a quorum's word. Where it cannot hear one, the planned length counts.
bool Cutoff::is_given_up() const {
  return is_out_of_reach() && (quorum_would_close() || outbox_.due(latest_close_ + outbox_.timeouts.grace));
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

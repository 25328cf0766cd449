#include "protocol/epoch/view_timer.h"

#include "protocol/epoch/topics.h"

namespace driftway {
namespace {

constexpr Topic kLists{Kind::kList};
constexpr Seconds kLongestListLag{1};

}  // namespace

// The first view begins when a leader could make a block.
bool ViewTimer::has_run_out(View view) {
  const SteadyTime now = outbox_.now.steady;
  const Bitmap& lists = pool_.held(kLists);
  if (!listed_at_ && roles_.holds_any(lists)) listed_at_ = now;
  if (!quorum_at_ && lists.count() >= context_.thresholds.quorum()) {
    quorum_at_ = now;
    outbox_.note_step("lists");
  }
  if (view == View{0} && !quorum_at_) return false;
  if (!view_began_) view_began_ = now + Timeouts::pause_before(view);
  if (!outbox_.due(*view_began_)) return false;
  const Part* proposal = pool_.find(kProposals, view.value);
  return proposal == nullptr ? outbox_.due(proposal_deadline(view))
                             : candidates_.is_invalid(body_of<Proposal>(proposal->bytes).block) ||
                                   outbox_.due(*view_began_ + outbox_.timeouts.view_timeout(view));
}

// A leader whose list is long overdue is passed over as soon as its view begins. That cannot go on for ever: a quorum
// has listed, and gossip brings each honest list to every member. All other waits grow with the view.
SteadyTime ViewTimer::proposal_deadline(View view) const {
  const Timeouts& timeouts = outbox_.timeouts;
  const Seat leader = context_.leader(view);
  const Milliseconds whole_view = timeouts.view_timeout(view);
  if (!quorum_at_) return *view_began_ + whole_view / 4;
  // Slow disks or lines held up the lists by this much, and will hold up the leader too.
  const auto lag = std::clamp<Milliseconds>(*quorum_at_ - listed_at_.value_or(*quorum_at_), {}, kLongestListLag);
  if (!pool_.held(kLists).has(leader.value) && !roles_.seats.contains(leader)) {
    return *quorum_at_ + timeouts.hedge + lag;
  }
  // One that never had a link to this node may be well, and its proposal takes longer to come by way of others.
  if (!roles_.seats.contains(leader) && peers_.has_lost(leader)) return *view_began_ + whole_view / 8;
  return *view_began_ + std::min(whole_view, whole_view / 2 + timeouts.hedge + lag);
}

}  // namespace driftway

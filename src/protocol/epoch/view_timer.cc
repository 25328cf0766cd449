#include "protocol/epoch/view_timer.h"

#include "protocol/epoch/topics.h"

namespace driftway {
namespace {

constexpr Topic kLists{Kind::kList};
constexpr Seconds kLongestListLag{1};
constexpr std::size_t kSpoiledPercent = 15;
constexpr std::uint32_t kMostLengthenedViews = 8;
// The proposal and the votes each need a sync, and either may find the disk busy with another.
constexpr int kRoundsInAView = 5;

}  // namespace

// A round that outlasts the longest view was an outage, which says nothing of the next. Nor is a round longer than
// a whole view, which no leader can make quicker than the quorum is.
void ViewTimer::restart() {
  if (const auto began = view_began()) last_round_ = std::min<Milliseconds>(last_round_, outbox_.now.steady - *began);
  view_began_.reset();
  if (!gave_up_at_) return;
  const Milliseconds round = outbox_.now.steady - *std::exchange(gave_up_at_, {});
  last_round_ = round < outbox_.timeouts.longest_slow_view ? round : Milliseconds{};
}

// Once f + 1 seats have given up, the rest are no quorum to finalize the view.
bool ViewTimer::has_run_out(View view) {
  const bool is_lost = pool_.held({Kind::kNullifyVote, view}).count() >= context_.thresholds.one_honest();
  const bool gives_up = is_overdue(view) || (is_lost && view_began());
  if (!gives_up) return false;
  if (!gave_up_at_) gave_up_at_ = outbox_.now.steady;
  return true;
}

Milliseconds ViewTimer::length_of(View view) const {
  const Timeouts& timeouts = outbox_.timeouts;
  const Milliseconds round = std::max(last_round_, archive_.commit_time());
  return std::max(timeouts.view_timeout(view), std::min(kRoundsInAView * round, timeouts.longest_slow_view));
}

// The first view begins when a leader could make a block.
bool ViewTimer::is_overdue(View view) {
  const SteadyTime now = outbox_.now.steady;
  const Bitmap& lists = pool_.held(kLists);
  for (const auto& [seat, key] : roles_.seats) {
    if (listed_at_ || !lists.has(seat.value)) continue;
    listed_at_ = now;
    pooled_when_listed_ = pool_.bytes_added();
  }
  if (!quorum_at_ && lists.count() >= context_.thresholds.quorum()) note_quorum();
  if (view == View{0} && !quorum_at_) return false;
  if (!view_began_) view_began_ = now + Timeouts::pause_before(view);
  if (!outbox_.due(*view_began_)) return false;
  const Part* proposal = pool_.find(kProposals, view.value);
  if (proposal == nullptr) return !may_yet_be_final(view) && outbox_.due(proposal_deadline(view));
  const Digest block = body_of<Proposal>(proposal->bytes).block;
  SteadyTime gained_at = candidates_.gained_at(block);
  // The first members to have all pieces must wait for the last, who may take a few times as long.
  if (gained_at > *view_began_ && candidates_.find_to_serve(block)) gained_at += 2 * (gained_at - *view_began_);
  return candidates_.is_invalid(block) || outbox_.due(block_deadline(view, gained_at));
}

// After a notarization even the best leader waits for the votes that finalize it. Passing over a bad one meanwhile
// would only hold those up with a round of votes from all to all.
bool ViewTimer::may_yet_be_final(View view) const {
  return view != View{0} && pool_.held({Kind::kNotarization}).has(view.value - 1) &&
         !outbox_.due(view_began_.value() + outbox_.timeouts.leaders_patience);
}

// Slow disks or lines held up the lists by this much, and will hold up the leader too. Wrong clocks also spread the
// lists, so no more is believed than the items that came meanwhile could explain.
void ViewTimer::note_quorum() {
  quorum_at_ = outbox_.now.steady;
  outbox_.note_step("lists");
  if (!listed_at_) return;
  list_lag_ = std::min<Milliseconds>(
      *quorum_at_ - *listed_at_, kLongestListLag + outbox_.line.earned_by(pool_.bytes_added() - pooled_when_listed_));
}

// A view goes on while its block keeps coming. So that a leader cannot trickle for ever, that lasts as long as a thin
// line takes over the dealings and the reports that colluders can have signed twice, and longer in each later view.
SteadyTime ViewTimer::block_deadline(View view, SteadyTime gained_at) const {
  const Timeouts& timeouts = outbox_.timeouts;
  const SteadyTime usual = *view_began_ + length_of(view) + list_lag_;
  const std::size_t spoiled_bytes = context_.state.roster.size() * kUsualReportBytes * kSpoiledPercent / 100;
  const std::size_t dealing_bytes = context_.sharing.threshold * context_.keys.size() * sizeof(Digest);
  return std::clamp(
      gained_at + timeouts.request + list_lag_, usual,
      usual + outbox_.line.earned_by(spoiled_bytes + dealing_bytes) * std::min(view.value + 1, kMostLengthenedViews));
}

// A leader whose list is long overdue is passed over as soon as its view begins. That cannot go on for ever: a quorum
// has listed, and gossip brings each honest list to every member. All other waits grow with the view.
SteadyTime ViewTimer::proposal_deadline(View view) const {
  const Timeouts& timeouts = outbox_.timeouts;
  const Seat leader = context_.leader(view);
  const Milliseconds whole_view = length_of(view);
  if (!quorum_at_) return *view_began_ + whole_view / 4;
  const SteadyTime usual = *view_began_ + std::min(whole_view, whole_view / 2 + timeouts.hedge) + list_lag_;
  if (roles_.seats.contains(leader)) return usual;
  const SteadyTime by_list = pool_.held(kLists).has(leader.value) ? usual : *quorum_at_ + timeouts.hedge + list_lag_;
  // One that never had a link to this node may be well, and its proposal takes longer to come by way of others.
  if (!peers_.has_lost(leader)) return by_list;
  return std::min(by_list, *view_began_ + std::min<Milliseconds>(whole_view / 8, timeouts.hedge * view.value));
}

}  // namespace driftway

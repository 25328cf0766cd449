#include "protocol/epoch/proposer.h"

#include <ranges>

#include "log/inclusion.h"
#include "log/tickets.h"
#include "protocol/common/items.h"
#include "protocol/epoch/topics.h"

namespace driftway {
namespace {

constexpr Milliseconds kLeastBetweenTries{10};
constexpr std::size_t kLeastPercentSaved = 95;  // Of the leader's reports. A few always come just at the cutoff.
constexpr std::size_t kBytesThatBloatNoList = 1200;
// By then, what a list names and nobody has delivered may have gone with its member's disk.
constexpr View kGivesUpOnMissingFrom{3};

template <typename Naming>
bool lacks_any_of(const Pool& pool, const Naming& named) {
  return !(named.reports - pool.held({Kind::kReport})).empty() || !(named.nonces - pool.held({Kind::kNonce})).empty();
}

}  // namespace

void Proposer::propose(const Consensus& consensus, SteadyTime view_began) {
  const View view = consensus.view();
  const auto leader = roles_.seats.find(context_.leader(view));
  if (leader == roles_.seats.end() || pool_.held(kProposals).has(view.value)) return;
  const std::optional<Consensus::Mandate> mandate = consensus.mandate();
  // Only the next step can see how long a try took. However slow it was, other work then gets as long.
  if (const std::optional<SteadyTime> tried_at = std::exchange(tried_at_, {})) {
    const Milliseconds taken = outbox_.now.steady - *tried_at;
    propose_at_ = outbox_.now.steady + std::clamp(taken, kLeastBetweenTries, outbox_.timeouts.hedge);
  }
  if (!mandate || !outbox_.due(propose_at_)) return;

  std::optional<Digest> block = mandate->block;
  const bool has_waited = outbox_.due(view_began + outbox_.timeouts.leaders_patience);
  if (block) {
    if (!candidates_.find(*block) || !has_waited) return;
  } else if (std::optional<Block> made = block_from_pool(view, has_waited)) {
    block = candidates_.hold(std::move(*made));
  } else {
    tried_at_ = outbox_.now.steady;
    outbox_.due(outbox_.now.steady + Milliseconds{1});
    return;
  }
  // Ahead of the proposal, so that nobody has to ask for it.
  gossip_.push_to_members(Outline::of(*candidates_.find(*block)), leader->first);
  publisher_.publish(kProposals,
                     {publisher_.sign(*leader->second, Purpose::kProposal, view.value, Proposal{view, *block})});
}

// It needs a quorum's, so that the median is no longer than some honest list.
void Proposer::weigh_new_lists() {
  const Bitmap& held = pool_.held({Kind::kList});
  if (weights_.size() == held.count()) return;
  std::vector<std::size_t> sizes;
  for (const std::uint32_t seat : held.members()) {
    if (!weights_.contains(seat)) {
      const Part& list = *pool_.find({Kind::kList}, seat);
      weights_[seat] = {body_of<List>(list.bytes).reports.count(), gossip_.list_forms().packed_size(list)};
    }
    sizes.push_back(weights_.at(seat).packed_bytes);
  }
  std::ranges::sort(sizes);
  bloated_ = {};
  for (const auto& [seat, weight] : weights_) {
    if (weight.packed_bytes > 2 * sizes[sizes.size() / 2] + kBytesThatBloatNoList) bloated_.add(seat);
  }
}

// The fullest lists refuse the fewest reports.
std::vector<Part> Proposer::fullest_quorum_of_lists(View view) const {
  std::multimap<std::tuple<bool, std::size_t, bool, std::size_t>, std::uint32_t, std::greater<>> by_worth;
  for (const auto& [seat, weight] : weights_) {
    bool is_usable = true;
    std::size_t lacking = 0;
    if (view >= kGivesUpOnMissingFrom) {
      const auto list = body_of<List>(pool_.find({Kind::kList}, seat)->bytes);
      is_usable = !lacks_any_of(pool_, list);
      lacking = change_supply_.lacking_of(list);
    }
    by_worth.emplace(std::tuple(is_usable, SIZE_MAX - lacking, !bloated_.has(seat), weight.reports), seat);
  }
  Bitmap chosen;
  for (const auto& [worth, seat] : by_worth | std::views::take(context_.thresholds.quorum())) chosen.add(seat);
  return pool_.copy({Kind::kList}, chosen);
}

Proposer::Draft::Basis Proposer::basis_in(View view) const {
  const auto held = [this](Kind kind) { return pool_.held({kind}).count(); };
  if (view < kGivesUpOnMissingFrom) return {held(Kind::kList)};
  return {held(Kind::kList), held(Kind::kReport), held(Kind::kNonce), change_supply_.lacking()};
}

// The first lists to come are the colluders', and those of members whose clocks are fast.
bool Proposer::is_thin(const Draft& draft) const {
  return 100 * draft.inclusion.reports.count() < kLeastPercentSaved * pool_.held({Kind::kReport}).count();
}

// Other lists would mostly lack the same, so a full draft is given up only once it has been waited for.
bool Proposer::needs_a_new_draft(View view, bool is_pressed) const {
  if (!draft_ || draft_->view != view) return true;
  return draft_->basis != basis_in(view) && (is_pressed || is_thin(*draft_));
}

void Proposer::make_draft(View view) {
  Draft& draft = draft_.emplace(Draft{view, basis_in(view), fullest_quorum_of_lists(view)});
  draft.inclusion = inclusion_of(context_, draft.lists);
  changes_.take_up([&](const Part& change) { return draft.inclusion.permits(context_, change); });
  change_supply_.aim_at(draft.inclusion, draft.lists);
  outbox_.count("blocks_drafted");
}

std::optional<Block> Proposer::block_from_pool(View view, bool is_pressed) {
  const std::size_t quorum = context_.thresholds.quorum();
  if (pool_.held({Kind::kList}).count() < quorum || valid_dealings_.count() < context_.sharing.threshold) {
    return std::nullopt;
  }
  weigh_new_lists();
  if (!is_pressed && weights_.size() - bloated_.count() < quorum) return std::nullopt;
  if (needs_a_new_draft(view, is_pressed)) make_draft(view);
  const Inclusion& inclusion = draft_->inclusion;
  std::optional<std::vector<Part>> changes = change_supply_.gather();
  gossip_.insist_on({Kind::kReport}, inclusion.reports);
  gossip_.insist_on({Kind::kNonce}, inclusion.nonces);
  if (!changes || lacks_any_of(pool_, inclusion)) return std::nullopt;
  if (!is_pressed && is_thin(*draft_)) return std::nullopt;
  Body body;
  body[Section::kLists] = draft_->lists;
  body[Section::kReports] = pool_.copy({Kind::kReport}, inclusion.reports);
  Bitmap tickets = reclaims_among(context_, pool_.held({Kind::kNonce}));
  tickets |= inclusion.nonces;
  body[Section::kNonces] = pool_.copy({Kind::kNonce}, tickets);
  body[Section::kDealings] = pool_.copy({Kind::kDealing}, first_dealings(context_, valid_dealings_));
  body[Section::kChanges] = std::move(*changes);
  return make_block(context_, std::move(body));
}

}  // namespace driftway

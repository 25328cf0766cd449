#include "log/consensus.h"

namespace driftway {

void Consensus::on_proposal(const Proposal& proposal) { proposed_.emplace(proposal.view, proposal.block); }

void Consensus::on_certificate(const Vote& vote) {
  if (vote.kind == VoteKind::kNullify) {
    nullified_.insert(vote.view);
  } else {
    notarized_.emplace(vote.view, vote.block);
  }
  view_ = std::max(view_, vote.view + 1);
}

void Consensus::on_block_held(const Digest& block) { held_.insert(block); }

void Consensus::remember(const Vote& own_vote) {
  cast_.emplace(own_vote.kind, own_vote.view);
  if (own_vote.kind == VoteKind::kNotarize) voted_for_.emplace(own_vote.view, own_vote.block);
}

bool Consensus::is_notarized(const Digest& block) const {
  return std::ranges::any_of(notarized_, [&](const auto& in_view) { return in_view.second == block; });
}

std::vector<Vote> Consensus::cast_votes() {
  std::vector<Vote> votes = permitted_block_votes();
  std::erase_if(votes, [this](const Vote& vote) { return !held_.contains(vote.block); });
  if (timed_out_ == view_ && !has_cast(VoteKind::kNullify, view_) && !has_cast(VoteKind::kFinalize, view_)) {
    votes.push_back({VoteKind::kNullify, view_, {}});
  }
  for (const Vote& vote : votes) remember(vote);
  return votes;
}

std::vector<Digest> Consensus::wanted_blocks() const {
  std::vector<Digest> wanted;
  for (const Vote& vote : permitted_block_votes()) wanted.push_back(vote.block);
  if (const std::optional<Mandate> next = mandate(); next && next->block) wanted.push_back(*next->block);
  std::erase_if(wanted, [this](const Digest& block) { return held_.contains(block); });
  return wanted;
}

bool Consensus::is_given_up(View view) const { return view + kViewsABlockIsKept < view_ && nullified_.contains(view); }

std::set<Digest> Consensus::blocks_to_keep() const {
  std::set<Digest> blocks;
  for (const auto* by_view : {&proposed_, &notarized_, &voted_for_}) {
    for (const auto& [view, block] : *by_view) {
      if (!is_given_up(view)) blocks.insert(block);
    }
  }
  if (const std::optional<Mandate> next = mandate(); next && next->block) blocks.insert(*next->block);
  return blocks;
}

// Colluders may show a notarization only after everybody has given its block up.
std::optional<Consensus::Mandate> Consensus::mandate() const {
  for (View view = view_; view != View{0};) {
    view = view - 1;
    const auto found = notarized_.find(view);
    if (found != notarized_.end() && (held_.contains(found->second) || !is_given_up(view)))
      return Mandate{found->second};
    if (!nullified_.contains(view)) return std::nullopt;
  }
  return Mandate{};
}

bool Consensus::justified(const Digest& block) const {
  for (View view = view_; view != View{0};) {
    view = view - 1;
    if (const auto found = notarized_.find(view); found != notarized_.end() && found->second == block) return true;
    if (!nullified_.contains(view)) return false;
  }
  return true;
}

std::vector<Vote> Consensus::permitted_block_votes() const {
  std::vector<Vote> votes;
  if (!notarized_.empty()) {
    const auto& [view, block] = *notarized_.rbegin();
    if (!has_cast(VoteKind::kFinalize, view) && !has_cast(VoteKind::kNullify, view)) {
      votes.push_back({VoteKind::kFinalize, view, block});
    }
  }
  const auto proposal = proposed_.find(view_);
  if (proposal != proposed_.end() && !has_cast(VoteKind::kNotarize, view_) && justified(proposal->second)) {
    votes.push_back({VoteKind::kNotarize, view_, proposal->second});
  }
  return votes;
}

}  // namespace driftway

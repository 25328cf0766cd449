#include "protocol/epoch/voter.h"

#include "protocol/common/items.h"

namespace driftway {

void Voter::on_item(Topic topic, const Part& item) {
  if (topic.kind == Kind::kProposal) {
    outbox_.note_step("proposal");
    consensus_.on_proposal(body_of<Proposal>(item.bytes));
  } else if (topic.holds_votes()) {
    on_vote({item.slot}, decode<Signed<Vote>>(item.bytes));
  } else if (topic.kind == Kind::kNotarization || topic.kind == Kind::kNullification) {
    // Later votes rest on it, and after a power cut everywhere nobody else may have it.
    journal_.keep(topic, {item});
    const auto certified = decode<CertifiedVote>(item.bytes);
    guard_.check_certificate(certified, consensus_);
    outbox_.note_step(topic.kind == Kind::kNotarization ? "notarized" : "nullified");
    consensus_.on_certificate(certified.vote);
    const Topic votes = Topic::of(certified.vote);
    gossip_.want_no_more(votes);
    // In the step of this node's next vote, the certificate would wait for that to reach the disk.
    if (gossip_.pass_on(votes, Items{context_.epoch(), topic, {item}}))
      votes_at_ = outbox_.now.steady + Milliseconds{1};
  }
}

void Voter::on_vote(Seat seat, const Signed<Vote>& signed_vote) {
  const Vote& vote = signed_vote.body;
  if (guard_.free_seats().has(seat.value)) consensus_.remember(vote);
  Collector<Vote>& collector = collectors_[vote.view];
  collector.add(seat, signed_vote);
  std::optional<Certificate> certificate = collector.certificate(vote, context_.thresholds);
  if (!certificate) return;
  CertifiedVote certified{vote, std::move(*certificate)};
  if (vote.kind == VoteKind::kFinalize) {
    finalization_ = std::move(certified);
  } else {
    pool_.add({vote.kind == VoteKind::kNotarize ? Kind::kNotarization : Kind::kNullification},
              {vote.view.value, encode(certified)});
  }
}

void Voter::advance() {
  if (timed_view_ != view()) {
    timed_view_ = view();
    timer_.restart();
    pool_.drop_votes_before(oldest_view_kept(view()));
    collectors_.erase(collectors_.begin(), collectors_.lower_bound(oldest_view_kept(view())));
    drop_old_blocks();
  }
  if (!guard_.votes() || !outbox_.due(votes_at_)) return;
  if (timer_.has_run_out(view())) consensus_.on_timeout();
  if (timer_.view_began() && guard_.acting_seats().has(context_.leader(view()).value))
    proposer_.propose(consensus_, *timer_.view_began());
  for (const Digest& block : candidates_.held()) {
    if (!objects_to(block)) consensus_.on_block_held(block);
  }
  for (const Vote& vote : consensus_.cast_votes()) {
    if (vote.kind == VoteKind::kNullify) outbox_.count("views_timed_out");
    if (vote.kind == VoteKind::kNotarize) outbox_.note_step("voted");
    publisher_.publish_from(guard_.free_seats(), Topic::of(vote), Purpose::kVote, vote);
  }
  // For a seat that was freed after that vote. It cannot have finalized a view of which the node has no certificate.
  if (const Vote nullify{VoteKind::kNullify, view()}; consensus_.has_cast(nullify.kind, nullify.view)) {
    publisher_.publish_from(guard_.free_seats(), Topic::of(nullify), Purpose::kVote, nullify);
  }
  candidates_.pursue(consensus_.wanted_blocks(), context_.leader(view()));
}

void Voter::drop_old_blocks() {
  if (candidates_.held().size() <= Consensus::kViewsABlockIsKept) return;
  for (const Digest& block : candidates_.drop_all_but(consensus_.blocks_to_keep())) {
    consensus_.on_block_dropped(block);
    outbox_.count("blocks_dropped");
  }
}

// Members' pools can differ, so an unfair block is still valid. Holding a vote back is always safe. A notarized block
// gets it, since leaders may have to propose that one again.
bool Voter::objects_to(const Digest& hash) {
  if (consensus_.is_notarized(hash)) return false;
  const auto [found, is_new] = objected_in_.try_emplace(hash);
  if (is_new || found->second.value_or(view()) != view()) {
    const std::shared_ptr<const Block> block = candidates_.find(hash);
    const bool objects = guard_.objects_to(*block);
    found->second = objects ? std::optional(view()) : std::nullopt;
    if (is_new && objects) outbox_.count("unfair_blocks");
  }
  return found->second.has_value();
}

}  // namespace driftway

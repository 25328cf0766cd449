#include "protocol/common/items.h"

namespace driftway {
namespace {

constexpr std::uint32_t kPastViewsKept = 2;

void check_vote_shape(const Vote& vote) {
  require(vote.kind != VoteKind::kNullify || vote.block == Digest{}, "a vote to nullify names a block");
}

void check_certified_vote(const Context& context, VoteKind kind, const Part& item) {
  const auto certified = decode<CertifiedVote>(item.bytes);
  require(certified.vote.kind == kind && certified.vote.view.value == item.slot,
          "the certificate is in the wrong slot");
  check_vote_shape(certified.vote);
  certified.certificate.check(context.keys, context.scope(Purpose::kVote), encode(certified.vote));
}

}  // namespace

View oldest_view_kept(View current) { return current - std::min(current.value, kPastViewsKept); }

bool takes_topic(const Progress& progress, Topic topic) {
  if (topic.holds_votes()) {
    if (topic.view < oldest_view_kept(progress.view) || topic.view > progress.view + 1) return false;
  } else if (topic.view != View{0}) {
    return false;
  }
  if (!progress.member && !topic.is_for_everyone()) return false;
  const bool follows_decision = topic.kind == Kind::kOpening || topic.kind == Kind::kEndorsement;
  return progress.stage < (follows_decision ? Stage::kSealed : Stage::kDecided);
}

std::size_t slots_on(const Context& context, Topic topic) {
  switch (topic.kind) {
    case Kind::kReport:
      return context.state.roster.size();
    case Kind::kNonce:
      return nonce_slots(context);
    case Kind::kChange:
      return change_slots(context);
    case Kind::kPledge:
      return context.electorate.keys.size();
    case Kind::kProposal:
    case Kind::kNotarization:
    case Kind::kNullification:
      return kMostViews;
    default:
      return context.keys.size();
  }
}

Bitmap first_dealings(const Context& context, const Bitmap& dealings) {
  Bitmap first;
  for (std::size_t taken = 0; const std::uint32_t seat : context.leader_order) {
    if (dealings.has(seat) && taken++ < context.sharing.threshold) first.add(seat);
  }
  return first;
}

void check_item(const Context& context, Topic topic, const Part& item) {
  const Seat seat{item.slot};
  switch (topic.kind) {
    case Kind::kReport:
    case Kind::kDealing:
    case Kind::kList:
    case Kind::kChange:
    case Kind::kNonce:
      return check_part(context, static_cast<Section>(topic.kind), item);
    case Kind::kProposal: {
      const View view{item.slot};
      const auto proposal = checked_from_seat<Proposal>(context, Purpose::kProposal, context.leader(view), item.bytes);
      return require(proposal.view == view, "the proposal is in the wrong slot");
    }
    case Kind::kNotarizeVote:
    case Kind::kNullifyVote:
    case Kind::kFinalizeVote: {
      const auto vote = checked_from_seat<Vote>(context, Purpose::kVote, seat, item.bytes);
      check_vote_shape(vote);
      return require(Topic::of(vote) == topic, "the vote is on the wrong shelf");
    }
    case Kind::kNotarization:
      return check_certified_vote(context, VoteKind::kNotarize, item);
    case Kind::kNullification:
      return check_certified_vote(context, VoteKind::kNullify, item);
    case Kind::kOpening:
      checked_from_seat<Opening>(context, Purpose::kOpening, seat, item.bytes);
      return;
    case Kind::kEndorsement:
      checked_from_seat<Digest>(context, Purpose::kStatement, seat, item.bytes);
      return;
    case Kind::kPledge:
      return require(context.electorate.has(item.slot) &&
                         decode<Signed<BarePledge>>(item.bytes)
                             .is_by(context.electorate.keys[item.slot], context.scope(Purpose::kPledge)),
                     "the pledge is not its relay's");
  }
}

}  // namespace driftway

#include "protocol/epoch/dealer.h"

#include "protocol/epoch/topics.h"

namespace driftway {
namespace {

// Jobs wait in one queue, and after a stall every seat deals at once: seconds of work that a vote must not wait behind.
constexpr std::size_t kMostVerifiedAtOnce = 2;

}  // namespace

Dealer::Dealer(std::shared_ptr<const Context> context, const Roles& roles, const LocalState& local, Outbox& outbox,
               const Pool& pool, Publisher& publisher, const Cutoff& cutoff)
    : context_(std::move(context)), roles_(roles), local_(local), outbox_(outbox), pool_(pool), publisher_(publisher) {
  const Timeouts& timeouts = outbox_.timeouts;
  const SteadyTime close = cutoff.expected_close();
  const SteadyTime first =
      std::max(outbox_.now.steady + timeouts.before_probing, close - timeouts.probing_ends_before_close);
  const Milliseconds span = std::max(close - first, Milliseconds{});
  const std::vector<std::uint32_t>& order = context_->leader_order;
  for (std::int64_t turn = 0; turn < std::ssize(order); ++turn) {
    if (roles_.seats.contains({order[turn]}))
      turns_.emplace(first + span * turn / std::ssize(order), Seat{order[turn]});
  }
}

void Dealer::on_dealing(Seat seat) {
  const std::vector<std::uint32_t>& order = context_->leader_order;
  if (roles_.is_member() && !valid_.has(seat.value))
    unverified_.insert(std::ranges::find(order, seat.value) - order.begin());
}

void Dealer::verify(Seat seat) {
  ++verifying_;
  outbox_.run(
      lifetime_,
      [context = context_, dealing = *pool_.find(kDealings, seat.value)] {
        bool is_valid = false;
        objection_to([&] { is_valid = dealing_is_valid(*context, dealing); });
        return is_valid;
      },
      [this, seat](bool is_valid) {
        --verifying_;
        if (is_valid) return valid_.add(seat.value);
        outbox_.count("invalid_dealings");
      });
}

// A turn that was passed over stays in the queue, in case a dealing that was counted on turns out to be invalid.
void Dealer::advance(bool closed, std::size_t on_their_way) {
  // In turn, as a leader takes them. After the close any spare ones would only hold up the block's check.
  while (!unverified_.empty() && verifying_ < kMostVerifiedAtOnce &&
         (!closed || valid_.count() < context_->sharing.threshold)) {
    verify({context_->leader_order[unverified_.extract(unverified_.begin()).value()]});
  }
  while (!turns_.empty() && local_.caught_up_at && (is_short(on_their_way) || member_in_need_) &&
         (closed || outbox_.due(turns_.begin()->first))) {
    const Seat seat = turns_.extract(turns_.begin()).mapped();
    if (!pool_.held(kDealings).has(seat.value)) deal_for(seat);
  }
}

bool Dealer::is_in_need() const {
  return roles_.is_member() && is_short() && pool_.held(kDealings).count() >= context_->sharing.threshold;
}

void Dealer::deal_for(Seat seat) {
  ++dealing_;
  outbox_.run(
      lifetime_,
      [context = context_, seat, seed = outbox_.random.digest()] {
        Random secret(seed, "dealing");
        return deal(context->sharing, seat, secret);
      },
      [this, seat](const Dealing& dealing) {
        --dealing_;
        if (pool_.held(kDealings).has(seat.value)) return;
        valid_.add(seat.value);
        publisher_.publish(kDealings,
                           {publisher_.sign(*roles_.seats.at(seat), Purpose::kDealing, seat.value, dealing)});
      });
}

}  // namespace driftway

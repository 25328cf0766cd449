#include "protocol/sync/state_sync.h"

#include "log/term.h"

namespace driftway {

StateSync::StateSync(Outbox& outbox, Peers& peers, const Context& from, const std::optional<TrustedCommittee>& trusted,
                     std::map<Epoch, CommitteeKeys> ahead)
    : outbox_(outbox),
      peers_(peers),
      request_(outbox, peers),
      network_(from.network),
      trusted_(trusted),
      from_(from.epoch()),
      committees_(std::move(ahead)) {
  if (committees_.empty()) committees_.emplace(from.genesis().term_start(from_), from.keys);
}

// Each attempt starts from the handovers, since the state that one peer holds may be gone from the next.
void StateSync::advance() {
  if (opening_) return;
  const Epoch term_start = committees_.begin()->first;
  std::vector<LinkId> ahead = peers_.that_reached(std::max(term_start, from_ + 1), Stage::kSealed);
  if (request_.choose(ahead)) {
    has_target_ = false;
    request_.ask(GetHandovers{term_start});
  }
  std::erase_if(ahead, [this](LinkId link) { return !peers_.all().at(link).overlay; });
  if (has_target_) state_.ask_for_help(std::move(ahead));
}

bool StateSync::is_downloading() const {
  const Milliseconds for_a_page = outbox_.timeouts.request + Timeouts::earned_by(kPageBytes);
  return proven_at_ && !destination_ && !outbox_.due(std::max(*proven_at_, state_.gained_at()) + for_a_page);
}

void StateSync::on_message(LinkId link, const Message& message) {
  request_.on_message(link, message);
  if (opening_) return;
  const auto* reply = std::get_if<Handovers>(&message);
  if (reply != nullptr && request_.has_asked(link) && !has_target_) on_handovers(link, *reply);
  if (state_.on_message(link, message)) open_state();
}

void StateSync::store(const Handover& checked) {
  const Epoch last = checked.seal.statement.epoch;
  outbox_.store(write_of(Table::kSeal, last, checked.seal));
  outbox_.store(write_of(Table::kCommittee, last + 1, checked.successor));
}

void StateSync::on_handovers(LinkId link, const Handovers& reply) {
  const Genesis& genesis = network_->genesis;
  const Epoch before = committees_.rbegin()->first;
  Term term{network_->id, genesis.term_epochs, before, committees_.at(before)};
  for (const Handover& handover : reply.handovers) {
    const Epoch next = handover.seal.statement.epoch + 1;
    if (next < before && next != base_stored_ &&
        next == committees_.begin()->first + genesis.term_epochs) {  // A restart's base. An orphan may follow.
      handover.check(network_->id, committees_.begin()->second);
      store(handover);
      base_stored_ = next;
    }
    if (!term.ends_with(handover)) continue;
    term.hand_over(handover);
    if (trusted_ && genesis.term_start(trusted_->epoch) == term.start) trusted_->check(committee_hash(term.committee));
    if (committees_.size() > 1) committees_.erase(committees_.begin());
    committees_[term.start] = term.committee;
    store(handover);
  }
  const std::optional<Decision>& recent = reply.recent;
  if (!recent || recent->header.epoch <= from_ || !committees_.contains(genesis.term_start(recent->header.epoch))) {
    const Epoch reached = committees_.rbegin()->first;
    if (reached == before) return request_.give_up_on(link);
    outbox_.notice(fmt::format("catching up: followed the committees to epoch {}", reached.value));
    return request_.restart();
  }
  if (!request_.is_with(link)) return;
  recent->check(network_->id, committees_.at(genesis.term_start(recent->header.epoch)));
  has_target_ = true;
  if (!proven_at_) proven_at_ = outbox_.now.steady;
  state_.expect(recent->header);
  state_.ask();
}

void StateSync::open_state() {
  auto state = decode<State>(state_.bytes());
  opening_ = true;
  outbox_.run(
      lifetime_,
      [network = network_, state = std::move(state)]() mutable {
        return std::make_shared<const Context>(network, std::move(state));
      },
      [this](std::shared_ptr<const Context> context) { destination_ = std::move(context); });
}

}  // namespace driftway

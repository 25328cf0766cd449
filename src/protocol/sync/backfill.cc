#include "protocol/sync/backfill.h"

#include "log/replay.h"

namespace driftway {
namespace {

constexpr int kAttemptsBetweenSearches = 8;
constexpr int kAttemptsBeforeDoingWithout = 200;

}  // namespace

Backfill::Backfill(Outbox& outbox, Peers& peers, const Archive& archive, Epoch epoch, bool whole,
                   std::optional<LinkId> holder)
    : outbox_(outbox),
      peers_(peers),
      request_(outbox, peers),
      network_(peers.overlay().context().network->id),
      epoch_(epoch),
      committee_(archive.load<CommitteeKeys>(Table::kCommittee, peers.overlay().context().genesis().term_start(epoch))
                     .value()),
      whole_(whole),
      holder_(holder) {}

void Backfill::on_message(LinkId link, const Message& message) {
  if (fetch_ && !block_) {
    if (std::optional<Block> block = fetch_->on_message(link, message)) {
      block_ = std::make_shared<const Block>(std::move(*block));
      // They take turns with the states, since each serves old epochs only at a ration while it probes.
      const std::vector<LinkId> sources = fetch_->sources();
      holder_ = sources.empty() ? link : sources[epoch_.value % sources.size()];
    }
  }
  request_.on_message(link, message);
  if (state_.on_message(link, message)) {
    has_state_ = true;
    holder_ = link;
    request_.restart();
  }
  if (!request_.is_with(link)) return;
  if (const auto* decision = std::get_if<Decision>(&message)) {
    if (decision_ || decision->header.epoch != epoch_ || decision->header.network != network_) return;
    decision->check(network_, committee_);
    decision_ = *decision;
    if (!holder_) holder_ = link;
    state_.expect(decision->header);
    if (whole_) fetch_.emplace(outbox_, peers_, no_parts_, epoch_, committee_.size(), decision->header.hash());
    request_.restart();
  } else if (const auto* sealed = std::get_if<Sealed>(&message)) {
    const Statement& statement = sealed->seal.statement;
    const bool is_asked_for = statement.epoch == epoch_ && statement.network == network_;
    if (decision_ && !needs_state() && !checking_ && is_asked_for) on_sealed(link, *sealed);
  }
}

void Backfill::on_sealed(LinkId link, const Sealed& sealed) {
  checking_ = true;
  request_.give_up_on(link);
  outbox_.run(
      lifetime_,
      [sealed, network = network_, committee = committee_, block = block_] {
        return objection_to([&] {
          sealed.seal.check(network, committee);
          require(!block || checked_beacon(*block, sealed.openings) == sealed.seal.statement.beacon,
                  "the beacon is wrong");
        });
      },
      [this, sealed](const std::optional<std::string>& objection) {
        checking_ = false;
        if (objection) return;
        sealed_ = sealed;
        is_complete_ = sealed.seal.statement.complete;
      });
}

void Backfill::judge() {
  checking_ = true;
  outbox_.run_judging(
      lifetime_,
      [network = peers_.overlay().context().network, state = state_.bytes(),
       record = Record{*decision_, block_->body, sealed_->openings, sealed_->seal}]() mutable {
        const Context context(network, decode<State>(state));
        return context.rules == nullptr ? std::nullopt : std::optional(replay(context, std::move(record)).verdict);
      },
      [this](std::optional<Bytes> verdict) {
        lacks_rules_ = !verdict;
        verdict_ = std::move(verdict);
      });
}

bool Backfill::advance(const Keepers& keepers, bool needs_verdict) {
  const bool must_judge = needs_verdict && is_complete_ && !verdict_ && !lacks_rules_;
  if (sealed_ && must_judge && !whole_) {
    whole_ = true;
    sealed_.reset();
    fetch_.emplace(outbox_, peers_, no_parts_, epoch_, committee_.size(), decision_->header.hash());
  }
  if (sealed_ && must_judge && !checking_) judge();
  if (sealed_) return !must_judge;
  const int attempts = request_.attempts() + (fetch_ ? fetch_->attempts() : 0);
  if (whole_ && attempts >= attempts_at_search_ + kAttemptsBetweenSearches) {
    attempts_at_search_ = attempts;
    search_ = peers_.seek(keepers.some(epoch_, outbox_.random));
  }
  if (whole_ && !checking_ && !must_judge && attempts >= kAttemptsBeforeDoingWithout) {
    outbox_.warn(fmt::format("no peer supplied the block of epoch {}; going on without it", epoch_.value));
    whole_ = false;
    fetch_.reset();
    block_.reset();
  }
  if (fetch_ && !block_) {
    fetch_->advance(true, holder_);
  } else if (!checking_ && request_.choose(peers_.that_reached(epoch_, Stage::kSealed), holder_)) {
    if (!decision_) {
      request_.ask(GetDecision{epoch_});
    } else {
      needs_state() ? state_.ask() : request_.ask(GetSeal{epoch_, whole_});
    }
  }
  return false;
}

std::vector<Write> Backfill::writes() const {
  if (!decision_) return {};
  std::vector<Write> writes{write_of(Table::kDecision, epoch_, *decision_)};
  if (block_) writes.push_back(write_of(Table::kBlock, epoch_, *block_));
  if (sealed_) writes.push_back(write_of(Table::kSeal, epoch_, sealed_->seal));
  if (!sealed_ || !whole_) return writes;
  writes.push_back({{Table::kState, epoch_}, state_.bytes()});
  writes.push_back(write_of(Table::kOpenings, epoch_, sealed_->openings));
  if (verdict_) writes.push_back({{Table::kVerdict, epoch_}, verdict_});
  return writes;
}

}  // namespace driftway

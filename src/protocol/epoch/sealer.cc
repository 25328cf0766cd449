#include "protocol/epoch/sealer.h"

#include "protocol/common/open_context.h"

namespace driftway {

void Sealer::begin(std::shared_ptr<const Block> final_block, const Precomputed& precomputed, const Bitmap& unverified) {
  block_ = std::move(final_block);
  std::map<Seat, SecretKey> keys;
  for (const auto& [seat, key] : roles_.seats) keys.emplace(seat, *key);
  outbox_.run(
      lifetime_,
      [context = context_, block = block_, sum = precomputed.summed_dealings, keys, unverified] {
        // Opening decrypts whatever it is given, so a member takes not even a quorum's word for a dealing.
        for (const Part& dealing : block->body[Section::kDealings]) {
          if (!keys.empty() && unverified.has(dealing.slot) && !dealing_is_valid(*context, dealing)) {
            throw Error("epoch {}: a quorum finalized an invalid dealing, so the committee is captured",
                        context->epoch().value);
          }
        }
        Opened opened{std::make_shared<const EncryptedShares>(sum.get())};
        for (const auto& [seat, key] : keys)
          opened.own.emplace(seat, open_share(context->sharing, *opened.sum, seat, key));
        return opened;
      },
      [this](const Opened& opened) { on_opened(opened); });
  outbox_.run_judging(
      lifetime_, [ruling = precomputed.ruling] { return ruling.get(); },
      [this, judged = precomputed.judgement](Ruling ruling) {
        outbox_.note_step("judged");
        if (ruling.complete) table_ = {ruling.table, ruling.table_bytes};
        ruling_ = std::move(ruling);
        explain_again_ = judged.get().judgement.explain_again;
        if (const std::optional<std::string>& failure = judged.get().failure) {
          outbox_.count("rule_failures");
          outbox_.warn(fmt::format("epoch {} is incomplete, because the rules failed on it: {}. Please report this.",
                                   context_->epoch().value, *failure));
        }
      });
}

void Sealer::on_opened(const Opened& opened) {
  outbox_.note_step("opened");
  sum_ = opened.sum;
  std::vector<Part> parts;
  parts.reserve(opened.own.size());
  for (const auto& [seat, opening] : opened.own) {
    parts.push_back(publisher_.sign(*roles_.seats.at(seat), Purpose::kOpening, seat.value, opening));
  }
  publisher_.publish({Kind::kOpening}, std::move(parts));
}

void Sealer::on_item(Topic topic, const Part& item) {
  if (topic.kind == Kind::kOpening) unverified_.push_back({{item.slot}, body_of<Opening>(item.bytes)});
  if (topic.kind == Kind::kEndorsement) endorsements_.add({item.slot}, decode<Signed<Digest>>(item.bytes));
}

void Sealer::on_message(LinkId link, const Message& message) {
  const Context& context = *context_;
  requests_.on_message(link, message);
  const auto* sealed = std::get_if<Sealed>(&message);
  if (sealed == nullptr || sealed->seal.statement.epoch != context.epoch()) return;
  PeerRequest* request = requests_.with(link);
  if (request == nullptr) return;
  require(sealed->openings.shares.size() == context.sharing.threshold, "there are not f+1 openings");
  if (!seal_) {
    sealed->seal.check(context.network->id, context.keys);
    seal_ = sealed->seal;
  }
  unverified_.insert(unverified_.end(), sealed->openings.shares.begin(), sealed->openings.shares.end());
  request->give_up_on(link);  // Another is asked only if these openings turn out to be wrong.
}

void Sealer::advance(const Statement* served) {
  const Context& context = *context_;
  const bool has_enough = verified_.openings.size() + unverified_.size() >= context.sharing.threshold;
  if (sum_ && has_enough && !verifying_ && !verified_.beacon) verify_openings();
  if (ruling_ && verified_.beacon && !outcome_) endorse();
  if (outcome_ && !seal_) {
    if (std::optional<Certificate> quorum = endorsements_.certificate(outcome_->statement.hash(), context.thresholds)) {
      seal_ = Seal{outcome_->statement, std::move(*quorum)};
      gossip_.want_no_more({Kind::kEndorsement});
    }
  }
  for (const Statement* sealed : {served, seal_ ? &std::as_const(seal_->statement) : nullptr}) {
    if (!outcome_ || sealed == nullptr || *sealed == outcome_->statement) continue;
    throw Error(
        "epoch {}: this node computed verdict {}, but the committee sealed {}. The node's program, memory or "
        "store is at fault, and it stops rather than serve a different answer.",
        context.epoch().value, to_hex(outcome_->statement.verdict), to_hex(sealed->verdict));
  }
  if (seal_ && (verified_.beacon || verifying_ || has_enough)) return;
  const std::vector<LinkId> sealed_peers = peers_.that_reached(context.epoch(), Stage::kSealed);
  requests_.advance(sealed_peers, {}, [&](PeerRequest& request) { request.ask(GetSeal{context.epoch()}); });
}

void Sealer::verify_openings() {
  verifying_ = true;
  outbox_.run(
      lifetime_,
      [context = context_, sum = sum_, verified = verified_, batch = std::exchange(unverified_, {})]() mutable {
        const Sharing& sharing = context->sharing;
        for (const auto& [seat, opening] : batch) {
          if (verified.openings.contains(seat)) continue;
          bool is_valid = false;
          objection_to([&] { is_valid = verify_opening(sharing, *sum, seat, opening); });
          if (!is_valid) continue;
          verified.openings.emplace(seat, opening);
          if (verified.openings.size() < sharing.threshold) continue;
          verified.beacon = reveal_beacon(sharing, verified.openings);
          break;
        }
        return verified;
      },
      [this](Verified verified) {
        verifying_ = false;
        verified_ = std::move(verified);
        if (verified_.beacon) on_beacon();
      });
}

void Sealer::on_beacon() {
  constexpr Topic kOpenings{Kind::kOpening};
  outbox_.note_step("beacon");
  Bitmap seats;
  for (const auto& [seat, opening] : verified_.openings) seats.add(seat.value);
  gossip_.want_no_more(kOpenings);
  gossip_.pass_on(kOpenings, Items{context_->epoch(), kOpenings, pool_.copy(kOpenings, seats)});
}

// A seat in quarantine signs too: the statement follows from a final block, so it cannot contradict a lost one.
void Sealer::endorse() {
  outcome_ = conclude(*context_, block_->header, std::move(*ruling_), *verified_.beacon);
  Bitmap seats;
  for (const auto& [seat, key] : roles_.seats) seats.add(seat.value);
  publisher_.publish_from(seats, {Kind::kEndorsement}, Purpose::kStatement, outcome_->statement.hash());
  outbox_.commit(Urgency::kSoon);  // The block is written while the signatures travel, and not with the table.
}

void Sealer::prepare_next_epoch() {
  outbox_.run(
      lifetime_,
      [network = context_->network, next = std::move(outcome_->next)]() mutable {
        return open_context(network, std::move(next));
      },
      [this](std::shared_ptr<const Context> context) { next_context_ = std::move(context); });
}

Openings Sealer::openings() const {
  Openings kept{context_->sharing.recipients};
  for (const auto& [seat, opening] : verified_.openings) kept.shares.push_back({seat, opening});
  return kept;
}

}  // namespace driftway

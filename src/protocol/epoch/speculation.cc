#include "protocol/epoch/speculation.h"

#include "base/parallel.h"
#include "protocol/common/items.h"
#include "protocol/epoch/topics.h"

namespace driftway {
namespace {

constexpr int kMostProposalsPrepared = 2;  // Faulty leaders can propose blocks that never become final.

bool matches(Section section, const Bitmap& expected, const Block& block, const BySection<Bitmap>& pooled) {
  return !expected.empty() && pooled[section] == expected && block.body[section].size() == expected.count();
}

}  // namespace

// What a judging's thread shares with this one. One that is unwanted ends in an exception, so nothing may read its
// result.
struct Speculation::Judging {
  std::atomic<bool> is_unwanted = false;
  JudgeAgain judge_again;  // Set by the time that it is done. It is large, so the result does not keep it.

  static void stop(std::shared_ptr<Judging>& judging) {
    if (judging) std::exchange(judging, {})->is_unwanted = true;
  }
};

// One attempt comes soon after the last reports were due, at a random time so that nodes which share a machine take
// turns. Another takes in late reports, and the last only late dealings.
Speculation::Speculation(std::shared_ptr<const Context> context, const Roles& roles, const LocalState& local,
                         Outbox& outbox, const Pool& pool, Journal& journal, const Cutoff& cutoff,
                         const Bitmap& valid_dealings)
    : context_(std::move(context)),
      roles_(roles),
      local_(local),
      outbox_(outbox),
      pool_(pool),
      journal_(journal),
      cutoff_(cutoff),
      valid_dealings_(valid_dealings),
      last_report_at_(cutoff_.opened_at()) {
  const auto last = local.load_last<Decision>(Table::kDecision, context_->epoch());
  usual_reports_ = last && last->header.reports != 0 ? last->header.reports : context_->state.roster.size();
  const Milliseconds slack = outbox_.timeouts.report_slack;
  leads_ = {Milliseconds{}, slack / 5, 3 * slack / 4 + Milliseconds(outbox_.random.below(slack.count() / 6 + 1))};
}

void Speculation::advance(const Gossip& gossip) {
  const std::size_t reports = pool_.held(kReports).count();
  if (std::exchange(reports_seen_, reports) != reports) last_report_at_ = outbox_.now.steady;
  if (leads_.empty() || block_ || !local_.caught_up_at) return;
  const SteadyTime close = cutoff_.expected_close();
  if (!outbox_.due(std::max(close - leads_.back(), last_report_at_ + 2 * outbox_.timeouts.announce))) return;
  // A lull may only mean that this node or its peers are busy.
  const bool expects_more = reports < usual_reports_ || gossip.awaits_reports();
  if (expects_more && !outbox_.due(last_report_at_ + outbox_.timeouts.request)) return;
  leads_.pop_back();
  sum_the_pool();
  // One that began any later would take the core from the last reports and the lists, and seldom be right.
  if (outbox_.now.steady < close - outbox_.timeouts.report_slack / 8) judge_the_pool();
}

void Speculation::judge_the_pool() {
  if (reports_ == pool_.held(kReports)) return;
  reports_ = pool_.held(kReports);
  outbox_.count("forecasts_made");
  from_pool_.judgement =
      judge(forecast_, [body = begin_body(Section::kReports, reports_)](const Context& context) mutable {
        return measurements_of(context, std::exchange(body, {}));
      });
  start(from_pool_.judgement, [this, judging = forecast_, began = outbox_.now.steady] {
    if (judging != forecast_) return;
    forecast_took_ = outbox_.now.steady - began;
    if (!judge_again_) judge_again_ = std::move(judging->judge_again);
    forecast_.reset();
  });
}

// It takes the place of another, which it stops.
std::shared_future<Judged> Speculation::judge(std::shared_ptr<Judging>& place,
                                              std::function<Measurements(const Context&)> read) {
  Judging::stop(place);
  place = std::make_shared<Judging>();
  return when_asked([context = context_, shared = place, again = judge_again_, read = std::move(read)]() mutable {
    const std::shared_ptr<Judging> judging = std::move(shared);
    const StoppedBy stopped(judging->is_unwanted);
    const Measurements measurements = read(*context);
    Judged judged = judgement_of(*context, measurements, std::exchange(again, {}));
    judging->judge_again = std::exchange(judged.judgement.judge_again, {});
    return judged;
  });
}

// A node without a seat has not verified them. If one is malformed the sum fails, and no final block can ask for it.
void Speculation::sum_the_pool() {
  const Bitmap& dealings = roles_.is_member() ? valid_dealings_ : pool_.held(kDealings);
  const Bitmap chosen = first_dealings(*context_, dealings);
  if (chosen.count() < context_->sharing.threshold || std::exchange(dealings_, chosen) == chosen) return;
  from_pool_.summed_dealings = when_asked([body = begin_body(Section::kDealings, dealings_)]() mutable {
    return summed_dealings(std::exchange(body, {}));
  });
  start(from_pool_.summed_dealings);
}

// A member also puts these parts on its disk now, which leaves its list and its vote little to wait for.
Body Speculation::begin_body(Section section, const Bitmap& slots) {
  if (roles_.is_member()) journal_.keep_pooled(section, slots);
  Body body;
  body[section] = pool_.copy(Topic::of(section), slots);
  return body;
}

template <typename Result>
void Speculation::start(const std::shared_future<Result>& work, std::function<void()> then) {
  const auto wait = [work] {
    work.wait();
    return true;
  };
  const auto done = [then = std::move(then)](bool /*done*/) { then(); };
  if constexpr (std::is_same_v<Result, EncryptedShares>) {
    outbox_.run(lifetime_, wait, done);
  } else {
    outbox_.run_judging(lifetime_, wait, done);
  }
}

void Speculation::prepare(const std::shared_ptr<const Block>& block, const BySection<Bitmap>& pooled) {
  if (block_ && block_->header == block->header) return;
  if (matches(Section::kReports, reports_, *block, pooled)) {
    Judging::stop(of_block_);
    prepared_.judgement = from_pool_.judgement;
  } else if (!block_ || block_->header.report_root != block->header.report_root) {
    outbox_.count("blocks_judged");
    judging_ends_ = outbox_.now.steady + forecast_took_;
    if (forecast_) reports_ = {};
    Judging::stop(forecast_);
    prepared_.judgement =
        judge(of_block_, [block](const Context& context) { return measurements_of(context, block->body); });
  }
  prepared_.summed_dealings = matches(Section::kDealings, dealings_, *block, pooled)
                                  ? from_pool_.summed_dealings
                                  : when_asked([block] { return summed_dealings(block->body); });
  prepared_.ruling = when_asked([context = context_, block, judged = prepared_.judgement] {
    return rule_on(*context, *block, judged.get().judgement);
  });
  block_ = block;
}

// Summing the dealings opens nothing.
void Speculation::on_valid_proposal(const std::shared_ptr<const Block>& block) {
  if (block == block_ || proposals_prepared_ == kMostProposalsPrepared) return;
  ++proposals_prepared_;
  prepare(block, pool_.slots_shared_with(block->body));
  start(prepared_.summed_dealings);
  start(prepared_.ruling, [this] { judging_ends_ = {}; });
}

Precomputed Speculation::results_for(const std::shared_ptr<const Block>& block, const BySection<Bitmap>& pooled) {
  if (matches(Section::kReports, reports_, *block, pooled)) outbox_.count("forecasts_used");
  prepare(block, pooled);
  from_pool_ = {};
  forecast_ = of_block_ = nullptr;
  judge_again_ = {};
  return std::exchange(prepared_, {});
}

}  // namespace driftway

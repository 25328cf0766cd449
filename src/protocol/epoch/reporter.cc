#include "protocol/epoch/reporter.h"

#include "protocol/epoch/topics.h"

namespace driftway {
namespace {

ProbeTask task_of(const Context& context, RelayIndex relay, const std::vector<std::uint32_t>& strangers) {
  const Entry& own = context.state.roster[relay.value].entry;
  ProbeTask task{relay, own.key};
  for (const RelayIndex partner : context.schedule.partners_of(relay)) {
    const Entry& entry = context.state.roster[partner.value].entry;
    task.partners.push_back({partner, entry.key,
                             entry.description.probe_endpoints(own.description.addresses.families()),
                             std::ranges::count(strangers, partner.value) != 0});
  }
  return task;
}

// By the bars of a complete epoch. With higher ones, nodes that all start late could hold back enough for a verdict.
bool is_meagre(const Context& context, const ProbeResults& results) {
  std::size_t partners = 0;
  std::size_t asked = 0;
  std::size_t answered = 0;
  for (const auto& [relay, round_trips] : results.relays) {
    partners += round_trips.size();
    asked += std::ranges::count_if(round_trips, &RoundTrip::asked);
    answered += std::ranges::count_if(round_trips, &RoundTrip::answered);
  }
  const AuditParameters& bars = context.genesis().audit;
  return 100 * asked < bars.least_asked_percent * partners || 100 * answered < bars.least_answered_percent * partners;
}

}  // namespace

std::vector<ProbeTask> probe_tasks(const Context& context, const Roles& roles) {
  std::map<RelayIndex, std::vector<std::uint32_t>> strangers;
  for (const auto [one, other] : context.draw.strangers) {
    if (roles.relays.contains({one})) strangers[{one}].push_back(other);
    if (roles.relays.contains({other})) strangers[{other}].push_back(one);
  }
  std::vector<ProbeTask> tasks;
  tasks.reserve(roles.relays.size());
  for (const auto& [relay, key] : roles.relays) tasks.push_back(task_of(context, relay, strangers[relay]));
  return tasks;
}

SteadyTime Reporter::reports_due() const {
  const SteadyTime due = cutoff_.expected_close() - outbox_.timeouts.report_slack;
  return std::min(due, hurried_at_.value_or(due));
}

SteadyTime Reporter::end_of_ample_window() const {
  return outbox_.now.steady + outbox_.timeouts.before_probing + outbox_.timeouts.ample_probing;
}

// A node that starts late would rather release its reports all at once than have nothing in them.
SteadyTime Reporter::probing_ends() const {
  return std::clamp(end_of_ample_window(), reports_due() - outbox_.timeouts.report_release, reports_due());
}

// A node that did not see the epoch begin has no other way to tell.
void Reporter::hurry_if_the_clock_is_slow() {
  const SteadyTime now = outbox_.now.steady;
  if (hurried_at_ || reports_due() < now + outbox_.timeouts.probing_ends_before_close) return;
  if (now - planned_->starts > planned_->ends - now && others_are_reporting()) hurried_at_ = now;
}

// The clock may have been wrong before the step or after it. A plan that ends too soon is the safer mistake, because
// meagre results are measured again.
void Reporter::plan_again_if_the_clock_stepped() {
  if (!signed_.empty() || cutoff_.expected_close() <= outbox_.now.steady) return;
  const bool has_time = reports_due() > outbox_.now.steady + outbox_.timeouts.before_probing;
  if (planned_->ends <= planned_->starts) {
    if (has_time && !has_every_report()) plan(std::min(probing_ends(), end_of_ample_window()));
    return;
  }
  const Milliseconds slack = outbox_.timeouts.report_slack;
  if (planned_->ends <= reports_due() + slack / 2 && planned_->ends + planned_->overtime <= reports_due() + slack)
    return;
  // A new plan drops the samples so far. Seven eighths of a window hold enough of them, and half are better than no
  // report, as when a virtual machine resumes just before the close.
  const Milliseconds window = planned_->ends - planned_->starts;
  const SteadyTime enough_at = planned_->starts + (has_time ? 7 * window / 8 : window / 2);
  if (outbox_.now.steady >= planned_->starts + window / 2 && reports_due() >= enough_at) return shorten_plan();
  if (has_time) plan(probing_ends());
}

// Then the close is unknown, so the node measures at once. Most neighbours keep no epoch open through a stall.
bool Reporter::clock_is_too_fast_to_plan_by() const {
  const bool has_a_window = planned_ && planned_->starts < planned_->ends;
  if (has_a_window || !context_.takes_reports() || has_every_report()) return false;
  const auto has_it_open = [this](LinkId link) {
    const std::optional<Progress>& theirs = peers_.all().at(link).progress;
    return theirs && theirs->epoch == context_.epoch() && theirs->stage == Stage::kOpen;
  };
  return outbox_.due(cutoff_.expected_close() + outbox_.timeouts.report_slack) && peers_.most_neighbours(has_it_open);
}

// From before a restart, or from an outside prober.
bool Reporter::has_every_report() const {
  return std::ranges::all_of(roles_.relays,
                             [this](const auto& own) { return pool_.held(kReports).has(own.first.value); });
}

ProbePlan Reporter::plan_of(SteadyTime starts, SteadyTime ends) const {
  ProbePlan plan{context_.network->id, context_.epoch(), starts, ends, probe_tasks(context_, roles_)};
  plan.tells_ipv6_alone = context_.takes_ipv6_alone();
  return plan;
}

void Reporter::shorten_plan() {
  planned_->ends = std::min(planned_->ends, reports_due());
  planned_->overtime = std::min(planned_->overtime, reports_due() - planned_->ends);
  ProbePlan plan = plan_of(planned_->starts, planned_->ends);
  plan.overtime = planned_->overtime;
  plan.shortens_last = true;
  outbox_.effects.probe_plan = std::move(plan);
}

void Reporter::plan(SteadyTime ends) {
  ProbePlan plan = plan_of(outbox_.now.steady + outbox_.timeouts.before_probing, ends);
  planned_ = {plan.starts, plan.ends};
  if (!has_every_report() && plan.ends <= plan.starts) {
    outbox_.notice(fmt::format(
        "epoch {}: it closes too soon to time any partner, so this node answers its partners and signs no report",
        context_.epoch().value));
  }
  if (has_every_report() || plan.ends < plan.starts) plan.ends = plan.starts;
  plan.overtime = std::clamp(reports_due() - plan.ends, Milliseconds{}, outbox_.timeouts.report_release);
  planned_->overtime = plan.overtime;
  outbox_.effects.probe_plan = std::move(plan);
}

// A signed report cannot be taken back, and the window may have been short only because this node's clock is fast.
void Reporter::on_results(const ProbeResults& results) {
  if (results.epoch != context_.epoch()) return;
  const bool was_short = planned_ && planned_->ends - planned_->starts < outbox_.timeouts.ample_probing;
  if (!was_short || !is_meagre(context_, results) || others_are_reporting()) return sign(results);
  outbox_.count("probe_windows_repeated");
  meagre_ = results;
  plan(end_of_ample_window());
}

// Colluders alone are too few to bring this about.
bool Reporter::others_are_reporting() const { return 3 * pool_.held(kReports).count() > context_.peers.size(); }

void Reporter::sign(const ProbeResults& results) {
  std::vector<Part> reports;
  const Bitmap pledgers = promises_.pledgers();
  for (const auto& [relay, round_trips] : results.relays) {
    if (pool_.held(kReports).has(relay.value) || signed_.has(relay.value)) continue;
    const Report report{results.epoch, relay, context_.network->rules.newest(),
                        round_trips,   true,  pledgers.has(relay.value)};
    reports.push_back(publisher_.sign(*roles_.relays.at(relay), Purpose::kReport, relay.value, report));
    signed_.add(relay.value);
    const Milliseconds wait(outbox_.random.below(outbox_.timeouts.report_release.count()));
    unreleased_.emplace(outbox_.now.steady + wait, reports.back());
  }
  journal_.keep(kReports, std::move(reports));
}

void Reporter::watch(RelayIndex relay) {
  watched_.add(relay.value);
  gossip_.originate(kReports, relay.value);
}

void Reporter::advance(bool saw_the_epoch_begin) {
  if (planned_) {
    if (!saw_the_epoch_begin) hurry_if_the_clock_is_slow();
    plan_again_if_the_clock_stepped();
  } else if (context_.takes_reports() && outbox_.now.steady < cutoff_.expected_close()) {
    plan(probing_ends());
  }
  if (clock_is_too_fast_to_plan_by()) plan(end_of_ample_window());
  if (meagre_ && others_are_reporting()) sign(*std::exchange(meagre_, {}));
  while (!unreleased_.empty() && outbox_.due(std::min(unreleased_.begin()->first, reports_due()))) {
    Part report = std::move(unreleased_.extract(unreleased_.begin()).mapped());
    watch({report.slot});
    pool_.add(kReports, std::move(report));
  }
  if ((watched_.empty() && checking_.empty()) || !outbox_.due(check_at_)) return;
  if (!checking_.empty() && !gossip_.has_spread(kReports, checking_)) {
    outbox_.count("reports_sent_straight_to_members");
    peers_.link_to_members();
    watched_ |= checking_;
  } else if (!checking_.empty()) {
    peers_.leave_members();
  }
  checking_ = std::exchange(watched_, {});
  check_at_ = outbox_.now.steady + outbox_.timeouts.report_progress;
  outbox_.due(check_at_);
}

void Reporter::report_fates(const Bitmap& saved, const Bitmap& unknown) {
  Bitmap own = signed_;
  for (const auto& [relay, key] : roles_.relays) {
    if (pool_.held(kReports).has(relay.value)) own.add(relay.value);
  }
  const Bitmap refused = own - saved - unknown;
  outbox_.count("own_reports_saved", (own & saved).count());
  outbox_.count("own_reports_refused", refused.count());
  if (refused.empty()) return;
  outbox_.warn(fmt::format("epoch {}: {} of this node's reports missed the cutoff and were refused, first that of {:?}",
                           context_.epoch().value, refused.count(),
                           context_.state.roster[refused.members().front()].id()));
}

}  // namespace driftway

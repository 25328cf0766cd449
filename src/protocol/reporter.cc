#include "protocol/reporter.h"

namespace driftway {
namespace {

constexpr Shelf kReports{Kind::kReport};

ProbeTask task_of(const Context& context, RelayIndex relay) {
  const Entry& own = context.state.roster[relay.value].entry;
  ProbeTask task{relay, own.key};
  for (const RelayIndex partner : context.schedule.partners_of(relay)) {
    const Entry& entry = context.state.roster[partner.value].entry;
    task.partners.push_back(
        {partner, entry.key, entry.description.probe_endpoint(own.description.addresses.families()).value()});
  }
  return task;
}

}  // namespace

SteadyTime Reporter::probing_ends() const {
  const Pace& pace = desk_.outbox.pace;
  const SteadyTime close = desk_.outbox.steady_time_of(desk_.context.state.closes_at);
  // The epoch after a stall may be half as long. A short one then gives up its extra slack before its measurements.
  return std::max(close - pace.probing_ends_before_close,
                  std::min(desk_.opened_at + pace.epoch / 2, close - 2 * pace.report_release));
}

// The clock may have been wrong before the step or after it, so a plan is replaced only by one that serves either way:
// one that is long enough to measure in, and that ends sooner unless the first was too short.
void Reporter::plan_again_if_the_clock_stepped() {
  const Outbox& outbox = desk_.outbox;
  const Milliseconds enough = outbox.pace.epoch / 4;
  const SteadyTime soonest_end = outbox.now.steady + outbox.pace.before_probing + enough;
  const SteadyTime ends = probing_ends();
  if (!signed_.empty() || ends < soonest_end) return;
  if (planned_->ends - planned_->starts < enough) return plan(std::min(ends, soonest_end + enough));
  if (planned_->ends > ends + outbox.pace.report_slack / 2) plan(ends);
}

void Reporter::plan(SteadyTime ends) {
  Outbox& outbox = desk_.outbox;
  const Context& context = desk_.context;
  ProbePlan plan{context.network->id, context.epoch(), outbox.now.steady + outbox.pace.before_probing, ends};
  planned_ = {plan.starts, plan.ends};
  bool all_reported = true;  // Before a restart.
  for (const auto& [relay, key] : desk_.roles.relays) {
    plan.tasks.push_back(task_of(context, relay));
    all_reported &= desk_.pool.held(kReports).has(relay.value);
  }
  if (all_reported || plan.ends < plan.starts) plan.ends = plan.starts;
  outbox.effects.probe_plan = std::move(plan);
}

void Reporter::on_results(const ProbeResults& results) {
  if (results.epoch != desk_.context.epoch()) return;
  Outbox& outbox = desk_.outbox;
  std::vector<Part> reports;
  for (const auto& [relay, round_trips] : results.relays) {
    if (desk_.pool.held(kReports).has(relay.value) || signed_.has(relay.value)) continue;
    const Report report{results.epoch, relay, desk_.context.network->rules.newest(), round_trips};
    reports.push_back(desk_.sign(*desk_.roles.relays.at(relay), Purpose::kReport, relay.value, report));
    signed_.add(relay.value);
    const Milliseconds wait(outbox.random.below(outbox.pace.report_release.count()));
    unreleased_.emplace(outbox.now.steady + wait, reports.back());
  }
  desk_.journal.keep(kReports, std::move(reports));
}

void Reporter::watch(RelayIndex relay) {
  watched_.add(relay.value);
  desk_.gossip.originate(kReports, relay.value);
}

void Reporter::advance() {
  Outbox& outbox = desk_.outbox;
  if (planned_) {
    plan_again_if_the_clock_stepped();
  } else if (desk_.context.takes_reports() && outbox.now.wall < desk_.context.state.closes_at) {
    plan(probing_ends());
  }
  while (!unreleased_.empty() && outbox.due(unreleased_.begin()->first)) {
    Part report = std::move(unreleased_.extract(unreleased_.begin()).mapped());
    watch({report.slot});
    desk_.pool.add(kReports, std::move(report));
  }
  if ((watched_.empty() && checking_.empty()) || !outbox.due(check_at_)) return;
  if (!checking_.empty() && !desk_.gossip.has_spread(kReports, checking_)) {
    outbox.count("reports_sent_straight_to_members");
    desk_.peers.link_to_members();
    watched_ |= checking_;
  }
  checking_ = std::exchange(watched_, {});
  check_at_ = outbox.now.steady + outbox.pace.report_progress;
  outbox.due(check_at_);
}

void Reporter::report_fates(const Body& final_body) {
  Bitmap own = signed_;
  for (const auto& [relay, key] : desk_.roles.relays) {
    if (desk_.pool.held(kReports).has(relay.value)) own.add(relay.value);
  }
  const Bitmap refused = own - slots_of(final_body[Section::kReports]);
  desk_.outbox.count("own_reports_saved", own.count() - refused.count());
  desk_.outbox.count("own_reports_refused", refused.count());
  if (refused.empty()) return;
  desk_.outbox.warn(fmt::format(
      "epoch {}: {} of this node's reports missed the cutoff and were refused, first that of {:?}",
      desk_.context.epoch().value, refused.count(), desk_.context.state.roster[refused.members().front()].id()));
}

}  // namespace driftway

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

void Reporter::plan() {
  Outbox& outbox = desk_.outbox;
  const Context& context = desk_.context;
  ProbePlan plan{context.network->id, context.epoch(), outbox.now.steady + outbox.pace.before_probing,
                 outbox.steady_time_of(context.state.closes_at) - outbox.pace.probing_ends_before_close};
  bool all_reported = true;  // Before a restart.
  for (const auto& [relay, key] : desk_.roles.relays) {
    plan.tasks.push_back(task_of(context, relay));
    all_reported &= desk_.pool.held(kReports).has(relay.value);
  }
  if (all_reported || plan.ends < plan.starts) plan.ends = plan.starts;
  outbox.effects.probe_plan = std::move(plan);
  planned_ = true;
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
  if (!planned_ && desk_.context.takes_reports() && outbox.now.wall < desk_.context.state.closes_at) plan();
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

#include "lab/cluster/summary.h"

#include <set>

#include "lab/world/play.h"

namespace driftway::lab {
namespace {

constexpr double kMegabyte = 1e6;
constexpr double kLongestRecoverySeconds = 120;
constexpr double kMicrosecondsInMs = 1000;

bool among(const std::vector<std::uint32_t>& values, std::uint32_t value) {
  return std::ranges::count(values, value) > 0;
}

NodeSummary summarize_node(const Machine& machine, const NodeRecord& record) {
  NodeSummary node{.node = record.node,
                   .relays = machine.relays.size(),
                   .colludes = machine.colludes,
                   .line_mbit = machine.line_mbit,
                   .restarts = record.restarts,
                   .peak_memory_mb = record.peak_memory_bytes / kMegabyte};
  if (record.epochs.size() < 2) return node;
  const auto measured = std::span(record.epochs).subspan(1);
  Histogram probe_error_us;
  for (const EpochRecord& epoch : measured) {
    probe_error_us.merge(epoch.probe_error_us);
    if (epoch.had_seat) ++node.seated_epochs;
  }
  node.probe_error_ms = probe_error_us.spread(kMicrosecondsInMs);
  const Usage& before = record.epochs.front().usage_so_far;
  const Usage& after = record.epochs.back().usage_so_far;
  const auto epochs = static_cast<double>(measured.size());
  node.cpu_seconds = (after.cpu_seconds - before.cpu_seconds) / epochs;
  node.traffic_mb = (after.traffic_bytes - before.traffic_bytes) / epochs / kMegabyte;
  return node;
}

// If the lost return, the log may have paused, and the next epoch then be cut short.
void excuse_the_loss(const Layout& layout, Excuses& excuses) {
  const LossPlan& loss = layout.plan().loss;
  if (loss.back_after_seconds > 0) {
    excuses.partitioned_epochs.insert(excuses.partitioned_epochs.end(), {loss.epoch().value, loss.epoch().value + 1});
    return;
  }
  for (NodeIndex node = 0; node < layout.plan().nodes(); ++node) {
    if (layout.machine(node).is_lost) excuses.lost_nodes.push_back(node);
  }
}

// The run's rules, switch and loss, without packets. The lost answer in the epoch of the loss, and file no report.
// Colluders make their times up, and so go on reporting answers from them. A restart leaves out that epoch.
class RuleOfTheRun final : public Rule {
 public:
  explicit RuleOfTheRun(const Layout& layout)
      : layout_(layout), rule_(layout.plan().first_rules(), Epoch{layout.plan().switch_at}) {}

  Schedule schedule(const StudyRoster& roster, const Digest& beacon) override { return rule_.schedule(roster, beacon); }

  std::vector<Finding> judge(const StudyRoster& roster, const Schedule& schedule,
                             const Measurements& measurements) override {
    const Epoch epoch = rule_.state.epoch;
    const Scenario truth = layout_.truth_in(epoch);
    const LossPlan& loss = layout_.plan().loss;
    const bool lost_answer = epoch <= loss.epoch() && !loss.needs_restart_by(epoch);
    Measurements left = measurements;
    for (std::uint32_t relay = 0; relay < roster.ids.size(); ++relay) {
      for (std::uint32_t entry = schedule.first[relay]; entry < schedule.first[relay + 1]; ++entry) {
        if (truth.cast[relay].dark) {
          left[entry] = {RoundTrip::kNotAsked};
        } else if (truth.cast[schedule.partners[entry].value].dark && !lost_answer && left[entry].asked() &&
                   !truth.cast[relay].colludes) {
          left[entry] = {RoundTrip::kNoAnswer};
        }
      }
    }
    return rule_.judge(roster, schedule, left);
  }

 private:
  const Layout& layout_;
  BuiltInRule rule_;
};

void play_in_process(const Layout& layout, std::span<EpochSummary> epochs) {
  std::vector<EpochSummary*> measured;
  for (EpochSummary& epoch : epochs) {
    if (!layout.plan().is_first_of_restart({epoch.epoch})) measured.push_back(&epoch);
  }
  Plot plot(layout.plan().played());
  RuleOfTheRun rule(layout);
  play(plot, rule, Epoch{static_cast<std::uint32_t>(measured.size())}, [&](const Round& round) {
    measured[round.epoch.value - 1]->in_process =
        accuracy_of(layout.truth_in(round.epoch), round.epoch, round.findings);
  });
}

}  // namespace

std::vector<std::string> broken_in(const Plan& plan, const EpochSummary& epoch, bool partitioned) {
  std::vector<std::string> broken;
  const Proportion& verified = epoch.accuracy.honest_verified;
  const Proportion& accepted = epoch.accuracy.false_accepted;
  if (!epoch.identical) broken.emplace_back("the nodes disagree");
  if (accepted.share() > plan.most_accepted) {
    broken.push_back(fmt::format("{} of {} false claims were accepted", accepted.some, accepted.of));
  }
  if (epoch.dead_addresses > 0) {
    broken.push_back(fmt::format("{} addresses at which nothing answers were offered", epoch.dead_addresses));
  }
  if (partitioned || plan.is_first_of_restart({epoch.epoch})) return broken;
  if (epoch.longest_wait_seconds > plan.deadline_seconds) {
    broken.push_back(fmt::format("a node served it {:.1f} s after the close", epoch.longest_wait_seconds));
  }
  if (epoch.epoch == 0) return broken;
  if (!epoch.complete) {
    broken.emplace_back("it is incomplete");
  } else if (verified.share() < plan.least_verified) {
    broken.push_back(fmt::format("only {} of {} honest relays were verified", verified.some, verified.of));
  }
  return broken;
}

EpochSummary summarize_epoch(const Plan& plan, std::size_t place, std::span<const NodeRecord> records) {
  EpochSummary summary{.epoch = plan.epoch_at(place).value};
  Histogram probe_error_us;
  Histogram download_ms;
  std::vector<double> waits_seconds;
  for (const NodeRecord& record : records) {
    if (place >= record.epochs.size()) continue;
    const EpochRecord& served = record.epochs[place];
    if (summary.nodes++ == 0) {
      summary.verdict = served.verdict;
      summary.block = served.block;
      summary.complete = served.complete;
      summary.reports_saved = served.reports_saved;
      summary.view = served.view;
      summary.lost_seats = served.lost_seats;
      summary.colluding_seats = served.colluding_seats;
      summary.accuracy = served.accuracy;
      summary.dead_addresses = served.dead_addresses;
    }
    if (served.verdict != summary.verdict || served.block != summary.block) summary.identical = false;
    probe_error_us.merge(served.probe_error_us);
    download_ms.merge(served.download_ms);
    summary.failed_downloads += served.failed_downloads;
    if (!served.was_down) {
      waits_seconds.push_back(served.wait_seconds);
      (served.had_seat ? summary.seated_steps : summary.unseated_steps).push_back(served.steps_ms);
    }
    summary.since_loss_seconds = std::max(summary.since_loss_seconds, served.since_loss_seconds);
    summary.longest_wait_seconds = std::max(summary.longest_wait_seconds, served.wait_seconds);
  }
  summary.probe_error_ms = probe_error_us.spread(kMicrosecondsInMs);
  if (!probe_error_us.counts.empty()) {
    summary.least_probe_error_ms = static_cast<double>(probe_error_us.counts.begin()->first) / kMicrosecondsInMs;
  }
  summary.wait_seconds = Spread::of(std::move(waits_seconds));
  summary.downloads = download_ms.size();
  summary.download_ms = download_ms.spread(1);
  return summary;
}

Summary summarize(const Layout& layout, std::span<const NodeRecord> records, Excuses excuses) {
  excuse_the_loss(layout, excuses);
  const Plan& plan = layout.plan();
  Summary summary;
  for (std::size_t place = 0; place <= plan.epochs; ++place) {
    const Epoch epoch = plan.epoch_at(place);
    EpochSummary merged = summarize_epoch(plan, place, records);
    if (merged.nodes == 0) {
      summary.broken.push_back(fmt::format("epoch {}: no node served it", epoch.value));
      break;
    }
    for (const std::string& cause : broken_in(plan, merged, among(excuses.partitioned_epochs, epoch.value))) {
      summary.broken.push_back(fmt::format("epoch {}: {}", epoch.value, cause));
    }
    if (plan.loss.back_after_seconds > 0 && epoch == plan.loss.epoch()) {
      summary.recovery_seconds = merged.since_loss_seconds - plan.loss.back_after_seconds;
      if (std::min(summary.recovery_seconds, merged.longest_wait_seconds) > kLongestRecoverySeconds) {
        summary.broken.push_back(
            fmt::format("the log went on only {:.0f} s after the return", summary.recovery_seconds));
      }
    }
    if (place > 0 && plan.is_first_of_restart(epoch - 1)) {
      summary.restart_seconds = merged.since_loss_seconds - (plan.loss.restart_at - plan.loss.at) * plan.epoch_seconds;
      if (summary.restart_seconds > kMostEpochsToRestart * plan.epoch_seconds) {
        summary.broken.push_back(
            fmt::format("a node had a verdict only {:.0f} s after the restart's command", summary.restart_seconds));
      }
    }
    if (place > 0) summary.epochs.push_back(std::move(merged));
  }
  play_in_process(layout, summary.epochs);
  std::set<NodeIndex> accounted_for(excuses.lost_nodes.begin(), excuses.lost_nodes.end());
  for (const NodeRecord& record : records) {
    summary.nodes.push_back(summarize_node(layout.machine(record.node), record));
    summary.restarts += record.restarts;
    summary.kills += record.kills;
    summary.leader_kills += record.leader_kills;
    for (const std::string& fault : record.faults) {
      summary.broken.push_back(fmt::format("node {}: {}", record.node, fault));
    }
    if (record.finished || !record.faults.empty()) accounted_for.insert(record.node);
  }
  std::vector<NodeIndex> unfinished;
  for (NodeIndex node = 0; node < plan.nodes(); ++node) {
    if (!accounted_for.contains(node)) unfinished.push_back(node);
  }
  if (!unfinished.empty()) summary.broken.push_back(fmt::format("unfinished nodes: {}", fmt::join(unfinished, ",")));
  return summary;
}

}  // namespace driftway::lab

#include "lab/cluster/summary_output.h"

#include "lab/cluster/accuracy_json.h"
#include "lab/cluster/json_file.h"

namespace driftway::lab {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EpochSummary, epoch, nodes, identical, verdict, block, complete, reports_saved, view,
                                   lost_seats, colluding_seats, accuracy, dead_addresses, in_process, probe_error_ms,
                                   least_probe_error_ms, wait_seconds, longest_wait_seconds, downloads,
                                   failed_downloads, download_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeSummary, node, relays, colludes, line_mbit, restarts, seated_epochs, cpu_seconds,
                                   traffic_mb, peak_memory_mb, probe_error_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Summary, epochs, nodes, restarts, kills, leader_kills, recovery_seconds,
                                   restart_seconds, broken)

namespace {

constexpr std::size_t kHashDigitsShown = 16;
constexpr std::size_t kMostFailuresShown = 20;
constexpr std::size_t kFewRelays = 5;

std::string text_of(const Proportion& part) {
  return fmt::format("{:.2f}% ({} of {})", 100 * part.share(), part.some, part.of);
}

std::string text_of(const Spread& spread, int decimals, std::string_view unit) {
  return fmt::format("median {1:.{0}f} {4}, 99% {2:.{0}f}, worst {3:.{0}f}", decimals, spread.median,
                     spread.percentile_99, spread.worst, unit);
}

std::string row(std::string_view label, std::string_view figures) { return fmt::format("  {:24}{}\n", label, figures); }

std::string costs_text(std::string_view title, const std::vector<NodeSummary>& nodes) {
  if (nodes.empty()) return "";
  const auto spread = [&](double NodeSummary::* field) {
    std::vector<double> sample(nodes.size());
    std::ranges::transform(nodes, sample.begin(), field);
    return Spread::of(std::move(sample));
  };
  return fmt::format("{} ({})\n", title, nodes.size()) +
         row("CPU an epoch", text_of(spread(&NodeSummary::cpu_seconds), 1, "s")) +
         row("traffic an epoch", text_of(spread(&NodeSummary::traffic_mb), 1, "MB")) +
         row("peak memory", text_of(spread(&NodeSummary::peak_memory_mb), 0, "MB"));
}

std::string accuracy_text(const std::vector<EpochSummary>& epochs) {
  std::string text = "Verified and accepted     on the nodes      in process\n";
  for (const EpochSummary& epoch : epochs) {
    if (!epoch.complete) continue;
    text += fmt::format("  epoch {:<14}", epoch.epoch);
    for (const Accuracy* accuracy : {&epoch.accuracy, &epoch.in_process}) {
      text += fmt::format("{:8.2f}%{:6.2f}%", 100 * accuracy->honest_verified.share(),
                          100 * accuracy->false_accepted.share());
    }
    text += '\n';
  }
  return text;
}

}  // namespace

std::string epoch_text(const EpochSummary& epoch) {
  std::string text =
      fmt::format("Epoch {}: {}, verdict {} {} {} nodes\n", epoch.epoch, epoch.complete ? "complete" : "incomplete",
                  epoch.verdict.substr(0, kHashDigitsShown), epoch.identical ? "on" : "and ANOTHER among", epoch.nodes);
  text += row("reports saved", fmt::format("{}, in view {}", epoch.reports_saved, epoch.view));
  text += row("seats", fmt::format("{} colluding, {} on lost nodes", epoch.colluding_seats, epoch.lost_seats));
  if (epoch.complete) {
    text += row("honest relays verified", text_of(epoch.accuracy.honest_verified));
    text += row("false claims accepted", text_of(epoch.accuracy.false_accepted));
    text += row("position error", text_of(epoch.accuracy.position_error_km, 0, "km"));
  }
  text += row("minimum less injected",
              fmt::format("{}, least {:.2f}", text_of(epoch.probe_error_ms, 2, "ms"), epoch.least_probe_error_ms));
  std::string wait = text_of(epoch.wait_seconds, 2, "s");
  if (epoch.longest_wait_seconds > epoch.wait_seconds.worst) {
    wait += fmt::format("; {:.2f} on a node that was down", epoch.longest_wait_seconds);
  }
  return text + row("close to served", wait);
}

std::string closing_text(const Summary& summary) {
  std::string text = accuracy_text(summary.epochs);
  for (const EpochSummary& epoch : summary.epochs) {
    text += profile_text(fmt::format("Epoch {}, ms to each step: seated", epoch.epoch), epoch.seated_steps);
    text += profile_text(fmt::format("Epoch {}, ms to each step: no seat", epoch.epoch), epoch.unseated_steps);
    if (epoch.downloads + epoch.failed_downloads == 0) continue;
    text += fmt::format("Clients after epoch {}: {} served, {} not; {}\n", epoch.epoch, epoch.downloads,
                        epoch.failed_downloads, text_of(epoch.download_ms, 0, "ms"));
  }
  std::vector<NodeSummary> small_seated;
  std::vector<NodeSummary> small_unseated;
  for (const NodeSummary& node : summary.nodes) {
    if (node.relays > kFewRelays) continue;
    if (node.seated_epochs == summary.epochs.size()) small_seated.push_back(node);
    if (node.seated_epochs == 0) small_unseated.push_back(node);
  }
  text += costs_text("All nodes", summary.nodes);
  text += costs_text(fmt::format("Nodes with at most {} relays, always seated", kFewRelays), small_seated);
  text += costs_text(fmt::format("Nodes with at most {} relays, never seated", kFewRelays), small_unseated);
  if (summary.recovery_seconds > 0) {
    text +=
        fmt::format("Every node served the epoch of the loss {:.1f} s after the return\n", summary.recovery_seconds);
  }
  if (summary.restart_seconds > 0) {
    text += fmt::format("Every node served a verdict {:.1f} s after the restart's command\n", summary.restart_seconds);
  }
  return text + fmt::format("{} restarts; {} planned kills, {} of them of the leader\n", summary.restarts,
                            summary.kills, summary.leader_kills);
}

std::string attack_text(const Plan& plan) {
  return fmt::format("The attack is {:?}, by an operator with {:.0f}% of the relays: \"{}\". Seed {} draws {}.\n",
                     plan.family, 100 * plan.colluders,
                     std::ranges::find(families(), plan.family, &Family::name)->meaning, plan.seed,
                     plan.settings.empty() ? "the details" : "all but " + to_string(plan.settings));
}

std::string outcome_text(const Plan& plan, const Summary& summary) {
  std::string text;
  for (const std::string& cause :
       std::span(summary.broken).first(std::min(summary.broken.size(), kMostFailuresShown))) {
    text += fmt::format("BROKEN {}\n", cause);
  }
  if (summary.broken.empty()) {
    const bool is_lowered = plan.least_verified < kLeastHonestVerified || plan.most_accepted > kMostFalseAccepted;
    text += fmt::format("{}: one verdict an epoch, in time, with at least {:g}% verified and at most {:g}% accepted.\n",
                        is_lowered ? "Passed a LOWER BAR than the promise" : "Passed", 100 * plan.least_verified,
                        100 * plan.most_accepted);
  }
  Accuracy worst{.honest_verified = {1, 1}};
  for (const EpochSummary& epoch : summary.epochs) {
    if (!epoch.complete) continue;
    worst.honest_verified =
        std::ranges::min(epoch.accuracy.honest_verified, worst.honest_verified, {}, &Proportion::share);
    worst.false_accepted =
        std::ranges::max(epoch.accuracy.false_accepted, worst.false_accepted, {}, &Proportion::share);
  }
  if (std::ranges::any_of(summary.epochs, &EpochSummary::complete)) {
    text +=
        fmt::format("The promise of accuracy, {:g}% and {:g}%, was {}: at worst {} were verified, and {} accepted.\n",
                    100 * kLeastHonestVerified, 100 * kMostFalseAccepted, worst.holds() ? "MET" : "MISSED",
                    text_of(worst.honest_verified), text_of(worst.false_accepted));
  }
  return text;
}

void write_summary(const std::filesystem::path& file, const Summary& summary) { write_json(file, summary); }

}  // namespace driftway::lab

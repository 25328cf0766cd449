#include "api/metrics_text.h"

#include "api/counter_help.h"

namespace driftway {
namespace {

std::string family_heading(std::string_view name, std::string_view help, std::string_view type = "gauge") {
  return fmt::format("# HELP driftway_{0} {1}\n# TYPE driftway_{0} {2}\n", name, help, type);
}

}  // namespace

std::string_view program_version() { return DRIFTWAY_VERSION; }

std::string gauge_text(std::string_view name, std::string_view help, std::int64_t value) {
  return family_heading(name, help) + fmt::format("driftway_{} {}\n", name, value);
}

std::string version_metric() {
  return family_heading("build_info", "Always 1. Its label is the release of the running program.") +
         fmt::format("driftway_build_info{{version={:?}}} 1\n", program_version());
}

std::string country_metrics(const Verdict& verdict) {
  std::map<Country, std::map<Status, int>> counts;
  for (std::size_t row = 0; row < verdict.relays.size(); ++row) {
    ++counts[verdict.relays[row].claim.country][verdict.findings[row].status];
  }
  std::string text = family_heading("verdict_relays", "All relays in the last verdict, by claimed country and status.");
  for (auto& [country, by_status] : counts) {
    for (const Status status : {Status::kVerified, Status::kRejected, Status::kUnverified}) {
      text += fmt::format("driftway_verdict_relays{{country={:?},status={:?}}} {}\n", country.text(), to_string(status),
                          by_status[status]);
    }
  }
  return text;
}

std::string AlarmMetrics::text(const history::Index& history, Epoch open_epoch, SteadyTime now,
                               Seconds epoch_length) try {
  // The last sealed epoch may not be examined yet.
  std::vector<history::EpochNote> notes = history.notes({open_epoch - std::min(open_epoch.value, 2U), open_epoch + 1});
  std::vector<history::AlarmNote> shown;
  std::string text;
  for (history::EpochNote& note : notes) {
    if (!note.alarms) continue;
    shown = std::move(*note.alarms);
    text = gauge_text("alarms", "The alarms that the last examined epoch raised.", std::ssize(shown));
  }
  const std::map<Epoch, std::vector<history::AlarmNote>> raised = history.alarms_since_start();
  std::erase_if(first_shown_, [&](const auto& each) { return !raised.contains(each.first); });
  for (const auto& [epoch, alarms] : raised) {
    if (now < first_shown_.emplace(epoch, now).first->second + epoch_length) {
      shown.insert(shown.end(), alarms.begin(), alarms.end());
    }
  }
  std::map<std::string, std::uint32_t> by_labels;
  for (const auto& [country, signs, relays] : shown) {
    std::uint32_t& most = by_labels[fmt::format("country={:?},signs={:?}", country.text(), signs.text())];
    most = std::max(most, relays);
  }
  text += family_heading("alarm_relays", "The relays that each new alarm lists.");
  for (const auto& [labels, relays] : by_labels)
    text += fmt::format("driftway_alarm_relays{{{}}} {}\n", labels, relays);
  return text;
} catch (const Error&) {  // The node's log says why, and the other metrics matter more.
  return "";
}

// Prometheus would not count the step with which a series first appears, so every counter is there from the start.
std::string counter_metrics(std::map<std::string, std::uint64_t> counters) {
  for (const CounterHelp& known : kCounterHelp) counters.emplace(known.name, 0);
  std::string text;
  for (const auto& [name, value] : counters) {
    const auto* known = std::ranges::find(kCounterHelp, name, &CounterHelp::name);
    text += family_heading(name + "_total", known == kCounterHelp.end() ? name : known->help, "counter");
    text += fmt::format("driftway_{}_total {}\n", name, value);
  }
  return text;
}

// Ids and machines' names are printable ASCII, in which fmt escapes just what Prometheus does.
std::string relay_metrics(std::span<const RelayMetrics> relays) {
  std::string verified = family_heading("relay_verified", "1 if the last verdict verifies this relay.");
  std::string offered =
      family_heading("relay_offered", "1 if clients who ask for this relay's country are offered it.");
  std::string reasons = family_heading("relay_status", "Always 1. Its labels are this relay's status, and the reason.");
  for (const RelayMetrics& relay : relays) {
    std::string labels = fmt::format("relay={:?}", relay.id);
    if (!relay.machine.empty()) labels += fmt::format(",machine={:?}", relay.machine);
    verified += fmt::format("driftway_relay_verified{{{}}} {:d}\n", labels, relay.status == "verified");
    offered += fmt::format("driftway_relay_offered{{{}}} {:d}\n", labels, relay.is_offered);
    reasons +=
        fmt::format("driftway_relay_status{{{},status={:?},reason={:?}}} 1\n", labels, relay.status, relay.reason);
  }
  return verified + offered + reasons;
}

}  // namespace driftway

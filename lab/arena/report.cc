#include "lab/arena/report.h"

#include "lab/arena/tables.h"

namespace driftway::arena {
namespace {

struct Batch {
  std::string_view part;
  std::string_view name;
  std::string_view families;
  std::string_view settings;
  bool by_family = false;  // Each gets a row too.
};

constexpr std::string_view kAnchorsPart = "main";
constexpr std::string_view kUnderPressure = "spread flood thin escorted late late-movers denial";
constexpr Batch kBatches[] = {
    {"main", "usual", "usual", "", true},
    {"main", "running", "running", "", true},
    {"main", "usual, wild", "usual", "world=wild"},
    {"main", "calm for nine, wild", "calm", "world=wild after=8"},
    {"worlds", "usual, careful", "usual", "liars=careful"},
    {"worlds", "usual, varied, careful", "usual", "world=varied liars=careful"},
    {"worlds", "running, wild", "running", "world=wild"},
    {"worlds", "calm for nine", "calm", "after=8"},
    {"worlds", "calm for nine, rough", "calm", "world=rough after=8"},
    {"worlds", "calm for nine, varied", "calm", "world=varied after=8"},
    {"hard", "hard", "hard", "", true},
    {"hard", "sly", "sly", "", true},
    {"hard", "launch", "launch", ""},
    {"hard", "launch, wild", "launch", "world=wild"},
    {"long", "long", "long", "", true},
    {"beyond", "15% collude", kUnderPressure, "liars=careful"},
    {"beyond", "20% collude", kUnderPressure, "liars=careful colluding=0.2"},
    {"beyond", "25% collude", kUnderPressure, "liars=careful colluding=0.25"},
    {"beyond", "33% collude", kUnderPressure, "liars=careful colluding=0.33"},
    {"beyond", "calm, a quarter lost", "calm",
     "struck=0.25 struck-by=down struck-in=anywhere/region struck-from=3 after=8"},
};

std::vector<Case> cases_in(const Batch& batch, const ReportPlan& plan) {
  Case first = plan.first;
  first.settings.merge(parse_settings(split(batch.settings, ' ')));
  return cases_of(first, split(batch.families, ' '), plan.seeds);
}

std::string batch_text(const Batch& batch, std::span<const Score> scores, std::uint32_t seeds) {
  std::string text = row_text(batch.name, scores);
  for (; batch.by_family && !scores.empty(); scores = scores.subspan(seeds)) {
    text += row_text("  " + scores.front().played.family, scores.first(seeds));
  }
  return text;
}

}  // namespace

std::vector<std::string> report_parts() {
  std::vector<std::string> parts;
  for (const Batch& batch : kBatches) {
    if (parts.empty() || parts.back() != batch.part) parts.emplace_back(batch.part);
  }
  return parts;
}

std::vector<Score> report(const ReportPlan& plan, const RuleChoice& rule,
                          const std::function<void(std::string_view)>& print) {
  const auto is_asked_for = [&](std::string_view part) { return std::ranges::count(plan.parts, part) > 0; };
  print(heading_text(fmt::format("{} seeds from {}", plan.seeds, plan.first.seed)));
  std::vector<Score> all;
  for (const Batch& batch : kBatches) {
    if (!is_asked_for(batch.part)) continue;
    const std::vector<Score> scores = scores_of(cases_in(batch, plan), rule, plan.jobs);
    print(batch_text(batch, scores, plan.seeds));
    all.insert(all.end(), scores.begin(), scores.end());
  }
  print(row_text("all", all));
  if (plan.first.mesh && is_asked_for(kAnchorsPart)) {
    const Proportion hosts = hosts_verified(*plan.first.mesh, *rule.make());
    print(fmt::format("\nThe measured hosts as founders: {} of {} verified\n", hosts.some, hosts.of));
  }
  return all;
}

Proportion hosts_verified(const Routes& mesh, Rule& rule) {
  StudyRoster roster;
  for (const Site& site : mesh.sites) {
    roster.ids.push_back(fmt::format("h{:06}", roster.ids.size()));
    roster.claims.push_back(site.place);
  }
  const Schedule schedule = rule.schedule(roster, hash_of("lab beacon", Epoch{1}));
  Measurements measurements;
  for (std::uint32_t host = 0; host < mesh.sites.size(); ++host) {
    for (const RelayIndex partner : schedule.partners_of({host})) {
      measurements.push_back(round_trip_of(mesh.between(host, partner.value)));
    }
  }
  const std::vector<Finding> findings = rule.judge(roster, schedule, measurements);
  return {static_cast<std::size_t>(std::ranges::count(findings, Status::kVerified, &Finding::status)),
          mesh.sites.size()};
}

}  // namespace driftway::arena

#include "lab/wide/play.h"

#include "log/report.h"

namespace driftway::wide {

void play(Game& game, Rule& rule, const Watcher& watch) {
  std::vector<bool> verified;
  for (std::uint32_t epoch = 0; epoch < game.epochs(); ++epoch) {
    const std::span<const Truth> cast = game.advance(verified);
    StudyRoster roster;
    std::vector<std::uint32_t> listed;
    std::vector<bool> founders;
    for (std::uint32_t relay = 0; relay < cast.size(); ++relay) {
      if (!cast[relay].listed) continue;
      roster.ids.push_back(fmt::format("r{:06}-{}", relay, cast[relay].generation));
      roster.claims.push_back(cast[relay].claim);
      listed.push_back(relay);
      founders.push_back(cast[relay].founder);
    }
    if (epoch == 0) rule.launch(founders);
    const Schedule schedule = rule.schedule(roster, hash_of("wide beacon", Epoch{epoch}));
    Measurements measurements = game.measure(schedule);
    if (rule.has_short_reports()) std::ranges::transform(measurements, measurements.begin(), in_one_byte);
    std::vector<Finding> by_row = rule.judge(roster, schedule, measurements);

    std::vector<Finding> findings(cast.size());
    verified.assign(cast.size(), false);
    for (std::size_t row = 0; row < by_row.size(); ++row) {
      verified[listed[row]] = by_row[row].status == Status::kVerified;
      findings[listed[row]] = std::move(by_row[row]);
    }
    watch(cast, findings);
  }
}

Outcome outcome_of(Game& game, Rule& rule) {
  constexpr std::size_t kFewestFalseClaims = 200;
  Outcome worst;
  play(game, rule, [&](std::span<const Truth> cast, std::span<const Finding> findings) {
    Proportion verified;
    Proportion accepted;
    for (std::size_t relay = 0; relay < cast.size(); ++relay) {
      if (cast[relay].label == Label::kUncounted) continue;
      (cast[relay].label == Label::kHonest ? verified : accepted).count(findings[relay].status == Status::kVerified);
    }
    accepted.of = std::max(accepted.of, kFewestFalseClaims);
    worst = {std::min(worst.verified, verified.share()), std::max(worst.accepted, accepted.share())};
  });
  return worst;
}

}  // namespace driftway::wide

#include "lab/arena/score.h"

#include "base/parallel.h"
#include "client/filter.h"

namespace driftway::arena {
namespace {

constexpr std::size_t kFewestFalseClaims = 200;  // Fewer count as this many, so that one relay does not decide a case.
constexpr double kAbroadKm = 250;
constexpr std::size_t kFewestInCountry = 20;

double share_of_false(Proportion claims) {
  claims.of = std::max(claims.of, kFewestFalseClaims);
  return claims.share();
}

// By relay: whether a client that asks for the claimed country, and nothing else, gets it.
std::vector<bool> picked_by_default(const Round& round) {
  std::map<Country, Verdict> tables;
  for (const std::uint32_t relay : round.scenario.listed()) {
    const Claim& claim = round.scenario.claim(relay);
    tables[claim.country].relays.push_back({.id = std::to_string(relay), .claim = claim});
    tables[claim.country].findings.push_back(round.findings[relay]);
  }
  std::vector<bool> picked(round.findings.size());
  for (const auto& [country, table] : tables) {
    for (const Audited& relay : client::filtered(table, {.claimed = {country}}).relays) {
      picked[std::stoul(relay.id)] = true;
    }
  }
  return picked;
}

// What the verdict says for certain: its accusations and its proofs.
void add_certainties(Score& score, const Round& round) {
  Proportion rejected;
  Proportion proven;
  Proportion falsely_proven;
  for (const std::uint32_t relay : round.scenario.listed()) {
    const Finding& finding = round.findings[relay];
    if (round.scenario.claims_falsely(relay)) falsely_proven.count(round.proven(relay));
    if (!round.honest(relay)) continue;
    rejected.count(finding.status == Status::kRejected);
    proven.count(round.proven(relay));
  }
  score.rejected = std::max(score.rejected, rejected.share());
  score.proven = proven.share();
  score.falsely_proven = std::max(score.falsely_proven, share_of_false(falsely_proven));
}

std::size_t countries_lost_in(const Round& round) {
  std::map<Country, Proportion> verified;
  for (const std::uint32_t relay : round.scenario.listed()) {
    if (round.honest(relay)) verified[round.scenario.claim(relay).country].count(round.verified(relay));
  }
  return std::ranges::count_if(verified, [](const auto& country) {
    return country.second.of >= kFewestInCountry && !is_served(country.second);
  });
}

void add_round(Score& score, const Round& round) {
  const Scenario& scenario = round.scenario;
  const Accuracy accuracy = accuracy_of(scenario, round.epoch, round.findings);
  score.verified = std::min(score.verified, accuracy.honest_verified.share());
  score.accepted = std::max(score.accepted, share_of_false(accuracy.false_accepted));
  score.countries = accuracy.countries_served.share();
  score.position_error_km = accuracy.position_error_km;
  score.countries_lost = std::max(score.countries_lost, countries_lost_in(round));
  add_certainties(score, round);

  const std::vector<bool> picked = picked_by_default(round);
  Proportion abroad;
  Proportion hosted;
  std::size_t liars_accepted = 0;
  Proportion liars_score;
  for (const std::uint32_t relay : scenario.listed()) {
    const Actor& actor = scenario.cast[relay];
    if (round.honest(relay) && !actor.body.home) hosted.count(picked[relay]);
    if (!actor.colludes) continue;
    if (actor.lie_km() > kAbroadKm && scenario.world->place(actor.body.site).country != actor.claim.country) {
      abroad.count(picked[relay]);
    }
    if (!scenario.claims_falsely(relay)) continue;
    liars_score.add({round.findings[relay].score_percent, 100});
    if (!round.verified(relay)) continue;
    ++liars_accepted;
    score.liars_margin = std::max<std::size_t>(score.liars_margin, round.findings[relay].margin);
  }
  score.abroad = std::max(score.abroad, share_of_false(abroad));
  score.hosted = hosted.share();
  score.liars_score = liars_score.share();
  score.liars_accepted = std::max(score.liars_accepted, liars_accepted);

  score.partners = static_cast<double>(round.schedule.partners.size()) / static_cast<double>(round.roster.ids.size());
  for (std::uint32_t row = 0; row < round.roster.ids.size(); ++row) {
    score.most_partners = std::max(score.most_partners, round.schedule.partners_of({row}).size());
  }
}

}  // namespace

Proportion FlapCounter::count(const Round& round) {
  verified_.resize(round.findings.size());
  Proportion flaps;
  for (std::uint32_t relay = 0; relay < verified_.size(); ++relay) {
    const std::uint32_t generation = round.scenario.cast[relay].generation;
    const bool was_verified = std::exchange(verified_[relay], {}) == generation;
    if (!round.honest(relay)) continue;
    flaps.count(was_verified && !round.verified(relay));
    if (round.verified(relay)) verified_[relay] = generation;
  }
  return flaps;
}

Score score(const Case& which, const RuleChoice& rule, std::uint32_t more_epochs, const Watcher& watch) {
  Plot plot(which);
  Score score{.played = which, .plot = plot.choices(), .helpers = plot.helpers()};
  FlapCounter flaps;
  Proportion calm_flaps;
  play(plot, *rule.make(), plot.usual_last_epoch() + more_epochs, [&](const Round& round) {
    score.world = round.scenario.world->choices();
    const Proportion lost = flaps.count(round);
    if (round.epoch > plot.first_scored() && (!plot.attacks() || round.epoch < plot.begins())) calm_flaps.add(lost);
    if (round.epoch >= plot.first_scored()) add_round(score, round);
    if (watch) watch(round);
  });
  if (calm_flaps.of > 0) score.flapping = calm_flaps.share();
  return score;
}

std::vector<Score> scores_of(std::span<const Case> cases, const RuleChoice& rule, std::uint32_t jobs,
                             std::uint32_t more_epochs) {
  std::vector<Score> scores(cases.size());
  in_parallel(cases.size(), jobs,
              [&](std::size_t number) { scores[number] = score(cases[number], rule, more_epochs); });
  return scores;
}

}  // namespace driftway::arena

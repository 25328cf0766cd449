#include "lab/wide/game.h"

#include <algorithm>

#include "lab/wide/plot.h"
#include "lab/wide/timing.h"
#include "lab/wide/volunteers.h"
#include "lab/world/scenario.h"

namespace driftway::wide {
namespace {

constexpr double kHonestWithinKm = 300;
constexpr double kNeighbourKm = 100;
constexpr double kChurnUnderSlander = 0.02;  // So that there are newcomers to slander.

std::uint32_t draw_size(Draws& draws) {
  return draws.chance(0.35) ? 9000 : static_cast<std::uint32_t>(draws.log_between(draws.chance(0.2) ? 150 : 700, 9000));
}

Stage draw_stage(const Case& which, const Plan& plan, Draws& draws, Kinds& kinds) {
  const std::uint32_t relays = which.relays.value_or(draw_size(draws));
  const bool is_plain = draws.chance(plan.has_lone_towns ? 0.45 : 0.15);
  if (is_plain) kinds.emplace_back("plain");
  Stage stage{.key = draws.next(), .internet = Internet(which.mesh.get(), is_plain, draws, kinds)};
  enlist(stage, relays, static_cast<std::uint32_t>(relays * plan.colluding), plan.has_lone_towns, draws, kinds);
  return stage;
}

RoundTrip reported(double ms) { return ms == kSilence ? RoundTrip{RoundTrip::kNoAnswer} : round_trip_of(ms); }

// Calls `visit` once for each pair, with both rows and both entries.
template <typename Visit>
void for_each_pair(const Schedule& schedule, const Visit& visit) {
  std::vector<std::uint32_t> mirrors = schedule.first;  // Partners ascend, so each row's entries come up in order.
  for (std::uint32_t row = 0; row + 1 < schedule.first.size(); ++row) {
    for (std::uint32_t entry = mirrors[row]; entry < schedule.first[row + 1]; ++entry) {
      const std::uint32_t partner = schedule.partners[entry].value;
      visit(row, partner, entry, mirrors[partner]++);
    }
  }
}

}  // namespace

struct Game::State {
  explicit State(const Case& which)
      : draws{which.seed, key_of_name("wide")},
        plan(draw_plan(which.plot, draws)),
        kinds{plan.name},
        epochs(std::max(which.least_epochs, std::min(which.most_epochs, plan.begins + plan.lasts))),
        stage(draw_stage(which, plan, draws, kinds)),
        plot(plan, stage, draws) {
    for (Trouble& trouble : draw_troubles(stage.internet.terrain(), stage.honest_by_site(), epochs, draws, kinds)) {
      stage.internet.add(std::move(trouble));
    }
    for (std::uint32_t left = which.has_slow_routes ? draws.from_to(1, 3) : 0; left > 0; --left)
      stage.internet.add(draw_slow_route(stage.internet.terrain(), stage.honest_by_site(), epochs, draws));
    if (which.has_turnover) turnover = draw_turnover(draws);
  }

  void pass_the_hour(std::uint32_t relay);
  Truth truth_of(const Actor& actor) const;
  Conduct::Dodge dodge_of(const Schedule& schedule, std::uint32_t row) const;

  Draws draws;
  Plan plan;
  Kinds kinds;
  std::uint32_t epochs;
  Stage stage;
  Plot plot;
  std::optional<Turnover> turnover;
  std::vector<Truth> truths;
  std::vector<std::uint32_t> roster;
};

void Game::State::pass_the_hour(std::uint32_t relay) {
  const Internet& internet = stage.internet;
  const Habits& habits = internet.habits();
  const std::uint32_t epoch = stage.epoch;
  Actor& actor = stage.cast[relay];
  internet.set_hour(actor.body, actor.colludes ? Owner::kColluder : Owner::kHonest, epoch);
  if (actor.colludes) internet.set_hour(actor.face, actor.lies ? Owner::kNobody : Owner::kColluder, epoch);
  for (Machine& host : actor.hosts) internet.set_hour(host, Owner::kColluder, epoch);

  const Luck luck(stage.key, relay, epoch);
  if (luck.uniform(0) < habits.offline / 2)
    actor.down_until = epoch + 1 + static_cast<std::uint32_t>(3 * luck.uniform(1));
  const bool hall_is_down = Luck(~stage.key, actor.seeming().hall, epoch).uniform(0) < habits.offline / 5;
  const bool naps = actor.lies && Luck(stage.key + 3, actor.squad, epoch).uniform(0) < stage.squads[actor.squad].naps;
  actor.up = epoch >= actor.down_until && !naps && !hall_is_down &&
             !internet.suffers(actor.body, Trouble::Effect::kDown) && !plot.is_asleep(stage, relay);
  actor.reports = actor.up && luck.uniform(2) >= habits.unfiled &&
                  !internet.suffers(actor.body, Trouble::Effect::kMute) && !plot.keeps_quiet(stage, relay) &&
                  (!actor.lies || luck.uniform(3) >= stage.squads[actor.squad].mute);

  actor.skips = luck.uniform(4) < habits.hurried ? 0.45 * Luck(luck.key(), 0).uniform(0) : 0;

  if (!stage.slander || actor.colludes) return;
  const Slander& slander = *stage.slander;
  actor.is_victim =
      epoch >= slander.from && slander.region[actor.body.site] && (!slander.newcomers_only || !actor.founder) &&
      Luck(stage.key + 1, relay).uniform(0) < slander.victims && Luck(stage.key + 2, epoch).uniform(0) < slander.epochs;
}

Truth Game::State::truth_of(const Actor& actor) const {
  const auto away_km = [&](const Machine& machine) {
    return distance_m(actor.claimed, point_at(machine.place.position)) / 1000.0;
  };
  double lie_km = away_km(actor.body);
  for (const Machine& host : actor.hosts) lie_km = actor.lies ? std::min(lie_km, away_km(host)) : lie_km;
  Truth truth{.claim = actor.claim,
              .generation = actor.generation,
              .listed = stage.epoch >= actor.joins,
              .founder = actor.founder,
              .colludes = actor.colludes,
              .lie_km = static_cast<float>(lie_km),
              .line_ms = static_cast<float>(actor.body.line_ms + actor.body.tail_ms)};
  if (!truth.listed || !actor.up) return truth;
  if (lie_km > kFalseClaimKm) truth.label = Label::kFalse;
  if (!actor.colludes && lie_km < kHonestWithinKm && !stage.internet.suffers(actor.body, Trouble::Effect::kCutOff)) {
    truth.label = Label::kHonest;
  }
  return truth;
}

// The schedule is public, so a liar knows when it has drawn an honest neighbour.
Conduct::Dodge Game::State::dodge_of(const Schedule& schedule, std::uint32_t row) const {
  const Actor& actor = stage.cast[roster[row]];
  const Conduct::Dodge dodge = actor.lies ? stage.squads[actor.squad].dodge : Conduct::Dodge::kNone;
  const auto is_honest_neighbour = [&](RelayIndex partner) {
    const Actor& other = stage.cast[roster[partner.value]];
    return !other.colludes && km_between(actor, other) < kNeighbourKm;
  };
  const bool dodges =
      dodge != Conduct::Dodge::kNone && std::ranges::any_of(schedule.partners_of({row}), is_honest_neighbour);
  return dodges ? dodge : Conduct::Dodge::kNone;
}

Game::Game(const Case& which) : state_(std::make_unique<State>(which)) {}
Game::Game(Game&&) noexcept = default;
Game& Game::operator=(Game&&) noexcept = default;
Game::~Game() = default;

std::uint32_t Game::epochs() const { return state_->epochs; }
std::span<const std::string_view> Game::kinds() const { return state_->kinds; }

std::span<const Truth> Game::advance(const std::vector<bool>& verified) {
  State& state = *state_;
  Stage& stage = state.stage;
  if (!state.truths.empty()) ++stage.epoch;

  // Each has dice of its own, so that the honest do the same under every rule.
  Draws honest{stage.key, stage.epoch, 0};
  Draws colluders{stage.key, stage.epoch, 1};
  renew_the_honest(stage, state.plan.slanders_newcomers ? kChurnUnderSlander : stage.internet.habits().churn, honest);
  if (state.turnover) turn_over(stage, *state.turnover, honest);
  state.plot.direct(stage, verified, colluders);
  if (stage.slander) stage.internet.set_hour(stage.slander->decoy, Owner::kColluder, stage.epoch);

  state.truths.clear();
  state.roster.clear();
  for (std::uint32_t relay = 0; relay < stage.cast.size(); ++relay) {
    state.pass_the_hour(relay);
    state.truths.push_back(state.truth_of(stage.cast[relay]));
    if (state.truths.back().listed) state.roster.push_back(relay);
  }
  return state.truths;
}

Measurements Game::measure(const Schedule& schedule) const {
  const State& state = *state_;
  struct Presence {
    bool answers;
    bool reports;
    bool omits;
    double skips;
  };
  std::vector<Presence> rows;
  for (std::uint32_t row = 0; row < state.roster.size(); ++row) {
    const Actor& actor = state.stage.cast[state.roster[row]];
    const Conduct::Dodge dodge = state.dodge_of(schedule, row);
    rows.push_back({actor.up && dodge != Conduct::Dodge::kOffline, actor.reports && dodge == Conduct::Dodge::kNone,
                    state.stage.squads[actor.squad].omits, actor.skips});
  }
  Measurements measurements(schedule.partners.size());
  for_each_pair(schedule, [&](std::uint32_t a, std::uint32_t b, std::uint32_t there, std::uint32_t back) {
    const bool meet = rows[a].answers && rows[b].answers;
    const Timing timing = meet ? time_pair(state.stage, state.roster[a], state.roster[b]) : Timing{};
    const auto file = [&](const Presence& asker, std::uint32_t entry, double ms) {
      if (!asker.reports || (asker.omits && ms == kSilence)) return;
      if (asker.skips > 0 && Luck(state.stage.key + state.stage.epoch, entry).uniform(0) < asker.skips) return;
      measurements[entry] = reported(ms);
    };
    file(rows[a], there, timing.by_first_ms);
    file(rows[b], back, timing.by_second_ms);
  });
  return measurements;
}

Measurements Game::floors(const Schedule& schedule) const {
  const State& state = *state_;
  Measurements floors(schedule.partners.size());
  for_each_pair(schedule, [&](std::uint32_t a, std::uint32_t b, std::uint32_t there, std::uint32_t back) {
    const Actor& first = state.stage.cast[state.roster[a]];
    const Actor& second = state.stage.cast[state.roster[b]];
    if (first.colludes == second.colludes) return;
    floors[there] = floors[back] =
        reported(first.colludes ? floor_ms(state.stage, first, second) : floor_ms(state.stage, second, first));
  });
  return floors;
}

}  // namespace driftway::wide

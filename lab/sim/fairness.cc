#include "lab/sim/fairness.h"

#include "lab/sim/adversary.h"

namespace driftway::sim {
namespace {

constexpr std::uint32_t kHonestRelays = 170;
constexpr std::uint32_t kColluders = 30;
// A new key or claim costs a relay its standing and its place in the pool, so the others stay as they are.
constexpr std::uint32_t kGrinders = kColluders / 2;
constexpr std::uint32_t kFirstGrinder = kHonestRelays + kColluders - kGrinders;
constexpr int kRandomBeacons = 12;
constexpr int kCandidatesGround = 24;

// Of the partners of the relays from `first` on.
double share_of_partners(const Context& context, const std::vector<Auditee>& subjects, const Digest& beacon,
                         std::uint32_t first = kFirstGrinder) {
  const Schedule schedule = context.rules->draw_schedule(context.genesis().audit, subjects, beacon).schedule;
  const auto theirs = std::span(schedule.partners).subspan(schedule.first[first]);
  const auto colluding = std::ranges::count_if(theirs, [](RelayIndex relay) { return relay.value >= kHonestRelays; });
  return static_cast<double>(colluding) / static_cast<double>(theirs.size());
}

void add_draw(Luck& luck, const Digest& beacon, Dice& dice, const std::function<double(const Digest&)>& share_under) {
  double sum = 0;
  double squares = 0;
  for (int draw = 0; draw < kRandomBeacons; ++draw) {
    const double share = share_under(draw_digest(dice));
    sum += share;
    squares += share * share;
  }
  const double mean = sum / kRandomBeacons;
  luck.observed += share_under(beacon);
  luck.expected += mean;
  // Of the difference: the mean is itself an estimate.
  luck.variance += (squares - sum * mean) / (kRandomBeacons - 1) * (1 + 1.0 / kRandomBeacons);
  ++luck.draws;
}

// The schedule reads claims and not keys, so they try other relays' claims. Returns the roster as they would like it.
std::vector<Auditee> grind(const Context& context, Dice& dice) {
  std::vector<Auditee> candidate = context.subjects();
  std::map<double, std::vector<Auditee>> by_share;
  for (int tries = 0; tries < kCandidatesGround; ++tries) {
    for (Auditee& subject : std::span(candidate).subspan(kFirstGrinder))
      subject = {candidate[dice.below(kHonestRelays)].claim};
    by_share[share_of_partners(context, candidate, context.state.beacon)] = candidate;
  }
  return by_share.rbegin()->second;
}

void enrol_anew(Simulation& simulation, const std::vector<Auditee>& subjects) {
  const Context& context = *simulation.reference.open().context;
  Machine& colluder = simulation.machines.back();
  std::vector<HostedRelay>& hosted = colluder.installation.settings.relays;
  colluder.kill();
  std::erase_if(hosted, [&](const HostedRelay& relay) {
    return !context.relay_with(relay.key.public_key()) && std::ranges::count(context.keys, relay.key.public_key()) == 0;
  });
  for (HostedRelay& relay : hosted)
    relay.leaving = simulation.population.actor_of(relay.key.public_key()) >= kFirstGrinder;
  std::shared_ptr<const Directory> directory = colluder.installation.directory;
  for (std::uint32_t relay = 0; relay < kGrinders; ++relay) {
    Description description = context.state.roster.at(kFirstGrinder + relay).entry.description;
    description.claim = subjects[kFirstGrinder + relay].claim;
    directory =
        with_listing(*directory, hosted.emplace_back(simulation.population.new_key(description.id), description));
  }
  for (Machine& machine : simulation.machines) machine.set_directory(directory);
  colluder.start();
}

}  // namespace

Fairness measure_fairness(std::uint64_t seed, std::uint32_t epochs) {
  Simulation simulation({.honest_nodes = 2,
                         .honest_relays = kHonestRelays,
                         .colluding_nodes = 1,
                         .colluding_relays = kColluders,
                         .seats = 64,
                         .term_epochs = 2,
                         .most_changes = kColluders,
                         .real_audit = true},
                        seed);
  const Adversary adversary(simulation, {{Trick::kStall, Trick::kFalseDealings, Trick::kFalseOpenings}, 0.5});
  Dice dice{seed, 'f'};

  Fairness fairness;
  for (simulation.run_epochs(1); epochs > 0; --epochs) {
    const Context& known = *simulation.reference.open().context;
    const std::vector<Auditee> ground = grind(known, dice);
    add_draw(fairness.partners_if_predictable, known.state.beacon, dice,
             [&](const Digest& beacon) { return share_of_partners(known, ground, beacon); });
    enrol_anew(simulation, ground);
    simulation.run_epochs(1);
    // Two ids can meet in one slot. One of them then keeps its old key, and enrols an epoch later.
    const Roster& roster = simulation.reference.open().context->state.roster;
    if (!std::ranges::all_of(roster, is_listed)) simulation.run_epochs(1);

    const Context& next = *simulation.reference.open().context;
    const std::vector<Auditee> subjects = next.subjects();
    add_draw(fairness.partners, next.state.beacon, dice,
             [&](const Digest& beacon) { return share_of_partners(next, subjects, beacon, kHonestRelays); });
    add_draw(fairness.grinders_partners, next.state.beacon, dice,
             [&](const Digest& beacon) { return share_of_partners(next, subjects, beacon); });
    if (!next.genesis().ends_term(next.epoch())) continue;
    add_draw(fairness.seats, next.state.beacon, dice, [&](const Digest& beacon) {
      const Committee drawn = draw_committee(next.state.roster, next.epoch(), simulation.shape.seats, beacon);
      const auto colludes = [&](const Entry& member) { return simulation.population.colludes(member.key); };
      return static_cast<double>(std::ranges::count_if(drawn, colludes)) / static_cast<double>(drawn.size());
    });
  }
  return fairness;
}

}  // namespace driftway::sim

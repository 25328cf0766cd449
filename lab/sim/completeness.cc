#include "lab/sim/completeness.h"

#include "log/outcome.h"

namespace driftway::sim {
namespace {

// Those that the epoch's roster still has at an old address.
Bitmap moved_relays(Simulation& simulation, const Context& context) {
  Bitmap moved;
  for (const Machine* machine : simulation.honest_machines()) {
    for (const HostedRelay& relay : machine->installation.settings.relays) {
      const std::optional<RelayIndex> index = context.relay_with(relay.key.public_key());
      if (index && context.state.roster[index->value].entry.description.addresses != relay.description.addresses) {
        moved.add(index->value);
      }
    }
  }
  return moved;
}

void demand_full_report(const Population& population, const Context& context, const Bitmap& moved, RelayIndex relay,
                        std::span<const RoundTrip> report) {
  const Roster& roster = context.state.roster;
  const std::uint32_t prober = population.actor_of(roster[relay.value].entry.key);
  const std::span<const RelayIndex> partners = context.schedule.partners_of(relay);
  for (std::size_t entry = 0; entry < partners.size(); ++entry) {
    const PublicKey& partner = roster[partners[entry].value].entry.key;
    const bool answers = !population.colludes(partner) && !moved.has(partners[entry].value) &&
                         population.truth().probe_ms(prober, population.actor_of(partner), context.epoch());
    demand(answers ? report[entry].answered() : report[entry].asked(),
           "Recovery: epoch {}, the first whole one after healing, lacks honest relay {}'s measurement of relay {}",
           context.epoch().value, relay.value, partners[entry].value);
  }
}

bool colluders_are_half_the_witnesses(const Population& population, const Context& context) {
  std::size_t colluding = 0;
  std::size_t honest = 0;
  for (std::size_t relay = 0; const Auditee& subject : context.subjects()) {
    const bool colludes = population.colludes(context.state.roster[relay++].entry.key);
    if (subject.standing.witness) ++(colludes ? colluding : honest);
  }
  return colluding > 0 && colluding >= honest;
}

}  // namespace

// The answers are counted here, and not by the audit, since its count is what is being checked.
bool demand_completeness(Simulation& simulation, Epoch epoch) {
  const Population& population = simulation.population;
  const EpochRecord& record = simulation.reference[epoch];
  const Context& context = *record.context;
  const Measurements measurements = measurements_of(context, record.block->body);
  const Bitmap moved = moved_relays(simulation, context);
  double percent_over_the_bar = 0;  // Summed over the relays.
  for (RelayIndex relay; relay.value < context.state.roster.size(); ++relay.value) {
    const std::span<const RoundTrip> report = context.schedule.part_of(measurements, relay);
    if (report.empty()) continue;
    if (!population.colludes(context.state.roster[relay.value].entry.key) && !moved.has(relay.value)) {
      demand_full_report(population, context, moved, relay, report);
    }
    const auto answered = static_cast<double>(std::ranges::count_if(report, &RoundTrip::answered));
    percent_over_the_bar +=
        100 * answered / static_cast<double>(report.size()) - context.genesis().audit.least_answered_percent;
  }
  if (record.statement->complete || !moved.empty()) return moved.empty();
  demand(percent_over_the_bar < 0 && colluders_are_half_the_witnesses(population, context),
         "Recovery: epoch {}, the first whole one after healing, is incomplete", epoch.value);
  for (const Machine* machine : simulation.honest_machines()) {
    demand(machine->view().incomplete_because.contains("witnesses"),
           "Pause: node {} does not say why epoch {} is incomplete", machine->host, epoch.value);
  }
  ++simulation.timeline.counts["seen: colluding witnesses left too few answers"];
  return true;
}

}  // namespace driftway::sim

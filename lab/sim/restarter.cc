#include "lab/sim/restarter.h"

#include "log/restarting.h"

namespace driftway::sim {
namespace {

constexpr int kPollsAnEpoch = 12;

}  // namespace

std::vector<Machine*> Restarter::nodes_on(int side) const {
  std::vector<Machine*> nodes = simulation_.honest_machines();
  std::erase_if(nodes, [&](const Machine* node) {
    return !node->is_running() || simulation_.fabric.cut().side_of(node->host) != side;
  });
  return nodes;
}

std::optional<RestartRecord> Restarter::propose(int side) const {
  const Machine* furthest = nullptr;
  Epoch floor;
  for (const Machine* node : nodes_on(side)) {
    const Epoch open = node->head().epoch;
    floor = std::max(floor, node->view().restart.floor);
    if (!head_record(node->disk, Gaps::of(node->disk), open)) continue;
    if (furthest == nullptr || open > furthest->head().epoch) furthest = node;
  }
  if (furthest == nullptr) return std::nullopt;
  const Context& context = *simulation_.reference[furthest->head().epoch].context;
  if (!context.takes_attendance()) return std::nullopt;
  Bitmap alive;
  for (const Machine& node : simulation_.machines) {
    if (!node.is_running() || simulation_.fabric.cut().side_of(node.host) != side) continue;
    for (const HostedRelay& relay : node.installation.settings.relays) {
      const std::optional<RelayIndex> place = context.relay_with(relay.key.public_key());
      if (place && (!node.is_honest() || !node.holds_back(relay.key.public_key()))) alive.add(place->value);
    }
  }
  return propose_restart(furthest->disk, context.genesis(), alive, floor);
}

void Restarter::publish(const RestartRecord& record, const std::vector<Machine*>& nodes) {
  Timeline& timeline = simulation_.timeline;
  timeline.note("{} nodes are asked to endorse {}: from epoch {} to {}, attempt {}", nodes.size(),
                to_hex(record.hash()).substr(0, 6), record.base.value, record.first_epoch().value,
                record.attempts.size());
  for (Machine* node : nodes) {
    if (!published_.insert_or_assign(node->host, record).second) continue;
    timeline.after(timeline.draw({}, simulation_.shape.epoch_length / kPollsAnEpoch), [this, node] { poll(*node); });
  }
}

void Restarter::poll(Machine& machine) {
  if (const std::optional<RestartRecord>& record = published_.at(machine.host)) machine.endorse(*record);
  simulation_.timeline.after(simulation_.shape.epoch_length / kPollsAnEpoch, [this, &machine] { poll(machine); });
}

RestartRecord Restarter::restart() {
  const std::optional<RestartRecord> record = propose();
  demand(record.has_value(), "Restart: no node has an epoch that can be restarted");
  const std::vector<Machine*> nodes = nodes_on(0);
  publish(*record, nodes);
  const Time began = simulation_.timeline.now();
  const auto has_verdict = [&](const Machine* node) { return node->head().last_complete >= record->first_epoch(); };
  demand(simulation_.run_until([&] { return std::ranges::all_of(nodes, has_verdict); },
                               2 * simulation_.shape.epoch_length),
         "Restart: two epochs after the command, not every node has a complete verdict");
  const auto quarters = 1 + 4 * (simulation_.timeline.now() - began) / simulation_.shape.epoch_length;
  ++simulation_.timeline.counts[fmt::format("seen: a verdict within {} quarters of an epoch of the command", quarters)];
  return *record;
}

}  // namespace driftway::sim

#include "lab/cluster/layout.h"

#include <numeric>
#include <set>
#include <utility>

#include "base/loopback.h"
#include "base/random.h"
#include "lab/cluster/playable.h"
#include "roster/committee.h"

namespace driftway::lab {
namespace {

constexpr std::size_t kFirstProbePortOffset = 10;
constexpr std::size_t kLastPort = 65'535;

// That share of the nodes, the same for the same seed.
std::vector<NodeIndex> some_nodes(const Plan& plan, double share, const Digest& seed) {
  std::vector<NodeIndex> nodes = Random(seed, "nodes").permutation(plan.nodes());
  nodes.resize(static_cast<std::size_t>(std::lround(share * plan.nodes())));
  return nodes;
}

// Every machine gets one relay. Uneven machines share the rest by Zipf's law: of 7,650 relays on 850 machines, the
// largest hosts 565, and half of them host at most three.
void deal_out(std::span<const std::uint32_t> relays, std::span<Machine> machines, bool uneven) {
  std::vector<double> totals(machines.size());
  for (std::size_t rank = 0; rank < totals.size(); ++rank)
    totals[rank] = uneven ? 1 / (static_cast<double>(rank) + 2) : 1;
  std::partial_sum(totals.begin(), totals.end(), totals.begin());
  const auto spare = static_cast<double>(relays.size() - machines.size());
  auto next = relays.begin();
  for (std::size_t rank = 0; rank < machines.size(); ++rank) {
    const auto end = relays.begin() + static_cast<long>(rank) + 1 + std::lround(spare * totals[rank] / totals.back());
    machines[rank].relays.assign(std::exchange(next, end), end);
  }
}

std::string id_of(std::uint32_t relay) { return fmt::format("relay-{}{:05}", relay < 100'000 ? "" : "x", relay); }

// The first draw depends on places in the roster, not on keys.
std::set<std::string> first_seated(const Plan& plan) {
  Roster roster(plan.relays);
  for (std::uint32_t relay = 0; relay < plan.relays; ++relay) roster[relay].entry.description.id = id_of(relay);
  std::set<std::string> seated;
  for (const Entry& member : first_committee(roster, plan.seats, plan.committee_seed())) {
    seated.insert(member.description.id);
  }
  return seated;
}

// With `members`, the seated relays go in turn to that share of the machines.
void deal_with_seats(const Plan& plan, std::vector<std::uint32_t> relays, std::span<Machine> machines) {
  if (plan.members == 0 || machines.empty()) return deal_out(relays, machines, plan.uneven);
  const auto seated = std::ranges::stable_partition(
      relays, [ids = first_seated(plan)](std::uint32_t relay) { return !ids.contains(id_of(relay)); });
  if (relays.size() - seated.size() < machines.size()) throw Error("--members needs more relays without a seat");
  deal_out(std::span(relays.begin(), seated.begin()), machines, plan.uneven);
  const std::size_t members =
      std::min(machines.size(), (machines.size() * plan.members + plan.nodes() - 1) / plan.nodes());
  for (std::size_t turn = 0; const std::uint32_t relay : seated) machines[turn++ % members].relays.push_back(relay);
}

// Takes the relays that get a node each out of `honest`.
std::vector<std::uint32_t> take_lone_relays(const Plan& plan, std::vector<std::uint32_t>& honest) {
  const std::set<std::string> seated = first_seated(plan);
  std::uint32_t with_seat = plan.lone_seats;
  std::uint32_t without = plan.lone_relays;
  std::vector<std::uint32_t> lone;
  for (const std::uint32_t relay : std::exchange(honest, {})) {
    std::uint32_t& wanted = seated.contains(id_of(relay)) ? with_seat : without;
    (wanted > 0 ? lone : honest).push_back(relay);
    if (wanted > 0) --wanted;
  }
  if (with_seat + without > 0) throw Error("there are too few honest relays for --lone-seats and --lone-relays");
  return lone;
}

}  // namespace

Layout::Layout(Plan plan) : plan_(std::move(plan)), scenarios_(playable_scenarios(plan_)) {
  if (plan_.nodes() == 0 || plan_.nodes() > plan_.relays) {
    throw Error("{} nodes cannot share {} relays: each needs at least one", plan_.nodes(), plan_.relays);
  }
  if (plan_.switch_at != 0 &&
      (plan_.switch_at < 3 || plan_.term_epochs == 0 || plan_.switch_at % plan_.term_epochs != 0)) {
    throw Error("--switch-at must be at least 3, and a multiple of --term-epochs");
  }
  if (const LossPlan& loss = plan_.loss;
      loss.restart_at != 0 &&
      (loss.restart_at <= loss.epoch().value || plan_.epochs <= loss.epoch().value || plan_.term_epochs == 0)) {
    throw Error("--restart-at and --epochs must both be over {}, the epoch of the loss", loss.epoch().value);
  }
  for (const std::string& address : plan_.addresses) {
    by_ip_.emplace(parse_ip(address), machines_.size());
    machines_.push_back({.ip = parse_ip(address)});
  }
  for (NodeIndex node = 0; node < std::min<std::size_t>(plan_.spare_addresses.size(), plan_.nodes()); ++node) {
    by_ip_.emplace(parse_ip(plan_.spare_addresses[node]), node);
  }
  for (std::size_t dealt = 0; const std::string& address : plan_.more_addresses) {
    const NodeIndex node = dealt++ % plan_.nodes();
    by_ip_.emplace(machines_[node].more_ips.emplace_back(parse_ip(address)), node);
  }
  place_relays();
  place_joiners();
  choose_the_lost();
  fit_lines();
  for (const Machine& each : machines_) {
    if (plan_.first_port + kFirstProbePortOffset + each.relays.size() + each.joiners.size() > kLastPort) {
      throw Error("there are not enough ports after {} for a node with {} relays", plan_.first_port,
                  each.relays.size());
    }
  }
}

void Layout::place_relays() {
  std::vector<std::uint32_t> honest;
  std::vector<std::uint32_t> colluding;
  for (std::uint32_t relay = 0; relay < plan_.relays; ++relay) {
    (scenario().cast[relay].colludes && plan_.nodes() > 1 ? colluding : honest).push_back(relay);
  }
  const std::vector<std::uint32_t> lone = take_lone_relays(plan_, honest);
  if (plan_.loss.one_region && !honest.empty()) {
    const Position centre = scenario().cast[honest.front()].body.position;
    std::ranges::sort(honest, {}, [&](std::uint32_t relay) {
      return std::pair(distance(centre, scenario().cast[relay].body.position), relay);
    });
  }
  if (lone.size() + (colluding.empty() ? 1 : 2) > plan_.nodes()) {
    throw Error("{} nodes are too few for {} lone relays and the rest", plan_.nodes(), lone.size());
  }
  const std::size_t nodes = plan_.nodes() - lone.size();
  const std::size_t shared = plan_.relays - lone.size();
  const std::size_t in_proportion = (colluding.size() * nodes + shared - 1) / shared;
  const std::size_t colluding_nodes = honest.empty() ? nodes : std::min(in_proportion, nodes - 1);
  deal_with_seats(plan_, honest, std::span(machines_).first(nodes - colluding_nodes));
  deal_out(lone, std::span(machines_).subspan(nodes - colluding_nodes, lone.size()), false);
  deal_with_seats(plan_, colluding, std::span(machines_).last(colluding_nodes));
  for (Machine& each : std::span(machines_).last(colluding_nodes)) each.colludes = true;
}

void Layout::place_joiners() {
  const auto honest = static_cast<std::size_t>(std::ranges::count(machines_, false, &Machine::colludes));
  for (std::uint32_t joiner = 0; honest > 0 && joiner < plan_.arrivals.joins_by({plan_.epochs}); ++joiner) {
    machines_[joiner % honest].joiners.push_back(plan_.relays + joiner);
  }
}

void Layout::choose_the_lost() {
  std::vector<NodeIndex> order = some_nodes(plan_, 1, hash_of("lab loss", plan_.seed));
  if (plan_.loss.one_region) std::ranges::sort(order);
  double wanted = plan_.loss.share * plan_.relays;
  for (const NodeIndex node : order) {
    Machine& each = machines_[node];
    each.is_lost = wanted > 0 && !each.colludes;
    if (each.is_lost) wanted -= static_cast<double>(each.relays.size());
  }
  if (wanted > 0) throw Error("there are too few honest relays for --lose {}", plan_.loss.share);
}

void Layout::fit_lines() {
  const LinePlan& lines = plan_.lines;
  for (Machine& each : machines_) each.line_mbit = lines.mbit;
  for (const NodeIndex slow : some_nodes(plan_, lines.slow_share, hash_of("lab slow lines", plan_.seed))) {
    machines_[slow].line_mbit = lines.slow_mbit;
  }
  for (Machine& each : machines_) {
    each.line_mbit *= std::max(1.0, static_cast<double>(each.relays.size()) / lines.relays_per_line);
  }
}

const Machine& Layout::machine(NodeIndex node) const {
  if (node >= machines_.size()) throw Error("there is no node {}: the plan has 0 to {}", node, machines_.size() - 1);
  return machines_[node];
}

Endpoint Layout::endpoint(NodeIndex node, std::size_t port_offset) const {
  return {machine(node).ip, static_cast<std::uint16_t>(plan_.first_port + port_offset)};
}

Endpoint Layout::local_http(NodeIndex node) const {
  Endpoint local = endpoint(node, 2);
  if (!is_loopback(local.ip)) local.ip = parse_ip("127.0.0.1");
  return local;
}

NodeIndex Layout::maintainer() const {
  return static_cast<NodeIndex>(std::ranges::find(machines_, false, &Machine::is_lost) - machines_.begin());
}

std::string Layout::directory_url() const {
  return fmt::format("http://{}/directory.csv", to_string(endpoint(maintainer(), 4)));
}

Description Layout::description(NodeIndex node, std::size_t place) const {
  const Machine& host = machine(node);
  const std::uint32_t relay =
      place < host.relays.size() ? host.relays[place] : host.joiners.at(place - host.relays.size());
  const std::size_t turn = place % (1 + host.more_ips.size());
  return {.id = id_of(relay),
          .addresses = parse_addresses(to_string(turn == 0 ? host.ip : host.more_ips[turn - 1])),
          .probe_port = endpoint(node, kFirstProbePortOffset + place).port,
          .peer_port = peer_endpoint(node).port,
          .claim = scenario().claim(host.relays[place % host.relays.size()]),
          .mirror_port = place == 0 ? public_http(node).port : std::uint16_t{0}};
}

std::optional<NodeIndex> Layout::node_at(const IpAddress& ip) const {
  const auto found = by_ip_.find(ip);
  return found == by_ip_.end() ? std::nullopt : std::optional(found->second);
}

std::optional<std::uint32_t> Layout::relay_at(const Endpoint& probe_endpoint) const {
  const std::optional<NodeIndex> node = node_at(probe_endpoint.ip);
  const std::size_t first_port = plan_.first_port + kFirstProbePortOffset;
  if (!node || probe_endpoint.port < first_port) return std::nullopt;
  const std::vector<std::uint32_t>& relays = machines_[*node].relays;
  return relays[(probe_endpoint.port - first_port) % relays.size()];
}

std::vector<NodeIndex> Layout::victims(Epoch epoch, std::size_t moment) const {
  return some_nodes(plan_, plan_.faults.kill_share, hash_of("lab victims", plan_.seed, epoch, moment));
}

std::vector<std::uint32_t> Layout::relays_on(bool Machine::* kind) const {
  std::vector<std::uint32_t> relays;
  for (const Machine& each : machines_) {
    if (each.*kind) std::ranges::copy(each.relays, std::back_inserter(relays));
  }
  return relays;
}

Scenario Layout::truth_in(Epoch epoch) const {
  Scenario truth = scenario(epoch);
  const LossPlan& loss = plan_.loss;
  if (epoch < loss.epoch() || (epoch > loss.epoch() && loss.back_after_seconds > 0)) return truth;
  for (const std::uint32_t relay : relays_on(&Machine::is_lost)) truth.cast[relay].dark = true;
  return truth;
}

}  // namespace driftway::lab

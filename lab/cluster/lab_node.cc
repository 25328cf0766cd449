#include "lab/cluster/lab_node.h"

#include <atomic>

#include "lab/cluster/arrivals.h"
#include "lab/cluster/calibration.h"
#include "lab/cluster/evasion.h"
#include "lab/cluster/lying_seats.h"
#include "lab/cluster/record.h"
#include "lab/cluster/seat_faults.h"
#include "lab/cluster/time_sheet.h"
#include "lab/wire/damaged_packets.h"
#include "lab/wire/wire.h"
#include "node/node.h"
#include "protocol/common/messages.h"

namespace driftway::lab {
namespace {

// The truth as one machine's wire needs it. Any thread may ask.
class Surroundings {
 public:
  Surroundings(const Layout& layout, NodeIndex node, std::vector<Microseconds> real_paths)
      : layout_(layout), node_(node), real_paths_(std::move(real_paths)) {}

  void begin(Epoch epoch) { epoch_ = epoch.value; }
  const Scenario& scenario() const { return layout_.scenario(Epoch{epoch_}); }
  Milliseconds clock_error(WallTime time) const { return lab::clock_error(layout_, node_, time); }
  Evasion evasion(std::uint32_t relay) const { return evasion_of(layout_, relay); }
  bool files_reports(std::uint32_t relay) const {
    return reports(evasion(relay)) && !(layout_.plan().faults.mute && layout_.machine(node_).colludes);
  }

  // The least round trip in this epoch. Empty if no answer gets through.
  std::optional<Microseconds> injected(std::uint32_t prober, std::uint32_t target) const {
    if (!answers(evasion(target))) return std::nullopt;
    const Epoch epoch{epoch_};
    const std::optional<double> probe_ms = layout_.scenario(epoch).probe_ms(prober, target, epoch);
    return probe_ms ? std::optional(time_of_ms(*probe_ms)) : std::nullopt;
  }

  Microseconds real_path_to(const ProbePartner& partner) const {
    const bool has_path = !partner.endpoints.empty() && !layout_.plan().arrivals.without_probes;
    return has_path ? real_path(partner.endpoints.front().ip) : Microseconds{};
  }

  WireSettings wire_settings() const {
    return {.line = {.bits_per_second = static_cast<std::uint64_t>(layout_.machine(node_).line_mbit * 1e6),
                     .busy_share = layout_.plan().lines.busy_share},
            .seed = hash_of("lab wire", layout_.plan().seed, node_),
            .path = std::bind_front(&Surroundings::path, this),
            .link_round_trip = std::bind_front(&Surroundings::link_round_trip, this),
            .real_path = std::bind_front(&Surroundings::real_path, this)};
  }

 private:
  Path path(const Endpoint& answerer, const Endpoint& asker) const {
    const std::optional<std::uint32_t> target = layout_.relay_at(answerer);
    if (!target) return {};
    const std::uint32_t prober = *layout_.relay_at(asker);
    const std::optional<Microseconds> whole = injected(prober, *target);
    if (!whole) return {.loss = 1};
    // Nothing that a colluder does shortens its path.
    const bool colludes = scenario().cast[*target].colludes;
    const Microseconds least =
        colludes ? time_of_ms(scenario().path_ms(prober, *target, Epoch{epoch_})) : Microseconds{};
    const PacketNoise noise;
    return {std::max(*whole, least), time_of_ms(noise.jitter_mean_ms), noise.loss};
  }

  Microseconds link_round_trip(const Endpoint& remote) const {
    const std::optional<NodeIndex> other = layout_.node_at(remote.ip);
    if (!other) return {};
    return time_of_ms(scenario().path_ms(layout_.machine(node_).relays[0], layout_.machine(*other).relays[0]));
  }

  Microseconds real_path(const IpAddress& remote) const {
    const std::optional<NodeIndex> other = layout_.node_at(remote);
    return other ? real_paths_.at(*other) : Microseconds{};
  }

  const Layout& layout_;
  const NodeIndex node_;
  const std::vector<Microseconds> real_paths_;
  std::atomic<std::uint32_t> epoch_ = 0;
};

// A staller lets reports through, and asks for what it needs. All else it offers, and then never sends.
bool is_withheld_by_staller(const Send& send) {
  const auto message = decode<Message>(*send.message);
  if (const auto* items = std::get_if<Items>(&message)) return items->topic.kind != Kind::kReport;
  return std::holds_alternative<Outline>(message) || std::holds_alternative<Pieces>(message) ||
         std::holds_alternative<Decision>(message) || std::holds_alternative<Sealed>(message) ||
         std::holds_alternative<ShortOutline>(message) || std::holds_alternative<ShortLists>(message) ||
         std::holds_alternative<PackedLists>(message) || std::holds_alternative<BlockLists>(message) ||
         std::holds_alternative<TightOutline>(message);
}

// A report that differs by the least time that its encoding can show, signed afresh for each relay of this machine.
void swap_in_second_reports(const Layout& layout, NodeIndex node, const NetworkId& network, Send& send) {
  auto message = decode<Message>(*send.message);
  auto* items = std::get_if<Items>(&message);
  if (items == nullptr || items->topic.kind != Kind::kReport) return;
  for (Part& part : items->parts) {
    if (std::ranges::count(layout.machine(node).relays, part.slot) == 0) continue;
    auto report = body_of<Report>(part.bytes);
    const auto answered = std::ranges::find_if(report.round_trips, &RoundTrip::answered);
    if (answered == report.round_trips.end()) continue;
    const RoundTrip first = in_one_byte(*answered);
    const Microseconds step = first.time() < Seconds{1} ? RoundTrip::kUnit : -RoundTrip::kUnit;
    for (Microseconds time = answered->time(); in_one_byte(*answered) == first;)
      *answered = RoundTrip::of(time += step);
    const Scope scope{network, Purpose::kReport, items->epoch};
    part.bytes = encode(Signed<Report>::by(lab_key(layout.plan(), part.slot), scope, report));
  }
  send.message = std::make_shared<const Bytes>(encode(message));
}

using Tampering = std::function<void(Epoch, std::vector<Send>&)>;

Tampering tampering_of(const Layout& layout, NodeIndex node, const Network& founded) {
  const FaultPlan& faults = layout.plan().faults;
  const bool stalls = (faults.stall && layout.machine(node).colludes) || is_in_stalling_third(layout, founded, node);
  return [&layout, &faults, node, stalls, network = founded.id](Epoch epoch, std::vector<Send>& sends) {
    if (!faults.strike_in(epoch)) return;
    if (stalls && !layout.plan().loss.needs_restart_by(epoch)) std::erase_if(sends, is_withheld_by_staller);
    if (!layout.machine(node).colludes) return;
    for (Send& send : sends) {
      if (faults.two_reports && send.link.value % 2 == 1) swap_in_second_reports(layout, node, network, send);
    }
  };
}

// The product's protocol, except that colluders forge or withhold their results, and may tamper with what they send. It
// also notes how far honest results are off.
class LabProtocol final : public Protocol {
 public:
  LabProtocol(std::unique_ptr<Protocol> product, Surroundings& surroundings, std::filesystem::path probe_errors,
              Tampering tamper)
      : product_(std::move(product)),
        surroundings_(surroundings),
        probe_errors_(std::move(probe_errors)),
        tamper_(std::move(tamper)) {}

  Effects step(Now now, Event event) override {
    if (auto* results = std::get_if<ProbeResults>(&event)) go_over(*results);
    now.wall += surroundings_.clock_error(now.wall);
    Effects effects = product_->step(now, std::move(event));
    if (effects.probe_plan) {
      remember(*effects.probe_plan);
      aim_damaged_packets(*effects.probe_plan);
    }
    tamper_(epoch_, effects.sends);
    return effects;
  }

  NodeView view() const override { return product_->view(); }

 private:
  struct Partner {
    std::uint32_t relay = 0;
    Microseconds real_path;
  };

  void remember(const ProbePlan& plan) {
    epoch_ = plan.epoch;
    surroundings_.begin(epoch_);
    partners_.clear();
    for (const ProbeTask& task : plan.tasks) {
      for (const ProbePartner& partner : task.partners) {
        partners_[task.relay].push_back({partner.relay.value, surroundings_.real_path_to(partner)});
      }
    }
  }

  void aim_damaged_packets(const ProbePlan& plan) {
    std::set<Endpoint> targets;
    for (const ProbeTask& task : plan.tasks) {
      if (surroundings_.evasion(task.relay.value) != Evasion::kDamagedPackets) continue;
      for (const ProbePartner& partner : task.partners) targets.insert(partner.endpoints.front());
    }
    if (!damaged_packets_ && !targets.empty()) damaged_packets_.emplace();
    if (damaged_packets_) damaged_packets_->aim_at(std::move(targets));
  }

  void go_over(ProbeResults& results) {
    if (results.epoch != epoch_) return;
    std::erase_if(results.relays,
                  [&](const RelayResults& own) { return !surroundings_.files_reports(own.relay.value); });
    Histogram error_us;
    for (auto& [relay, round_trips] : results.relays) {
      for (std::size_t place = 0; place < round_trips.size(); ++place) {
        const auto [target, real_path] = partners_.at(relay).at(place);
        if (std::max(relay.value, target) >= surroundings_.scenario().cast.size())
          continue;  // It joined later, and is not in the cast.
        const std::optional<Microseconds> injected = surroundings_.injected(relay.value, target);
        if (injected && round_trips[place].answered()) {
          // A wire cannot shorten a real path, so what that has over the world's is taken off here.
          const Microseconds error = round_trips[place].time() - std::max(*injected, real_path);
          if (!surroundings_.scenario().cast[relay.value].colludes) error_us.add(error.count());
          if (real_path > *injected) round_trips[place] = RoundTrip::of(*injected + std::max(error, Microseconds{}));
        }
        round_trips[place] = surroundings_.scenario().reported(relay.value, target, round_trips[place], epoch_);
      }
    }
    write_probe_errors(probe_errors_, epoch_, error_us);
  }

  const std::unique_ptr<Protocol> product_;
  Surroundings& surroundings_;
  const std::filesystem::path probe_errors_;
  const Tampering tamper_;
  Epoch epoch_;
  std::map<RelayIndex, std::vector<Partner>> partners_;
  std::optional<DamagedPackets> damaged_packets_;
};

}  // namespace

void run_lab_node(const NodePaths& paths, NodeIndex node, std::optional<Origin> origin) {
  const Layout layout(read_plan(paths.plan));
  const NodeConfig config = evasive_config(layout, node, read_config(paths.config));
  Surroundings surroundings(layout, node, read_real_paths(layout.plan(), paths));
  std::optional<TimeSheet> sheet;
  run_node_until_signalled(config, [&] {
    Environment environment = system_environment(config, origin);
    TcpOptions tcp = tcp_options(config);
    tcp.dial_from = layout.machine(node).ip;  // So that the other end knows how far away this one is.
    const Wire wire(surroundings.wire_settings());
    environment.links = wire.wrap(make_tcp_links(std::move(tcp)));
    environment.datagrams = wire.wrap(environment.datagrams);
    environment.protocol = [&](const ProtocolInputs& inputs) -> std::unique_ptr<Protocol> {
      const bool lies = layout.plan().faults.lying_seats && layout.machine(node).colludes;
      auto protocol =
          std::make_unique<LabProtocol>(lies ? lying_protocol(inputs, layout.plan().seed) : standard_protocol(inputs),
                                        surroundings, paths.probe_errors, tampering_of(layout, node, *inputs.network));
      if (!layout.plan().arrivals.without_probes) return protocol;
      return with_arrivals(std::move(protocol), layout, node, paths, inputs.settings);
    };
    if (layout.plan().time_sheets) sheet.emplace(layout, node, paths.time_sheet, wire.machine()).watch(environment);
    return environment;
  });
}

}  // namespace driftway::lab

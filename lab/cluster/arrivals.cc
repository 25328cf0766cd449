#include "lab/cluster/arrivals.h"

#include "lab/world/dice.h"
#include "log/due_changes.h"
#include "protocol/common/messages.h"

namespace driftway::lab {
namespace {

// The results come this share of an epoch early, so that the reports have spread well before the close, as they have in
// an hourly epoch.
constexpr int kEarlyResults = 4;

class Arrivals final : public Protocol {
 public:
  Arrivals(std::unique_ptr<Protocol> protocol, const Layout& layout, NodeIndex node, NodePaths paths,
           NodeSettings settings)
      : protocol_(std::move(protocol)),
        layout_(layout),
        plan_(layout.plan().arrivals),
        colludes_(layout.machine(node).colludes),
        paths_(std::move(paths)),
        settings_(std::move(settings)) {}

  Effects step(Now now, Event event) override {
    const auto* tick = std::get_if<Tick>(&event);
    if (tick != nullptr && !tick->after_sleep && !tick->after_stall && !due_.empty() &&
        due_.begin()->first <= now.steady) {
      event = due_.extract(due_.begin()).mapped()();
    }
    const auto* received = std::get_if<Received>(&event);
    const LinkId link = received != nullptr ? received->link : last_link_;
    Effects effects = protocol_->step(now, std::move(event));
    if (effects.link_has_place) last_link_ = link;
    if (const std::optional<ProbePlan> probes = std::exchange(effects.probe_plan, {})) plan_epoch(now, *probes);
    if (!due_.empty()) effects.wake_at = std::min(effects.wake_at, due_.begin()->first);
    return effects;
  }

  NodeView view() const override { return protocol_->view(); }

 private:
  void plan_epoch(Now now, const ProbePlan& probes) {
    const std::shared_ptr<const Context> context = view().context.lock();
    if (!context || probes.ends <= probes.starts || std::exchange(planned_, probes.epoch) == probes.epoch) return;
    close_ = now.steady + (context->state.closes_at - now.wall);
    const Milliseconds early = Milliseconds(context->genesis().epoch_length) / kEarlyResults;
    plan_reports(*context, probes, std::max(probes.starts, probes.ends - early));
    if (std::ranges::count(plan_.joins_in, probes.epoch.value) == 0) return;
    const SteadyTime soon = probes.starts + early / 2;  // The slowest have sealed the last epoch by then.
    due_.emplace(soon, [this, network = context->network, epoch = probes.epoch] {
      list_joiners(layout_, *network, epoch, paths_);
      return Tick{};
    });
    plan_changes(*context, soon);
  }

  // Empty unless this one is to come around the cutoff.
  std::optional<SteadyTime> late_time(Dice dice, Epoch epoch) const {
    if (colludes_ || std::ranges::count(plan_.late_in, epoch.value) == 0 || !dice.chance(plan_.late_share)) return {};
    const std::chrono::duration<double> since(dice.between(-plan_.late_before_seconds, plan_.late_after_seconds));
    return close_ + std::chrono::round<Milliseconds>(since);
  }

  std::uint32_t in_the_cast(const Context& context, RelayIndex relay) const {
    if (relay.value < layout_.plan().relays) return relay.value;
    return layout_.relay_at(context.state.roster[relay.value].entry.description.probe_endpoints().front()).value();
  }

  void plan_reports(const Context& context, const ProbePlan& probes, SteadyTime measured_at) {
    const Epoch epoch = probes.epoch;
    const std::uint64_t seed = layout_.plan().seed;
    ProbeResults results{epoch};
    for (const ProbeTask& task : probes.tasks) {
      const std::uint32_t relay = in_the_cast(context, task.relay);
      if (!colludes_ && Dice{seed, 'a', relay}.chance(plan_.absent_share)) continue;
      std::vector<RoundTrip> round_trips;
      for (const ProbePartner& partner : task.partners) {
        const std::optional<double> ms =
            layout_.scenario(epoch).probe_ms(relay, in_the_cast(context, partner.relay), epoch);
        round_trips.push_back(ms ? RoundTrip::of(time_of_ms(*ms)) : RoundTrip{RoundTrip::kNoAnswer});
      }
      const std::optional<SteadyTime> late = late_time({seed, 'l', epoch.value, task.relay.value}, epoch);
      if (!late) {
        results.relays.push_back({task.relay, std::move(round_trips)});
        continue;
      }
      const auto hosted =
          std::ranges::find(settings_.relays, task.key, [](const HostedRelay& each) { return each.key.public_key(); });
      const Report report{epoch, task.relay, context.network->rules.newest(), std::move(round_trips), true};
      const Bytes bytes = encode(Signed<Report>::by(hosted->key, context.scope(Purpose::kReport), report));
      due_.emplace(*late, [bytes] { return Submitted{bytes}; });
    }
    due_.emplace(measured_at, [results = std::move(results)] { return results; });
  }

  // A full quota of the founders name another port. Each one's node undoes that in the next epoch, which fills the
  // quota again.
  void plan_changes(const Context& context, SteadyTime soon) {
    const std::size_t one_in =
        std::max<std::size_t>(1, context.state.roster.size() / ChangeQuota::of(context).of_relays);
    for (const HostedRelay& hosted : settings_.relays) {
      const std::optional<RelayIndex> relay = context.relay_with(hosted.key.public_key());
      if (!relay || relay->value % one_in != 0) continue;
      if (context.state.roster[relay->value].entry.description != hosted.description) continue;
      Description wanted = hosted.description;
      wanted.mirror_port = wanted.probe_port;
      const auto change =
          Signed<Change>::by(hosted.key, context.scope(Purpose::kChange), {Enrolment::of(hosted.key, wanted)});
      const Message items =
          Items{context.epoch(), {Kind::kChange}, {{change_slot(context, wanted.id), encode(change)}}};
      due_.emplace(late_time({layout_.plan().seed, 'c', relay->value}, context.epoch()).value_or(soon),
                   [this, bytes = encode(items)] { return Received{last_link_, bytes}; });
    }
  }

  const std::unique_ptr<Protocol> protocol_;
  const Layout& layout_;
  const ArrivalPlan& plan_;
  const bool colludes_;
  const NodePaths paths_;
  const NodeSettings settings_;
  std::multimap<SteadyTime, std::function<Event()>> due_;  // Each takes the place of a tick.
  std::optional<Epoch> planned_;
  SteadyTime close_;
  LinkId last_link_;  // A change is handed to the node as if it had come over this.
};

}  // namespace

std::unique_ptr<Protocol> with_arrivals(std::unique_ptr<Protocol> protocol, const Layout& layout, NodeIndex node,
                                        NodePaths paths, NodeSettings settings) {
  return std::make_unique<Arrivals>(std::move(protocol), layout, node, std::move(paths), std::move(settings));
}

}  // namespace driftway::lab

#include "lab/cluster/seat_faults.h"

#include "base/random.h"

namespace driftway::lab {
namespace {

constexpr Seconds kClockError{90};
constexpr Seconds kClocksStepBeforeClose{3};

}  // namespace

bool is_in_stalling_third(const Layout& layout, const Network& network, NodeIndex node) {
  const Plan& plan = layout.plan();
  if (!plan.faults.stalling_third) return false;
  const State state = first_state(network.genesis);
  Bitmap seated;
  for (const Entry& member : state.committee) seated.add(find_relay(state.roster, member.description.id).value().value);
  std::size_t spare = seated.count() - Thresholds{seated.count()}.quorum();
  for (const NodeIndex other : Random(hash_of("lab silent third", plan.seed), "nodes").permutation(plan.nodes())) {
    const auto seats = static_cast<std::size_t>(
        std::ranges::count_if(layout.machine(other).relays, [&](std::uint32_t relay) { return seated.has(relay); }));
    const bool fits = seats > 0 && seats <= spare;
    if (other == node) return fits;
    if (fits) spare -= seats;
  }
  return false;
}

Milliseconds clock_error(const Layout& layout, NodeIndex node, WallTime time) {
  const Plan& plan = layout.plan();
  const WallTime close = plan.first_close() + std::max(plan.faults.from_epoch, 1U) * Seconds{plan.epoch_seconds};
  // Evenly over the nodes, which come in order of size.
  const bool is_wrong = std::floor((node + 1) * plan.faults.wrong_clocks) > std::floor(node * plan.faults.wrong_clocks);
  if (!is_wrong || time < close - kClocksStepBeforeClose) return {};
  return std::llround(node * plan.faults.wrong_clocks) % 2 == 0 ? kClockError : -kClockError;
}

}  // namespace driftway::lab

#include "lab/sim/latest_watch.h"

#include "log/gaps.h"

namespace driftway::sim {
namespace {

constexpr Time kBetweenSamples{250};
constexpr Seconds kOldestWord{90};  // A minute, and what a link may hold it up for.
constexpr Seconds kWordInTransit{5};

void check_table(const Machine& machine) {
  const auto stored = machine.disk.load<client::RefreshFile>(Table::kTable);
  if (!stored || Gaps::of(machine.disk).that_skips(stored->seal.statement.epoch) != nullptr) return;
  const NodeView view = machine.view();
  const Epoch served = stored->seal.statement.epoch;
  demand(view.newest_table() >= served || (view.restart.last && view.restart.last->base < served),
         "Latest: node {} has gone back from the table of epoch {}", machine.host, served.value);
}

}  // namespace

LatestWatch::LatestWatch(Timeline& timeline, const ReferenceLog& reference, const std::deque<Machine>& machines)
    : timeline_(timeline), reference_(reference), machines_(machines) {
  timeline_.after(kBetweenSamples, [this] { look(); });
}

void LatestWatch::look() {
  timeline_.after(kBetweenSamples, [this] { look(); });
  for (const Machine& machine : machines_) {
    Sightings& seen = seen_[machine.host];
    const Epoch before = std::exchange(seen.open, machine.head().epoch);
    if (machine.is_running()) {
      if (machine.is_honest() && seen.absent_at + kBetweenSamples >= timeline_.now()) check_table(machine);
      seen.open_at[before] = seen.open_at[seen.open] = timeline_.now();
    } else {
      seen.absent_at = timeline_.now();
    }
  }
  for (const Machine& machine : machines_) {
    const Epoch open = seen_.at(machine.host).open;
    if (machine.is_honest() && machine.is_running() && open < reference_.open_epoch()) check(machine, open);
  }
}

// The node lacks the seal of `open`.
void LatestWatch::check(const Machine& machine, Epoch open) {
  const NodeView view = machine.view();
  const EpochRecord& record = reference_[open];
  const Time now = timeline_.now();
  const Time since = std::max<Time>(now - kOldestWord, seen_.at(machine.host).absent_at - kWordInTransit);
  const bool is_synced = view.epoch == open && view.stage != Stage::kSealed;
  if (is_synced && !record.statement) {  // A restart has skipped it. Until its close, the node cannot know that.
    const std::optional<Time> overtaken_at = reference_.first_verdict_after(open);
    if (!overtaken_at || std::max(*overtaken_at, record.closes_at()) >= since) return;
    ++timeline_.counts["check: looks at nodes that have missed a restart"];
    return demand(!view.caught_up,
                  "Latest: node {} says that it is caught up, long after a restart has skipped epoch {}", machine.host,
                  open.value);
  }
  if (!is_synced || record.sealed_at >= since) return;
  ++timeline_.counts["check: looks at nodes that are behind"];
  if (!view.caught_up) return;

  // A proof outlasts the epoch that it was for, by the rest of its minute.
  const auto had_a_proof = [&](const auto& had_open) {
    return had_open.second >= since && had_open.first <= open && could_have_proved(had_open.first, since);
  };
  demand(std::ranges::any_of(seen_.at(machine.host).open_at, had_a_proof),
         "Latest: node {} says that it is caught up, {} ms after epoch {} was sealed without it", machine.host,
         (now - record.sealed_at).count(), open.value);
}

// A quorum had decided the epoch by then, so it takes more liars or rolled-back disks than 15% of the relays.
bool LatestWatch::could_have_proved(Epoch epoch, Time since) const {
  const EpochRecord& record = reference_[epoch];
  if (!record.statement || record.sealed_at >= since) return false;
  const Context& context = *record.context;
  const auto vouched = [&](const PublicKey& key) { return could_have_vouched(key, epoch, since); };
  const std::size_t undecided = context.keys.size() - context.thresholds.quorum();
  const std::size_t reckoned = std::min(context.thresholds.most_faulty(), context.state.roster.size() * 15 / 100);
  const auto vouchers = static_cast<std::size_t>(std::ranges::count_if(context.keys, vouched));
  return vouchers > undecided + reckoned && 2 * vouchers >= context.keys.size();
}

bool LatestWatch::could_have_vouched(const PublicKey& key, Epoch epoch, Time since) const {
  const auto was_no_further = [&](const auto& open) { return open.first <= epoch && open.second >= since; };
  return std::ranges::any_of(machines_, [&](const Machine& machine) {
    return machine.hosts(key) &&
           (!machine.is_honest() || std::ranges::any_of(seen_.at(machine.host).open_at, was_no_further));
  });
}

}  // namespace driftway::sim

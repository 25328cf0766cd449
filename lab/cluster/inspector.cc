#include "lab/cluster/inspector.h"

#include "files/whole_file.h"
#include "lab/cluster/evasion.h"
#include "lab/cluster/process.h"
#include "log/replay.h"
#include "store/sqlite_store.h"

namespace driftway::lab {
namespace {

constexpr Seconds kLongestReplayOfAnEpoch{300};

template <typename Value>
Value stored(const Archive& archive, Table table, Epoch epoch) {
  std::optional<Value> value = archive.load<Value>(table, epoch);
  if (!value) throw Error("it served epoch {}, which is not on its disk", epoch.value);
  return std::move(*value);
}

}  // namespace

Inspector::Inspector(const Layout& layout, const Network& network, const NodePaths& paths)
    : layout_(layout), network_(network), paths_(paths), committee_(keys_of(first_state(network.genesis).committee)) {}

EpochRecord Inspector::examine(Epoch epoch, std::string_view verdict, WallTime served_at) {
  const std::unique_ptr<Archive> archive = open_archive(paths_.store);
  if (const Epoch term = network_.genesis.term_start(epoch); std::exchange(term_, term) != term) {
    std::optional<CommitteeKeys> proven = proven_committee(network_, *archive, epoch);
    if (!proven) throw Error("it served epoch {}, and its disk does not lead to that committee", epoch.value);
    committee_ = std::move(*proven);
  }
  const auto seal = stored<Seal>(*archive, Table::kSeal, epoch);
  const auto decision = stored<Decision>(*archive, Table::kDecision, epoch);
  seal.check(network_.id, committee_);
  const Statement& sealed = seal.statement;
  if (sealed.epoch != epoch || sealed.verdict != verdict_hash(bytes_of(verdict)) ||
      sealed.block != decision.header.hash()) {
    throw Error("what it served for epoch {} is not what was sealed", epoch.value);
  }
  if (const Plan& plan = layout_.plan(); plan.switch_at != 0 && epoch.value == plan.switch_at &&
                                         stored<State>(*archive, Table::kState, epoch).rules != kNewestRules) {
    throw Error("epoch {} is not on the newest rules", epoch.value);
  }
  const auto table = decode<Verdict>(bytes_of(verdict));
  const std::size_t founders = layout_.plan().relays;
  if (table.complete &&
      (table.enrolled < founders || table.enrolled > founders + layout_.plan().arrivals.joins_by(epoch))) {
    throw Error("epoch {} has {} of the {} relays", epoch.value, table.enrolled, founders);
  }
  const auto findings = std::span(table.findings).first(std::min(founders, table.findings.size()));
  const auto seats_on = [this](bool Machine::* kind) {
    return static_cast<std::uint32_t>(std::ranges::count_if(layout_.relays_on(kind), [this](std::uint32_t relay) {
      return std::ranges::count(committee_, network_.genesis.founders[relay].entry.key) > 0;
    }));
  };
  return {.epoch = epoch.value,
          .closed_at_ms = sealed.closed_at.time_since_epoch().count(),
          .verdict = verdict_name(verdict),
          .block = to_hex(sealed.block),
          .complete = table.complete,
          .reports_saved = decision.header.reports,
          .view = decision.view.value,
          .lost_seats = epoch < layout_.plan().loss.epoch() ? 0 : seats_on(&Machine::is_lost),
          .colluding_seats = seats_on(&Machine::colludes),
          .accuracy = accuracy_of(layout_.truth_in(epoch), epoch, findings),
          .dead_addresses = dead_addresses_in(layout_, table),
          .wait_seconds = std::chrono::duration<double>(served_at - sealed.closed_at).count(),
          .since_loss_seconds = std::chrono::duration<double>(served_at - layout_.plan().loss_time()).count()};
}

void Inspector::check_disk(std::span<const EpochRecord> epochs) const {
  const std::unique_ptr<Archive> archive = open_archive(paths_.store);
  for (const EpochRecord& served : epochs) {
    const auto block = stored<Block>(*archive, Table::kBlock, {served.epoch});
    if (to_hex(block.header.hash()) != served.block || !block.body_matches_header()) {
      throw Error("the saved reports of epoch {} have changed on its disk", served.epoch);
    }
  }
  std::filesystem::remove(paths_.recomputed);
  Process recompute({this_program().replace_filename("driftway-audit"), "recompute", "--genesis", paths_.genesis,
                     "--data", paths_.store, "--epoch", std::to_string(epochs.back().epoch)},
                    paths_.recomputed, paths_.log);
  const std::optional<Exit> exit = recompute.wait(std::ssize(epochs) * kLongestReplayOfAnEpoch);
  if (!exit || !exit->succeeded()) throw Error("driftway-audit recompute failed: see {}", paths_.log.string());
  if (verdict_name(read_file(paths_.recomputed)) != epochs.back().verdict) {
    throw Error("driftway-audit recompute gives other bytes than it served");
  }
}

std::string verdict_name(std::string_view canonical_bytes) { return to_hex(verdict_hash(bytes_of(canonical_bytes))); }

}  // namespace driftway::lab

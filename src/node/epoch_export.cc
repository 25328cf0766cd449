#include "node/epoch_export.h"

#include "log/restarting.h"

namespace driftway {
namespace {

constexpr std::uint8_t kFormatWithGenesis = 3;

}  // namespace

void EpochExport::write(Writer& writer) const {
  writer.put_all(genesis ? kFormatWithGenesis : kFormatVersion, network, epoch, handovers, state, record);
  if (genesis) writer.put_all(restarts, *genesis);
}

EpochExport EpochExport::read(Reader& reader) {
  const auto format = reader.get<std::uint8_t>();
  if (format != kFormatVersion && format != kFormatWithGenesis) {
    throw Invalid("its format is {}, and this program reads {} and {}", format, kFormatVersion, kFormatWithGenesis);
  }
  EpochExport read;
  reader.get_all(read.network, read.epoch, read.handovers, read.state, read.record);
  if (format == kFormatVersion) return read;
  reader.get_all(read.restarts, read.genesis.emplace());
  require(read.genesis->network() == read.network, "its genesis is not its network's");
  return read;
}

EpochExport export_epoch(const std::shared_ptr<const Network>& network, const Archive& archive, Epoch epoch,
                         const AfterEachEpoch& progress) {
  Record record = load_record(archive, epoch);
  std::optional<State> state =
      epoch == Epoch{0} ? first_state(network->genesis) : archive.load<State>(Table::kState, epoch);
  std::vector<ProvenGap> restarts;
  for (const Gap& gap : Gaps::of(archive).all) {
    if (gap.record.attempts.front().first_epoch > epoch) break;
    restarts.push_back({gap, archive.load_required<RestartProof>(Table::kRestart, gap.proven_under, "restart")});
  }
  if (!state && !restarts.empty() && restarts.back().gap.record.first_epoch() == epoch) {
    const RestartRecord& restart = restarts.back().gap.record;
    state = state_after(restart, recompute(network, archive, restart.base, progress).next);
  }
  if (!state) state = recompute(network, archive, epoch - 1, progress).next;
  const bool has_genesis = state->takes_attendance() || !restarts.empty();  // Release 0.4.0 can read the others.
  return {.network = network->id,
          .epoch = epoch,
          .handovers = load_handovers(network->genesis, archive, {}, epoch),
          .state = std::move(*state),
          .record = std::move(record),
          .restarts = std::move(restarts),
          .genesis = has_genesis ? std::optional(network->genesis) : std::nullopt};
}

MemoryArchive archive_of(const EpochExport& exported) {
  const auto& [network, epoch, handovers, state, record, restarts, genesis] = exported;
  MemoryArchive archive;
  const auto put = [&](Table table, Epoch under, const auto& value) { archive.values[{table, under}] = encode(value); };
  Gaps gaps;
  for (const auto& [gap, proof] : restarts) {
    gaps.all.push_back(gap);
    put(Table::kRestart, gap.proven_under, proof);
  }
  put(Table::kRestart, {}, gaps);
  for (const auto& [seal, successor] : handovers) {
    put(Table::kSeal, seal.statement.epoch, seal);
    put(Table::kCommittee, seal.statement.epoch + 1, successor);
  }
  put(Table::kState, epoch, state);
  put(Table::kDecision, epoch, record.decision);
  put(Table::kBlock, epoch, Block{record.decision.header, record.body});
  put(Table::kOpenings, epoch, record.openings);
  put(Table::kSeal, epoch, record.seal);
  return archive;
}

Outcome recompute(const std::shared_ptr<const Network>& network, const EpochExport& exported) {
  require(exported.network == network->id, "it is of another network");
  const MemoryArchive archive = archive_of(exported);
  require(encode(load_handovers(network->genesis, archive, {}, exported.epoch)) == encode(exported.handovers),
          "it has the wrong handovers");
  return recompute(network, archive, exported.epoch);
}

}  // namespace driftway

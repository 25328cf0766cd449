#include "protocol/epoch/list.h"

namespace driftway {
namespace {

bool previous_was_late(const Context& context, const Archive& archive) {
  const Epoch previous = context.epoch() - 1;
  const auto seal = archive.load<Seal>(Table::kSeal, previous);
  const auto sealed_at = archive.load<WallTime>(Table::kSealedAt, previous);
  return seal && sealed_at && *sealed_at - seal->statement.closed_at > context.genesis().deadline;
}

}  // namespace

List make_list(const Context& context, const LocalState& local, const Pool& pool, WallTime now) {
  const Directory& directory = *local.directory;
  const Roster& roster = context.state.roster;
  List list{.time = now,
            .reports = pool.held({Kind::kReport}),
            .directory_size = directory.relays_in_network(),
            .previous_was_late = previous_was_late(context, local.archive),
            .nonces = pool.held({Kind::kNonce})};
  for (std::uint32_t relay = 0; relay < roster.size(); ++relay) {
    if (directory.lists(roster[relay].entry)) list.listed.add(relay);
  }
  return list;
}

}  // namespace driftway

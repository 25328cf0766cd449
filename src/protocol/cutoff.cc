#include "protocol/cutoff.h"

#include "protocol/registrar.h"

namespace driftway {
namespace {

bool previous_was_late(const Desk& desk) {
  const Epoch previous = desk.context.epoch() - 1;
  const auto seal = desk.home.archive.load<Seal>(Table::kSeal, previous);
  const auto sealed_at = desk.home.archive.load<WallTime>(Table::kSealedAt, previous);
  return seal && sealed_at && *sealed_at - seal->statement.closed_at > desk.context.genesis().deadline;
}

}  // namespace

bool has_closed(Desk& desk) {
  return desk.pool.held({Kind::kList}).count() >= desk.context.thresholds.one_honest() ||
         desk.outbox.due(desk.outbox.steady_time_of(desk.context.state.closes_at));
}

void publish_lists(Desk& desk) {
  const Directory& directory = *desk.home.directory;
  const Roster& roster = desk.context.state.roster;
  List list{.time = desk.outbox.now.wall,
            .reports = desk.pool.held({Kind::kReport}),
            .directory_size = static_cast<std::uint32_t>(directory.by_id.size()),
            .previous_was_late = previous_was_late(desk)};
  for (std::uint32_t relay = 0; relay < roster.size(); ++relay) {
    if (directory.lists(roster[relay].entry)) list.listed.add(relay);
  }
  for (const Part* change : queued_changes(desk)) {
    if (list.changes.size() == desk.context.genesis().most_changes) break;
    if (backs_change(desk, *change)) list.changes.push_back(part_hash(change->bytes));
  }
  std::ranges::sort(list.changes);
  desk.journal.keep({Kind::kReport}, desk.pool.copy({Kind::kReport}, list.reports));
  desk.publish_from_seats({Kind::kList}, Purpose::kList, list);
}

}  // namespace driftway

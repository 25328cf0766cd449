// What a node tells its operator and its clients about itself.
#pragma once

#include <map>

#include "client/table_update.h"
#include "log/archive.h"
#include "log/restart.h"
#include "roster/directory.h"

namespace driftway {

enum class Stage : std::uint8_t { kOpen, kClosed, kDecided, kSealed, kLast = kSealed };

struct DirectoryDates {
  WallTime published_at;
  WallTime valid_until;
};

// A record continues a seal, so epoch 0 can have none.
inline bool allows_restart(RuleVersion rules, Epoch stalled) {
  return rules >= kFirstRulesWithAttendance && stalled != Epoch{0};
}

// See epoch/promises.h. The shares are of the regulars, of whom it takes 60%. All is empty before version 5.
struct RestartView {
  std::uint32_t pledged_percent = 0;                  // For the open epoch, so far.
  std::optional<std::uint32_t> last_pledged_percent;  // For the last one with reports that this run has sealed.
  bool lacks_pledges = false;                         // Past the close.
  Epoch floor;                                        // The node pledges for no epoch before this.
  std::optional<RestartRecord> endorsed;              // While that can still become valid here.
  std::uint32_t endorsed_percent = 0;                 // Of that, or of a record that the node only passes on.
  bool is_stalled = false;                            // From the driver: the open epoch is long overdue.
  std::optional<RestartRecord> last;                  // That is valid.
  std::vector<std::string> files;  // From the driver: what it makes of each maintainer's, in a stall.
  Bitmap pledged;                  // Places in the electorate.
  Bitmap pledged_since_the_close;
  std::vector<Epoch> unsought_orphans;  // That may exist, and for which this run has yet to ask its peers.
};

struct NodeView {
  Epoch epoch;  // The one that the node is working on. Every earlier one is sealed, and so is this one at kSealed.
  Stage stage{};
  View view;
  WallTime closes_at;
  Digest beacon;                       // That scheduled this epoch.
  std::optional<Epoch> last_complete;  // The newest sealed epoch that has a verdict table.
  bool caught_up = false;              // Until then the node calls nothing "latest", and does not vote.
  Epoch newest_heard;                  // What peers claim to have reached.
  std::uint32_t recent_epochs = 0;     // The node fetches what it lacks of so many before its own.
  std::vector<Seat> seats;
  Seat leader;
  bool voting = false;                       // With all of its seats.
  std::string abstains_because;              // With at least one seat.
  std::string waits_because;                 // What keeps a closed epoch from being decided, if the node can tell.
  bool is_paused = false;                    // That is lost tickets, which no waiting mends.
  bool peers_have_it_open = false;           // Most of its neighbours.
  std::map<PublicKey, std::string> leaving;  // Why each leaving relay is still needed. Empty once it is not.
  std::string incomplete_because;            // Of the last epoch. Empty after a restart.
  // By id, the hosted relays whose keys another node runs: the last epoch in which that node signed.
  std::map<std::string, Epoch> signed_elsewhere;
  RestartView restart;
  RuleVersion rules;
  std::optional<Upgrade> upgrade;
  std::size_t roster_size = 0;
  std::size_t enrolled_relays = 0;  // Of those hosted here.
  std::size_t reports_held = 0;
  std::size_t peers = 0;
  std::size_t waiting_changes = 0;                // Joins, departures and new claims that the last block left over.
  std::string probe_warning;                      // From the driver.
  std::string directory_problem;                  // Likewise.
  std::optional<DirectoryDates> directory_dates;  // Likewise. Only a signed directory has any.
  std::optional<Seconds> disk_hangs_for;          // Likewise.
  std::map<std::string, std::uint64_t> counters;  // Since the start, named as metrics are.
  std::weak_ptr<const Context> context;     // Of `epoch`, until the node moves on. It spares a chore reading it again.
  std::pair<Epoch, Explain> explain_again;  // Of the last complete epoch that this run judged: see Assessment.
  // The newest table, if this run has taken it on its seal. The node may have yet to judge its epoch.
  std::shared_ptr<const client::SealedTable> table;
  SteadyTime table_taken_at;
  std::shared_ptr<const Directory> directory;

  bool is_behind() const { return newest_heard > epoch; }
  // If not, a stall may be this node's alone: by its line, its lag, its clock or its own judging.
  bool waits_with_its_peers() const {
    return peers != 0 && !is_behind() && !peers_have_it_open && newest_table() != epoch;
  }
  std::optional<Epoch> newest_table() const { return table ? table->epoch() : last_complete; }
};

}  // namespace driftway

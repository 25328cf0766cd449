// What a client believes, and the checks by which it comes to. It does no I/O, and trusts no source.
#pragma once

#include <memory>

#include "client/checkpoint.h"
#include "client/failure.h"
#include "client/pins.h"
#include "client/served_files.h"
#include "log/verdict.h"

namespace driftway::client {

// In a stall no source has anything new, and millions of clients go from one to the next. So they should first ask for
// its statement, which is a hundredth of a refresh.
enum class Approach : std::uint8_t { kDirect, kStatementFirst };

// A checked verdict. It never changes, so threads may share it.
struct Snapshot {
  Verdict verdict;
  Statement statement;
  WallTime successor_due;
  Milliseconds grace{};
  std::optional<Epoch> restarted_at;

  WallTime usable_until() const { return std::min(statement.valid_until, WallTime::max() - grace) + grace; }
  Seconds expired_for(WallTime now) const;  // Rounded up, so 0 only while it is valid.
};

class Client {
 public:
  // From the bytes of a genesis file, a checkpoint or `saved()`. Throws Invalid.
  static Client open(ByteView bytes);
  explicit Client(Checkpoint checkpoint, Pins pins = {});

  Bytes saved() const;  // Without a verdict, this is a checkpoint file.
  const Checkpoint& checkpoint() const { return memory_.checkpoint; }

  const Pins& pins() const { return additions_.pins; }
  // The first epoch after the last restart that it has followed.
  std::optional<Epoch> restarted_at() const { return additions_.restarted_at; }

  // From now on a verdict counts as valid for so long after its expiry. That is the user's choice, and is not saved.
  void allow_expired(Milliseconds grace) { grace_ = grace; }
  Milliseconds grace() const { return grace_; }

  // Starts again from a checkpoint that its pins vouch for. Throws Error unless that is young, and of this network.
  void renew(Checkpoint vouched, WallTime now);

  const std::vector<MirrorAddress>& former_mirrors() const { return past_.mirrors; }
  std::vector<MirrorAddress> known_mirrors() const;   // The checkpoint's, and then the former.
  bool descends_from(const Checkpoint& start) const;  // Its committee is that one, or followed it by handovers.

  bool remember_mirrors(const std::vector<MirrorAddress>& mirrors);  // As former ones. Returns whether any was new.

  // Keeps the later of what this client and an earlier run know, so it never goes back. A committee that is too old to
  // trust never replaces one that is not. It keeps its own pins. Throws Error if they are of different networks or
  // rival committees.
  void resume(Client saved, WallTime now);

  // Takes the source's latest verdict. Throws Error, and changes nothing, if the source fails, or offers a verdict that
  // is altered, expired or older than the one held, or if the checkpoint is too old to trust. Whatever else than
  // Error the source throws is passed on, and changes nothing either.
  // It tells `proven` of a checked seal whose table needs a second file, or that is refused as being from the future.
  using Proven = std::function<void(const Statement&)>;
  void refresh(
      const Source& source, WallTime now, Approach approach = Approach::kDirect,
      const Proven& proven = [](const Statement&) {});

  // A checked seal from the future shows that the clock is slow, and so cannot tell when a verdict expires. No earlier
  // verdict is valid then, until the clock has caught up. That is saved, since the next source may hide the seal.
  void note_sealed(const Statement& checked, WallTime now);
  bool has_slow_clock(WallTime now) const;

  // Whether its last round of the sources left it without the current verdict. That is not saved.
  bool is_retrying() const { return is_retrying_; }
  bool was_crowded_out() const { return was_crowded_out_; }  // And most sources that replied in it were busy.
  void note_refresh(WallTime ended_at, bool were_most_busy = false) {
    is_retrying_ = !is_current(ended_at);
    was_crowded_out_ = is_retrying_ && were_most_busy;
  }

  WallTime successor_due() const;  // Of the verdict held, which there must be.
  // Whether it holds a valid verdict whose successor is not due, so that no source can have a later one.
  bool is_current(WallTime now) const;
  bool is_valid(WallTime now) const;

  Verdict table() const;                    // See log/table.h. Throws Error if there is none.
  Verdict verdict(WallTime now) const;      // The same, but it also throws unless that is valid.
  void check_is_valid(WallTime now) const;  // Throws as that does.
  std::shared_ptr<const Snapshot> snapshot_of(Verdict table) const;  // Its own, with or without diagnostics.
  // Downloads the verdict that the table was made from, with its diagnostics. Throws Error unless the source has it.
  Verdict full_verdict(const Source& source) const;
  // For its downloads, beyond any client's room. Restarts' proofs grow with the network, as the table held shows it.
  std::size_t further_room_bytes() const { return memory_.held ? kTablesOfRoom * memory_.held->table.size() : 0; }
  const Statement* statement() const { return memory_.held ? &memory_.held->statement : nullptr; }

 private:
  static constexpr std::size_t kTablesOfRoom = 8;

  struct Held {
    Statement statement;
    Bytes table;
  };
  struct Memory {
    std::array<char, 8> magic{'d', 'r', 'i', 'f', 't', 'c', 'k', 'p'};
    Checkpoint checkpoint;
    std::optional<Held> held;
  };

  // What a state has beyond a checkpoint file. Each list has the latest first, and is cut to a bound.
  struct Past {
    std::vector<MirrorAddress> mirrors;  // No longer named. They are the way back if all that are named go.
    std::vector<Digest> committees;      // Checkpoint::committee_id of those before the present one.
  };

  // If a file has any of these, it begins with them.
  struct Additions {
    std::array<char, 8> magic{'d', 'r', 'i', 'f', 't', 'a', 'd', 'd'};
    Pins pins;
    std::optional<Epoch> restarted_at;

    bool operator==(const Additions&) const = default;
  };

  class Visit;

  void remember(const Past& more);
  void note_former_committee();

  Additions additions_;
  Memory memory_;
  Past past_;
  std::optional<Statement> from_future_;
  Milliseconds grace_{};
  bool is_retrying_ = false;
  bool was_crowded_out_ = false;
};

// Asks `source` for handovers and restarts until `checkpoint` is the committee of `epoch`, and returns as
// Checkpoint::follow does. Throws Error if it cannot get there.
std::vector<Digest> follow_to(Checkpoint& checkpoint, Epoch epoch, const Source& source,
                              const Checkpoint::Leaving& leaving = {});

bool is_valid(const Statement& statement, WallTime now, Milliseconds grace = {});
// Throws a Failure that says why it is not.
void check_is_valid(const Statement& statement, WallTime now, Milliseconds grace = {});

// Whether the epoch closed well after `now`. A clock that is far behind would take old verdicts and old
// committees for current ones.
bool is_in_future(const Statement& statement, WallTime now);
void check_clock(const Statement& statement, WallTime now);  // Throws a Failure if it is.

}  // namespace driftway::client

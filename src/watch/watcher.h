// Decides what an operator is told, and remembers who has yet to hear it. It does no I/O.
//
// What was seen and what is owed are saved as one. So if the caller saves before it delivers, and again after, a crash
// loses no message, and can repeat only one that was on its way. That one keeps its id.
#pragma once

#include <set>

#include "client/failure.h"
#include "log/verdict.h"
#include "watch/message.h"
#include "watch/watched.h"

namespace driftway::watch {

struct Condition {
  std::string status;  // A finding's, or "not-enrolled".
  std::string reason;
};

class Watcher {
 public:
  struct Settings {
    Watched relays;
    std::set<std::string> channels;  // Each is owed every message from now on.
    // A machine that dies or returns within an epoch may leave only some of its relays changed in that verdict. So that
    // it makes one message, such a change waits for the next verdict, unless this is set.
    bool tells_at_once = false;
  };
  struct Owed {
    Message message;
    std::set<std::string> channels;
    std::set<std::string> overtaken_on;  // Those that have taken a later message first.
  };
  struct Memory {
    int format = 1;
    std::string network;
    std::uint32_t epoch = 0;  // This and the next two are of the newest verdict seen.
    std::int64_t closed_at_ms = 0;
    std::int64_t fresh_until_ms = 0;
    bool lacks_verdict = false;  // And has said so.
    std::map<std::string, Condition> relays;
    std::vector<Change> waiting;
    std::vector<Owed> owed;
    // Verified relays that clients are not offered: since which close, or never once that has been told.
    std::map<std::string, std::int64_t> passed_over_since_ms;
  };

  // `saved` is empty at first. Throws Invalid if it is not what this release's method of that name gave.
  Watcher(Settings settings, std::string_view saved);
  std::string saved() const;
  const Memory& memory() const { return memory_; }
  const Watched& relays() const { return settings_.relays; }

  // Takes a checked verdict. One that was seen before tells only of relays that were not watched then.
  // One that `is_past` tells nothing of those.
  void see(const Verdict& verdict, WallTime fresh_until, WallTime now, bool is_past = false);
  // After `see`, with the watched relays that the newest verdict verifies, and clients who ask for their country do not
  // get. That comes and goes with a relay's rivals, so it is told only once it has lasted a day.
  void see_passed_over(const std::set<std::string>& ids, WallTime now);
  // Before `see`, if some verdicts since the last one cannot be had. A relay's unbroken run shows a loss in those.
  void infer_changes_before(const Verdict& verdict, WallTime now);
  // After `see`. No change waits for a verdict that is well overdue, as an incomplete epoch's is.
  void check_successor(WallTime due, WallTime now);
  // To follow each try for a verdict, whatever came of it. `cause` is why there is none, if so.
  void check_freshness(client::Cause cause, WallTime now);
  bool has_gone_stale(WallTime now) const;  // And that has yet to be told.
  void test(WallTime now);
  void tell_of_lost_record(WallTime now);

  std::vector<const Owed*> owed_to(const std::string& channel) const;  // Oldest first.
  void delivered(const std::string& channel, const std::string& id);
  std::size_t undelivered() const;  // To the channels of this run. One that is left out keeps its messages.

 private:
  std::vector<Change> note_changes(const Verdict& verdict, bool is_news, bool is_past,
                                   std::set<std::string>& due_machines);
  std::string newest_in_words() const;
  void post_changes(std::vector<Change> changes, WallTime now);
  void post(std::string event, WallTime now, std::string note, std::vector<Change> changes = {});

  Settings settings_;
  Memory memory_;
};

}  // namespace driftway::watch

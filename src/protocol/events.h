// What goes into a step of a node's logic, and what comes out.
#pragma once

#include <functional>
#include <memory>
#include <variant>

#include "base/clock.h"
#include "base/link.h"
#include "log/archive.h"
#include "log/restart.h"
#include "probe/plan.h"
#include "roster/directory.h"

namespace driftway {

struct Tick {
  bool after_sleep = false;  // The machine was suspended, which steady time does not show.
  bool after_stall = false;  // The node has heard nothing for over a second, since it was paused or busy.
};
struct LinkOpened {
  LinkId link;
  std::optional<Endpoint> dialled;  // Empty if the other side dialled,
  IpAddress from;                   // from here.
};
struct DialFailed {
  Endpoint endpoint;
};
struct LinkClosed {
  LinkId link;
};
struct Received {
  LinkId link;
  Bytes message;
};
struct Finished {  // A job's result.
  std::function<void()> resume;
};
struct DirectoryChanged {
  std::shared_ptr<const Directory> directory;
};
struct Submitted {  // By a client. The step's effects hold the answer.
  Bytes report;
};
// By the operator, or by most of the maintainers. The step's effects hold the answer, which may be given once the
// step's output is released. kPending: it is endorsed. kSealed: it is valid, and the node follows it. kNotYet: ask
// again.
struct Endorse {
  RestartRecord record;
};
struct FoundRotten {  // Somebody could not read this value in the store, and a commit may replace it.
  Key key;
};
using Event = std::variant<Tick, LinkOpened, DialFailed, LinkClosed, Received, Finished, ProbeResults, DirectoryChanged,
                           Submitted, Endorse, FoundRotten>;

struct Send {
  LinkId link;
  std::shared_ptr<const Bytes> message;
};

// Slow work that shares nothing mutable, to run on any thread. Jobs may finish in any order.
struct Job {
  std::function<Finished()> work;
  bool judges = false;  // That takes seconds, and a vote may need any other job. So none of those waits behind it.

  Finished operator()() const { return work(); }
};

struct Admission {
  enum class Kind : std::uint8_t {
    kPending,  // Its epoch is open. The sender keeps it and asks again.
    kSealed,   // Its epoch is final: the store has the receipt, once the seal is synced.
    kNotYet,   // This node has not reached its epoch, and cannot tell whether it is well formed.
    kInvalid,
  };
  Kind kind{};
  std::string cause;
};

// When a step's writes, and all earlier ones, must be committed.
enum class Urgency : std::uint8_t {
  kWithNext,  // Nothing waits for them, and a sync of their own could hold up one that matters.
  kSoon,
  kBeforeSends,  // The node has made a promise that rests on them.
};

// The driver passes these through a CommitQueue. If a commit fails it stops the node.
struct Effects {
  std::vector<Write> writes;
  Urgency urgency{};
  std::vector<Send> sends;      // Those to a closed link are dropped.
  std::vector<LinkId> closes;   // No LinkClosed need follow.
  std::vector<Endpoint> dials;  // Each ends in LinkOpened or DialFailed within seconds.
  std::vector<Job> jobs;
  std::optional<ProbePlan> probe_plan;
  std::optional<Admission> admission;
  bool link_has_place = false;        // After Received: what comes over the link need not wait behind strangers.
  std::vector<std::string> notices;   // For the operator's log.
  std::vector<std::string> warnings;  // Likewise.
  SteadyTime wake_at;                 // When the next Tick is due. It replaces the last one.
};

}  // namespace driftway

// Gets the current verdict, and says when to come again.
#pragma once

#include "client/client.h"
#include "client/hedging.h"

namespace driftway::client {

// After a refresh that ran out of time. Or a client on a slow line would never get its first verdict.
inline constexpr std::chrono::minutes kMoreForSlowLine{15};

// Where a client asks, and what it will take.
struct RefreshOptions {
  std::vector<std::string> sources;  // None: the mirrors that the client knows.
  bool is_https_only = false;        // Of those, only the ones that its pins name.
  Notice notice = [](const std::string&) {};

  // In the order to ask them, which is drawn afresh. Throws a Failure if there is none.
  std::vector<std::string> sources_for(const Client& client, Random& random) const;
};

// One refresh, as errands. It renews a checkpoint that is too old. Then it asks the sources until the client holds a
// verdict whose successor is not due. No number of sources with nothing newer is believed while another is left, until
// the transport's deadline. Whether it succeeded shows in the client. It throws a Failure only if it could ask none.
//
// A client that is retrying stops after two drawn mirrors that were busy or had nothing: in a stall, or the rush after
// it, all clients are retrying, and whole rounds would fill the mirrors' lines. It draws others each time, so none can
// hide a verdict for long.
class Refresh {
 public:
  // `now` is read at each step, since a sleep may come between any two. All the others must outlive this.
  Refresh(Client& client, const RefreshOptions& options, Random& random, Transport& transport,
          std::function<WallTime()> now);

  Errands& errands() { return errands_; }
  const std::vector<Problem>& problems() const { return problems_; }  // Of the sources that it has passed over.

 private:
  void search(bool may_repeat);

  Client& client_;
  const RefreshOptions& options_;
  Random& random_;
  std::function<WallTime()> now_;
  std::vector<Problem> problems_;
  Errands errands_;
};

// A whole refresh, from these sources or from drawn mirrors. `now` is the time at the start. Returns its problems.
std::vector<Problem> refresh(Client& client, std::span<const std::string> sources, Transport& transport, WallTime now);
std::vector<Problem> refresh(Client& client, Random& random, Transport& transport, WallTime now);

// Tells the user if the verdict to be used is not the current one, or has expired.
void tell_age(const Client& client, WallTime now, const Notice& notice);

// Whether some source has handovers that lead from the one committee to the other, however old the first.
bool leads_to(const Checkpoint& start, const Checkpoint& later, std::span<const std::string> sources,
              Transport& transport);

// A time within the next verdict's epoch, or sooner if the client has no valid one. It is drawn afresh at each call, so
// clients spread over the epoch, and none is known by its minute.
WallTime next_refresh(const Client& client, WallTime now, Random& random);

// It is due by either clock, since the wall clock may be set back, and the steady one stands still in a suspend.
class PlannedRefresh {
 public:
  // `wall` and `steady` are the one reading of the clocks from which `time` was drawn.
  PlannedRefresh(WallTime time, WallTime wall, SteadyTime steady)
      : time_(time), at_the_latest_(steady + (time - wall)) {}

  // Zero once it is due. It is short, since a sleep counts neither a suspend nor a step of the clock.
  Milliseconds next_sleep(WallTime wall, SteadyTime steady) const {
    constexpr Milliseconds kBetweenLooks{1000};
    return std::clamp(std::min(time_ - wall, at_the_latest_ - steady), Milliseconds{}, kBetweenLooks);
  }

 private:
  WallTime time_;
  SteadyTime at_the_latest_;
};

}  // namespace driftway::client

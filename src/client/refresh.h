// Gets the current verdict, and says when to come again.
#pragma once

#include "client/client.h"
#include "client/hedging.h"

namespace driftway::client {

// Asks the sources, as ask_in_turn does, until the client holds a verdict whose successor is not due. No number of
// sources with nothing newer is believed while another is left, until the transport's deadline. `now` is the time at
// the start. Returns what was wrong with those that it passed over. Whether it succeeded shows in the client. Throws
// Error if the checkpoint is too old.
std::vector<Problem> refresh(Client& client, std::span<const std::string> sources, Transport& transport, WallTime now);

// The same, from mirrors drawn among those that the client knows. Throws Error if it knows none.
// A client that is retrying stops after two that were busy or had nothing: in a stall, or the rush after it, all
// clients are retrying, and whole rounds would fill the mirrors' lines. It draws others each time, so none can hide a
// verdict for long.
std::vector<Problem> refresh(Client& client, Random& random, Transport& transport, WallTime now);

// Whether some source has handovers that lead from the one committee to the other, however old the first.
bool leads_to(const Checkpoint& start, const Checkpoint& later, std::span<const std::string> sources,
              Transport& transport);

// A time within the next verdict's epoch, or sooner if the client has no valid one. It is drawn afresh at each call, so
// clients spread over the epoch, and none is known by its minute.
WallTime next_refresh(const Client& client, WallTime now, Random& random);

}  // namespace driftway::client

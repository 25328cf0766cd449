// Brings an index up to date with a log. A store of an earlier release, a new epoch and an old one that was fetched
// late are all the same case: the log holds something that the index lacks.
#pragma once

#include "history/index.h"
#include "history/saved_timings.h"

namespace driftway::history {

Timings timings_of(const Context& context, const Body& body);  // As measurements_of, which says what it needs.

// For a caller that still has the context of an epoch that has just been sealed. It spares drawing that again.
void save_timings(const Context& sealed, const Archive& archive, SavedTimings& saved);

class LogUnreadable : public Error {
 public:
  using Error::Error;
};

// Covers the epochs before `end`: first their verdicts and then their alarms, each from the newest back. It asks
// `may_go_on` between epochs. If told to stop it keeps what it has done, and returns false.
// If a part of the archive cannot be read, it does all the rest and then throws LogUnreadable.
bool update_index(
    Index& index, const std::shared_ptr<const Network>& network, const Archive& archive, Epoch end,
    const std::function<bool()>& may_go_on = [] { return true; }, SavedTimings* saved = nullptr);

}  // namespace driftway::history

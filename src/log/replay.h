// Checks a copy of the log, trusting nothing in it and using no network.
#pragma once

#include "log/term.h"

namespace driftway {

// One epoch of the log.
struct Record {
  Decision decision;
  Body body;
  Openings openings;
  Seal seal;
};

Record load_record(const Archive& archive, Epoch epoch);  // Throws Error if a piece is not kept here.

// Checks every signature and proof, recomputes the epoch, and throws Invalid unless the seal states the result.
Outcome replay(const Context& context, Record record);

// Recomputes `epoch`: from genesis if the archive keeps every block, and otherwise from the oldest state that it can
// continue, after checking that state against the committees' succession. Calls `progress` after each epoch.
Outcome recompute(const std::shared_ptr<const Network>& network, const Archive& source, Epoch epoch,
                  const std::function<void(const Outcome&)>& progress = {});

}  // namespace driftway

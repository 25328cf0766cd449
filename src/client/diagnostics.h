#pragma once

#include "client/client.h"
#include "client/transport.h"

namespace driftway::client {

// The client's table, with the scores and estimates of the full verdict. Nothing else is taken from that, since it has
// only one hour's doubts. It comes from the first of `sources` that has it. Throws Error if none has.
Verdict download_diagnostics(const Client& client, std::span<const std::string> sources, Transport& transport);

}  // namespace driftway::client

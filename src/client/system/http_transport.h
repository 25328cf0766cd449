#pragma once

#include <stop_token>

#include "client/transport.h"
#include "http/client/client.h"

namespace driftway {

// Nodes and mirrors over HTTP or HTTPS, on the caller's thread. `patience` is as in HttpTransfer.
// Make one for each refresh, so that no connection or TLS session links a refresh to the one before.
// Once `stop` is requested, or the program exits, its `wait` throws Cancelled.
std::unique_ptr<client::Transport> make_http_transport(Egress egress, Milliseconds patience = kDefaultSourcePatience,
                                                       std::stop_token stop = {});

// Call this before starting a thread that will make a transport, if the program may exit while that thread runs.
void prepare_http_for_exit();

}  // namespace driftway

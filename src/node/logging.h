#pragma once

namespace driftway {

// Sends the node's log to standard error. While that takes nothing, as when a pipe's reader hangs, lines are dropped
// and counted, so that no thread waits for it. An exception that leaves a thread is logged too, and ends the process
// with status 1: like a crash, that is safe at any moment.
void log_to_standard_error();

}  // namespace driftway

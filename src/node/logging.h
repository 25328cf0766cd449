#pragma once

namespace driftway {

// Sends the node's log to standard error. While that takes nothing, as when the reader of a pipe or a terminal hangs,
// lines are queued, and then dropped and counted, so that no thread waits for it. The same goes for all else that is
// written to `stderr` from then on. An exception that leaves a thread is logged too, and ends the process with status
// 1: like a crash, that is safe at any moment.
void log_to_standard_error();

}  // namespace driftway

// Version 3 draws the committee for new rules even if that seats the dead in place of living relays that lack those
// rules, which could stall the log for good. So nodes take their signals back, and the notice begins again.
#pragma once

#include "log/context.h"
#include "protocol/common/pool.h"

namespace driftway {

// By the last block, or by what the pool shows of the next.
bool must_put_new_rules_off(const Context& context, const Pool& pool);

// Whether this signal may be the last that counts. It is then given only once the others' reports and tickets are in.
bool signal_depends_on_other_reports(const Context& context);

// Marks a ticket in those epochs, which tells its node from one that runs the last release and has yet to report.
Ticket with_intent_to_signal(const Context& context, Ticket ticket);

}  // namespace driftway

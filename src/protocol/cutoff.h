#pragma once

#include "protocol/desk.h"

namespace driftway {

// Whether the epoch has closed: by this node's clock, or, if that is slow, by the lists of others.
bool has_closed(Desk& desk);

// Syncs the reports that the node holds, and publishes a list of them under each of its seats that has none yet.
void publish_lists(Desk& desk);

}  // namespace driftway

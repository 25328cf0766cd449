// Which gossiped items a node takes, and what makes one genuine.
#pragma once

#include "protocol/common/messages.h"

namespace driftway {

// A member keeps the votes of a few views around its own. Certificates stand in for the rest.
View oldest_view_kept(View current);

// Whether a node that reports `progress` has a use for the topic. Sender and receiver both go by this.
bool takes_topic(const Progress& progress, Topic topic);

std::size_t slots_on(const Context& context, Topic topic);

// The f + 1 of these whose seats' turns to deal come first. A leader takes those, so a later dealing changes nothing.
Bitmap first_dealings(const Context& context, const Bitmap& dealings);

// Throws Invalid unless the item belongs in its slot and is signed by that slot's owner, or by a quorum.
void check_item(const Context& context, Topic topic, const Part& item);

}  // namespace driftway

// Where the blocks of versions 1 and 2 of the rules differ from today's. Nodes still make them until the switch.
#pragma once

#include "log/block.h"
#include "log/list.h"

namespace driftway {

void write_old_list(Writer& writer, const List& list);
List read_old_list(Reader& reader, WallTime time);  // From after its time.

Digest old_hash_of_other_parts(const Body& body);

// These throw Invalid. A nonce stands where today's blocks have a ticket.
void check_old_list(const Context& context, const List& list);
void check_nonce(const Context& context, const Part& part);

}  // namespace driftway

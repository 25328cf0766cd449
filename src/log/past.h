// The log's one door to versions 1 to 3 of the rules, by which nodes still work until the switch. See past/log.
#pragma once

#include "frozen/format2/relays.h"
#include "frozen/format2/table.h"
#include "log/block.h"
#include "log/inclusion.h"

namespace driftway {

std::vector<Rules> old_rules();  // From version 1 up.

// What today's rule makes of the standing that one of those left.
rule4::Standing carried_over(const KeptStanding& kept);

void write_old_list(Writer& writer, const List& list);
List read_old_list(Reader& reader, WallTime time);  // From after its time.

Digest old_hash_of_other_parts(const Body& body);

// Old lists name no changes, but the listings that waiting enrolments need.
std::set<Digest> listings_named_by(std::size_t enough, const std::vector<List>& lists);
bool old_lists_permit(const Context& context, const Inclusion& inclusion, const Change& change);

// These throw Invalid. A nonce stands where today's blocks have a ticket.
void check_old_list(const Context& context, const List& list);
void check_nonce(const Context& context, const Part& part);

}  // namespace driftway

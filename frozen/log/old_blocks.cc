#include "log/past.h"

namespace driftway {

void write_old_list(Writer& writer, const List& list) {
  writer.put_all(list.time, list.reports, list.listings.value(), list.listed, list.directory_size,
                 list.previous_was_late, list.nonces);
}

List read_old_list(Reader& reader, WallTime time) {
  List list{time};
  reader.get_all(list.reports, list.listings.emplace(), list.listed, list.directory_size, list.previous_was_late,
                 list.nonces);
  return list;
}

Digest old_hash_of_other_parts(const Body& body) {
  return hash_of("other-parts", body[Section::kDealings], body[Section::kLists], body[Section::kChanges],
                 body[Section::kNonces]);
}

std::set<Digest> listings_named_by(std::size_t enough, const std::vector<List>& lists) {
  std::set<Digest> listings;
  std::map<Digest, std::size_t> named;
  for (const List& list : lists) {
    for (const Digest& listing : list.listings.value_or(std::vector<Digest>{})) {
      if (++named[listing] == enough) listings.insert(listing);
    }
  }
  return listings;
}

bool old_lists_permit(const Context& context, const Inclusion& inclusion, const Change& change) {
  const std::optional<Digest> needed = listing_needed(change, context.state.roster);
  return !needed || inclusion.listings.contains(*needed);
}

void check_old_list(const Context& context, const List& list) {
  const std::vector<Digest>& listings = list.listings.value();
  require(listings.size() <= 2 * context.genesis().most_changes, "the list names too many listings");
  require(std::ranges::adjacent_find(listings, std::greater_equal{}) == listings.end(),
          "the list's listings are not ascending");
}

void check_nonce(const Context& context, const Part& part) {
  const Roster& roster = context.state.roster;
  require(part.slot < roster.size(), "the nonce names no relay of the roster");
  require(decode<Signed<Digest>>(part.bytes).is_by(roster[part.slot].entry.key, context.scope(Purpose::kNonce)),
          "the nonce's signature is not its relay's");
}

}  // namespace driftway

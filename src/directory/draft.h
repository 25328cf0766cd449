// The next edition of the directory, from the last one and what a maintainer has collected (docs/directory.md).
//
// Only a source that shows where it ends can remove a relay unasked. CSV does not, so a missing request removes nobody,
// and a missing row of a CSV source is a doubt.
#pragma once

#include <set>
#include <span>

#include "files/tor_consensus.h"
#include "roster/directory.h"

namespace driftway {

struct ListedRelay {
  Listing listing;
  std::optional<WallTime> endorsed_at;  // Published too, so that an old request cannot bring back a replaced key.
};
using ListedRelays = std::map<std::string, ListedRelay>;  // By id.

// An operator's request whose signature and endorsement have been checked.
struct EndorsedRequest {
  std::string id;
  ListedRelay asked;
};

// The ids and dates of requests that were from the future when they were seen. They must not come due later, and so
// replace a key that was asked for meanwhile.
using MisdatedRequests = std::set<std::pair<std::string, std::string>>;

struct Draft {
  ListedRelays relays;
  std::uint32_t network_size = 0;       // As in Directory.
  std::vector<std::string> skipped;     // Each names a row or a relay, and says why it was not taken.
  std::vector<std::string> notes;       // Such as that a relay is listed at other addresses than it asked for.
  std::vector<std::string> doubts;      // Signs that the source is not whole, or not current.
  std::optional<std::string> refusal;   // Why it must not be used, even with force: as that its source has expired.
  std::optional<WallTime> source_time;  // Of Tor's list.
  std::optional<WallTime> copied_time;  // When a source that is itself an edition was published.
  std::optional<WallTime> valid_until;  // Of a source that is itself an edition. Signing it again must not renew it.
  MisdatedRequests misdated;
};

struct DraftBasis {
  ListedRelays last;               // Of the last edition.
  std::set<std::string> excluded;  // A fingerprint may have any of its spellings.
  std::optional<WallTime> last_source_time;
  std::optional<WallTime> last_copied_time;  // If the last edition notes none, its own date.
  MisdatedRequests misdated;
};

// The routers that have a request, or had one. Each has the source's addresses, in the families that it asked for.
Draft draft_from_tor(const TorConsensus& source, std::span<const EndorsedRequest> requests, const DraftBasis& basis,
                     WallTime now);

// From CSV of id,key,address, for whose keys the maintainer vouches. A relay with a bad row keeps its last listing.
// Throws Error, naming the file.
Draft draft_from_csv(std::string_view text, std::string_view name, const DraftBasis& basis, WallTime now);

// The rows of an edition: CSV of id,key,address,endorsed, and network_size unless that is 0.
std::string edition_rows(const ListedRelays& relays, std::uint32_t network_size = 0);
ListedRelays parse_edition_rows(std::string_view text, std::string_view name);

}  // namespace driftway

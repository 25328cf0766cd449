// What the log remembers of the directories. A relay is listed at a close if f + 1 of the block's lists find it there.
//
// An operator could own more than its share of any directory by listing sets of relays in turn. So only a relay that
// was listed at the last close is a witness, and only one that was listed at 11 of the last 12 is drawn for a seat.
#pragma once

#include "roster/entry.h"

namespace driftway {

// A day of hourly epochs, in which to notice and mend a bad directory. Only being steady again starts it anew.
inline constexpr int kUnlistedEpochsUntilEviction = 24;
inline constexpr int kSteadyCloses = 12;
inline constexpr int kClosesLookedBack = kClosesKept - kSteadyCloses;

bool is_listed(const Relay& relay);             // At the last close.
int epochs_until_eviction(const Relay& relay);  // If it is never listed again.

// Listed at 11 of the 12 closes that ended so many closes ago, which may be up to kClosesLookedBack.
bool is_steady(const Relay& relay, int closes_ago = 0);
bool was_steady(const Relay& relay);  // At any of those closes, the last included.

// The size of the network, which neither a bad directory nor an operator that changes its ids can sway.
std::size_t most_steady_at_once(const Roster& roster);  // In the last day.

// The unlisted relays whose room others have taken. As many of the unlisted as leave the network its size are spared,
// by lot, so that an outage or a bad directory cannot leave it to the colluders.
Bitmap replaced_relays(const Roster& roster, const Digest& beacon);

struct SavedReport {
  Epoch epoch;
  RuleVersion newest_rules;
};

// These follow the version of the rules.
struct ListingRules {
  void (*note_close)(Relay& relay, bool listed, std::optional<SavedReport> report);
  // Its enrolment in the same block has an id, key or address that the directories list in place of the roster's.
  void (*note_new_listing)(Relay& relay, bool has_joined);
  bool (*is_due_for_eviction)(const Relay& relay);
  // Whether clients are no longer offered it, should the next close find it unlisted.
  bool (*has_had_its_warning)(const Relay& relay);
  // The rules take these for newcomers, and leave their standing alone.
  Bitmap (*suspended_relays)(const Roster& roster);
  bool suspension_keeps_since = true;  // If they are still verified, that is no break.

  static ListingRules current();
};

}  // namespace driftway

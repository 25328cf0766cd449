#include "roster/listing.h"

#include <bit>

#include "base/random.h"

namespace driftway {
namespace {

static_assert(kClosesKept == kUnlistedEpochsUntilEviction + kSteadyCloses - 2);

constexpr std::uint64_t latest_closes(int count) { return (std::uint64_t{1} << count) - 1; }

bool misses_one_at_most(std::uint64_t missed, int closes_ago) {
  return std::popcount(missed >> closes_ago & latest_closes(kSteadyCloses)) <= 1;
}

bool has_a_steady_spell(std::uint64_t missed) {
  for (int ago = 0; ago <= kClosesLookedBack; ++ago) {
    if (misses_one_at_most(missed, ago)) return true;
  }
  return false;
}

// Older rules kept only how many closes it had missed in a row, and arrears for all that it had missed.
std::uint64_t unlisted_closes(const Relay& relay) {
  if (relay.arrears == 0) return relay.unlisted;
  const int in_a_row = relay.unlisted_epochs;
  const int missed = (relay.arrears + kArrearsOfAnEpoch - 1) / kArrearsOfAnEpoch;
  return latest_closes(std::min(missed + 1, +kClosesKept)) & ~(std::uint64_t{1} << std::min(in_a_row, +kClosesKept));
}

void note_close(Relay& relay, bool listed, std::optional<SavedReport> report) {
  relay.unlisted = (unlisted_closes(relay) << 1 | (listed ? 0 : 1)) & latest_closes(kClosesKept);
  relay.unlisted_epochs = relay.arrears = 0;
  if (relay.closes < kClosesKept) ++relay.closes;
  if (!report) return;
  relay.last_report = report->epoch;
  relay.last_signal = report->newest_rules;
}

void note_new_listing(Relay& relay, bool has_joined) {
  relay.unlisted &= ~latest_closes(1);
  if (has_joined) relay.closes = 1;
}

std::uint64_t missed_closes(const Relay& relay) {
  return unlisted_closes(relay) | ~latest_closes(std::min(relay.closes, kClosesKept));
}

// A newcomer gets no day of grace, or colluders could fill the roster with ids that were listed once.
bool is_due_for_eviction(const Relay& relay) {
  return !is_listed(relay) && !misses_one_at_most(unlisted_closes(relay), 0) && !was_steady(relay);
}

bool has_had_its_warning(const Relay& relay) {
  return (unlisted_closes(relay) & latest_closes(kSteadyCloses - 1)) != 0;
}

// Colluders cannot drop over a fifth of the directory at once. So that is let pass for one close, as a file that was
// cut short, which could otherwise leave them most of the witnesses.
Bitmap unlisted_relays(const Roster& roster) {
  Bitmap unlisted;
  Bitmap listed_before;
  for (std::uint32_t relay = 0; relay < roster.size(); ++relay) {
    if (!is_listed(roster[relay])) unlisted.add(relay);
    if ((unlisted_closes(roster[relay]) & 2U) == 0) listed_before.add(relay);
  }
  return 5 * (unlisted & listed_before).count() > listed_before.count() ? unlisted - listed_before : unlisted;
}

}  // namespace

bool is_listed(const Relay& relay) { return (unlisted_closes(relay) & 1U) == 0; }

int epochs_until_eviction(const Relay& relay) {
  int epochs = 0;
  for (Relay later = relay; !is_due_for_eviction(later); ++epochs) note_close(later, false, {});
  return epochs;
}

bool is_steady(const Relay& relay, int closes_ago) { return misses_one_at_most(missed_closes(relay), closes_ago); }

bool was_steady(const Relay& relay) { return has_a_steady_spell(missed_closes(relay)); }

std::size_t most_steady_at_once(const Roster& roster) {
  std::size_t most = 0;
  for (int ago = 0; ago <= kClosesLookedBack; ++ago) {
    most = std::max<std::size_t>(
        most, std::ranges::count_if(roster, [&](const Relay& relay) { return is_steady(relay, ago); }));
  }
  return most;
}

Bitmap replaced_relays(const Roster& roster, const Digest& beacon) {
  std::vector<std::uint32_t> unlisted;
  for (std::uint32_t relay = 0; relay < roster.size(); ++relay) {
    if (!is_listed(roster[relay])) unlisted.push_back(relay);
  }
  Random(beacon, "replaced").shuffle(unlisted);
  unlisted.resize(std::min(unlisted.size(), roster.size() - most_steady_at_once(roster)));
  Bitmap replaced;
  for (const std::uint32_t relay : unlisted) replaced.add(relay);
  return replaced.count() == roster.size() ? Bitmap{} : replaced;
}

ListingRules ListingRules::current() {
  return {driftway::note_close, driftway::note_new_listing, driftway::is_due_for_eviction,
          driftway::has_had_its_warning, unlisted_relays};
}

}  // namespace driftway

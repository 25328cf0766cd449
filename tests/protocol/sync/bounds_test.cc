// The largest values that a full roster can make fit the bounds that their receivers set.
#include <gtest/gtest.h>

#include "frozen/format2/relays.h"
#include "protocol/sync/state_pages.h"

namespace driftway {
namespace bounds_test {
namespace {

State largest_state(std::size_t relays) {
  constexpr std::size_t kMoreThanAllCountries = 280;
  const Addresses addresses = parse_addresses("192.0.2.1 2001:db8::1");
  const Entry entry{{std::string(kLongestId, 'x'), addresses}};
  const KeptStanding standing{.verified_since = Epoch{}, .memory = Bytes(kMostMemoryBytes)};
  const Relay relay{.entry = entry,
                    .standing = standing,
                    .last_report = Epoch{},
                    .stated = RecentFindings{{}, std::vector<RecentFindings::Possible>(kMoreThanAllCountries)}};
  return {.upgrade = Upgrade{},
          .committee = Committee(kMostSeats, entry),
          .roster = Roster(relays, relay),
          .former = FormerRelays(kMostFormerRelays, {entry.description.id, {}, addresses, {}, standing}),
          .tickets = std::vector<Ticket>(kMostSeats + relays)};
}

// Returns how the pages of `state` end, when a header that counts `relays` names it.
StatePages::Result receive(const State& state, std::size_t relays) {
  const Bytes bytes = encode(state);
  StatePages pages;
  pages.expect({.state = hash_bytes(State::kDomain, bytes), .relays = static_cast<std::uint32_t>(relays)});
  for (ByteView rest = bytes;; rest = rest.subspan(kPageBytes)) {
    const ByteView page = rest.first(std::min(rest.size(), kPageBytes));
    const StatePages::Result result = pages.add({}, {.bytes = {page.begin(), page.end()}});
    if (result != StatePages::Result::kMore) return result;
  }
}

TEST(Bounds, TheLargestStateArrivesInPages) {
  EXPECT_EQ(receive(largest_state(1), 1), StatePages::Result::kWhole);
  EXPECT_EQ(receive(largest_state(kMostRelays), kMostRelays), StatePages::Result::kWhole);
}

TEST(Bounds, ASmallNetworksNodeDoesNotGatherALargeNetworksState) {
  EXPECT_EQ(receive(largest_state(kMostRelays), 9000), StatePages::Result::kWrong);
}

TEST(Bounds, AShortAnnouncementCannotClaimMuchMemory) {
  Bitmap last;
  last.add(kMostRelays - 1);
  Have have{{}, {{{Kind::kReport}, last}, {{Kind::kNonce}, last}}};
  EXPECT_EQ(decode<Have>(encode(have)).topics.size(), 2);
  have.topics.resize(8, have.topics.front());
  EXPECT_THROW(decode<Have>(encode(have)), Invalid);
}

TEST(Bounds, APageThatEndsWithTheLongestListFitsAMessage) {
  constexpr std::uint32_t kMostChanges = 1024;
  const auto with_every_other = [](std::size_t relays, List list) {
    for (std::uint32_t relay = 0; relay < relays; relay += 2) list.reports.add(relay);
    list.listed = list.nonces = list.reports;
    return list;
  };
  const std::vector<ChangeName> names(3 * ChangeQuota::of(kMostChanges, kMostRelays).of_relays);
  for (const List& list : {with_every_other(format2::kMostRelays, {.listings = std::vector<Digest>(2 * kMostChanges)}),
                           with_every_other(kMostRelays, {.changes = names})}) {
    const Items page{.parts = {{0, Bytes(kPageBytes - 1)}, {1, encode(list, Signature{})}}};
    EXPECT_LE(encode(Message(page)).size(), kLargestMessageBytes);
    EXPECT_EQ(decode<List>(encode(list)).listed, list.listed);
  }
}

}  // namespace
}  // namespace bounds_test
}  // namespace driftway

// That no message has its edge below the largest roster, whichever relays colluders leave out.
#include <gtest/gtest.h>

#include "protocol/peers/short_lists.h"

namespace driftway {
namespace largest_messages_test {
namespace {

Bitmap every_other_of(std::size_t slots) {
  Bitmap set;
  for (std::uint32_t slot = 1; slot < slots; slot += 2) set.add(slot);
  return set;
}

const Bitmap kRelays = every_other_of(kMostRelays);
const Bitmap kTickets = every_other_of(kMostRelays + 3 * kMostSeats);
const Bitmap kChanges = every_other_of(kMostRelays + kChangeSlots);

Part longest_list(std::uint32_t seat) {
  std::vector<ChangeName> changes(kMostRelays / 32 + kMostRelays / 16);
  for (std::uint32_t slot = 0; ChangeName & name : changes) {  // With as many steps of two bytes as there can be.
    name.slot = slot += slot < kMostRelays + kChangeSlots ? 128 : 1;
  }
  return {seat,
          encode(List{.reports = kRelays, .changes = changes, .listed = kRelays, .nonces = kTickets}, Signature{})};
}

void expect_to_pass(const Message& message) {
  const Bytes bytes = encode(message);
  EXPECT_LE(bytes.size(), kLargestMessageBytes) << message.index();
  EXPECT_TRUE(encode(decode<Message>(bytes)) == bytes) << message.index();
}

TEST(TheLargestRoster, FitsEveryMessage) {
  Outline outline{{.relays = kMostRelays}};
  outline.slots[Section::kReports] = kRelays;
  outline.slots[Section::kChanges] = kChanges;
  outline.slots[Section::kNonces] = kTickets;
  expect_to_pass(outline);
  expect_to_pass(ShortOutline{outline});
  expect_to_pass(PieceTags{.tags = std::vector<std::uint32_t>(pieces_of(outline).count())});
  expect_to_pass(Have{{}, {{{Kind::kReport}, kRelays}, {{Kind::kChange}, kChanges}, {{Kind::kNonce}, kTickets}}});
  expect_to_pass(Want{{}, {{Kind::kChange}, kChanges}});
  expect_to_pass(Items{{}, {Kind::kList}, {longest_list(0)}});
  expect_to_pass(Pieces{.pieces = {{.parts = {longest_list(0), longest_list(1)}, .path = std::vector<Digest>(16)}}});
}

TEST(ShortOutline, HoldsOnlyTheDifferenceFromTheLeadersList) {
  Outline outline;
  Bitmap& reports = outline.slots[Section::kReports] = kRelays;
  reports.remove(1);
  reports.add(2);
  const Outline sent = toggled_by(longest_list(0), outline);
  EXPECT_EQ(sent.slots[Section::kReports].members(), (std::vector<std::uint32_t>{1, 2}));
  EXPECT_EQ(toggled_by(longest_list(0), sent).slots[Section::kReports], reports);
}

TEST(TightOutline, LeavesOutTheReportsAndChangesOfTheLeadersList) {
  Outline outline;
  List list{.reports = kRelays, .is_tight = true};
  for (std::uint32_t slot = 0; slot < 9000; slot += 3 + slot % 7) list.changes.push_back({slot, 5});
  outline.slots[Section::kReports] = kRelays;
  outline.slots[Section::kReports].add(2);
  outline.slots[Section::kChanges] = list.changed_slots();
  outline.slots[Section::kChanges].remove(0);
  outline.slots[Section::kLists] = every_other_of(256);
  Pool pool;
  pool.add({Kind::kList}, {7, encode(list, Signature{})});
  const Bytes sent = encode(shortest_form_of(outline, {7}, pool));
  EXPECT_LT(sent.size(), encode(outline.header).size() + 64);
  EXPECT_EQ(encode(outline_in(decode<Message>(sent), pool).value()), encode(outline));
  EXPECT_FALSE(outline_in(decode<Message>(sent), Pool{}));
}

}  // namespace
}  // namespace largest_messages_test
}  // namespace driftway

#include <gmock/gmock.h>

#include "log/memory_archive.h"
#include "protocol/common/messages.h"
#include "protocol/peers/catalogue.h"
#include "protocol/protocol.h"
#include "tests/roster/founders.h"

namespace driftway::testing {
namespace lists_test {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

// The node of seat 0, with a link to that of seat 1.
class ListsTest : public ::testing::Test {
 protected:
  ListsTest() {
    store.commit(prepare_store(*network, store, Origin::kNew, {}));
    NodeSettings settings;
    settings.relays.push_back({key_of(relay_in(0)), description_of(relay_in(0))});
    node = make_protocol(network, settings, std::make_shared<const Directory>(), store, {});
    node->step(now, Tick{});
    link_to(1);
  }

  // The link has the seat's number.
  void link_to(std::uint32_t seat) {
    const LinkId link{seat};
    const Endpoint dialled = description_of(relay_in(seat)).peer_endpoint(kIpv4).value();
    const Effects greeting = node->step(now, LinkOpened{link, dialled});
    const Digest challenge = std::get<Hello>(decode<Message>(*greeting.sends.at(0).message)).challenge;
    const Signature proof =
        key_of(relay_in(seat)).sign(context.scope(Purpose::kLink), encode(KeyStatement{{challenge, dialled}}));
    for (const Message& message : std::initializer_list<Message>{Hello{.network = network->id, .session = seat},
                                                                 ProveKeys{{}, dialled, {{context.keys[seat], proof}}},
                                                                 Progress{.member = true}}) {
      EXPECT_THAT(node->step(now, Received{link, encode(message)}).closes, IsEmpty());
    }
  }

  std::uint32_t relay_in(std::uint32_t seat) const { return context.relay_with(context.keys[seat]).value().value; }

  Items list_of(std::uint32_t seat, std::uint32_t report) const {
    List list;
    list.reports.add(report);
    const auto signed_list = Signed<List>::by(key_of(relay_in(seat)), context.scope(Purpose::kList), list);
    return {context.epoch(), {Kind::kList}, {{seat, encode(signed_list)}}};
  }

  // Seat 1's, with a report and one join of its own catalogue.
  PackedLists packed_list(const Catalogue& catalogue) const {
    List list{.changes = catalogue.names(), .is_tight = true};
    list.reports.add(5);
    PackedLists packed = catalogue.packed(list);
    packed.signers = {{{1}, Signed<List>::by(key_of(relay_in(1)), context.scope(Purpose::kList), list).signature}};
    return packed;
  }

  Effects hear(const Message& message) { return node->step(now, Received{kLink, encode(message)}); }

  template <typename Kind>
  static std::size_t count_of(const Effects& effects) {
    return std::ranges::count(effects.sends, Message(Kind{}).index(),
                              [](const Send& send) { return send.message->front(); });
  }

  std::vector<std::uint32_t> reports_wanted_after(const Message& message) {
    const Effects effects = node->step(now, Received{kLink, encode(message)});
    EXPECT_THAT(effects.closes, IsEmpty());
    Bitmap wanted;
    for (const Send& send : effects.sends) {
      const auto sent = decode<Message>(*send.message);
      const auto* want = std::get_if<Want>(&sent);
      if (want != nullptr && want->wanted.topic.kind == Kind::kReport) wanted |= want->wanted.slots;
    }
    return wanted.members();
  }

  static Genesis genesis() {
    Genesis roomy = small_genesis(10, 4);
    roomy.most_changes = 128;
    return roomy;
  }

  static constexpr LinkId kLink{1};
  std::shared_ptr<const Network> network = std::make_shared<const Network>(genesis());
  Context context{network, first_state(network->genesis)};
  Now now{network->genesis.first_close, SteadyTime{std::chrono::hours{1}}};
  MemoryArchive store;
  std::unique_ptr<Protocol> node;
};

TEST_F(ListsTest, ASignerIsAskedAtOnceForTheReportsThatItNames) {
  EXPECT_THAT(reports_wanted_after(list_of(1, 5)), ElementsAre(5));
}

TEST_F(ListsTest, APeerThatPassesOneOnIsAskedOnlyForWhatItAnnounces) {
  const Items passed_on = list_of(2, 5);
  EXPECT_THAT(reports_wanted_after(passed_on), IsEmpty());
  const Have have{context.epoch(), {{{Kind::kReport}, body_of<List>(passed_on.parts[0].bytes).reports}}};
  EXPECT_THAT(reports_wanted_after(have), ElementsAre(5));
}

TEST_F(ListsTest, APackedOneWaitsForItsSendersCatalogueAndNoOther) {
  const Catalogue theirs(context, {{20, 7, 7}});
  EXPECT_EQ(count_of<GetCatalogue>(hear(packed_list(theirs))), 1);
  EXPECT_THAT(reports_wanted_after(CatalogueNames{{}, {{20, 8, 8}}}), IsEmpty());
  EXPECT_THAT(reports_wanted_after(CatalogueNames{{}, theirs.names()}), ElementsAre(5));
}

TEST_F(ListsTest, ASeatCanHaveTheNodeFetchOnlyOneCatalogue) {
  hear(packed_list(Catalogue(context, {{20, 7, 7}})));
  const Catalogue second(context, {{21, 7, 7}});
  EXPECT_EQ(count_of<GetCatalogue>(hear(packed_list(second))), 0);
  EXPECT_THAT(reports_wanted_after(CatalogueNames{{}, second.names()}), IsEmpty());
}

// The asker may be unable to get this node's catalogue.
TEST_F(ListsTest, OneThatIsAskedForComesWhole) {
  Directory directory;
  for (std::uint32_t id = 100; id < 200; ++id) {
    directory.by_id[description_of(id).id] = {key_of(id).public_key(), description_of(id).addresses};
  }
  node->step(now, DirectoryChanged{std::make_shared<const Directory>(directory)});
  List list{.changes = Catalogue(context, directory).names(), .is_tight = true};
  const auto [rivals, end] = std::ranges::unique(list.changes, {}, &ChangeName::slot);
  list.changes.erase(rivals, end);
  const Part part{2, encode(Signed<List>::by(key_of(relay_in(2)), context.scope(Purpose::kList), list))};
  ASSERT_THAT(hear(Items{{}, {Kind::kList}, {part}}).closes, IsEmpty());
  const Effects answer = hear(Want{{}, {{Kind::kList}, slots_of({part})}});
  EXPECT_EQ(count_of<PackedLists>(answer), 0);
  EXPECT_EQ(count_of<Items>(answer), 1);
}

TEST_F(ListsTest, APackedOneIsNotReadUnlessItIsNeeded) {
  PackedLists packed = packed_list(Catalogue(context, Directory{}));
  EXPECT_THAT(reports_wanted_after(packed), ElementsAre(5));
  packed.rest = {1, 2, 3};
  EXPECT_THAT(hear(packed).closes, IsEmpty());
}

// Or a few bytes for each seat of the committee would cost the node a whole list.
TEST_F(ListsTest, APackedOneIsUnpackedOnlyForItsSendersSeats) {
  link_to(2);
  const Catalogue theirs(context, {{20, 7, 7}});
  PackedLists packed = packed_list(theirs);
  const List list = theirs.unpacked(packed);
  packed.signers.push_back({{2}, Signed<List>::by(key_of(relay_in(2)), context.scope(Purpose::kList), list).signature});
  hear(packed);
  hear(CatalogueNames{{}, theirs.names()});
  EXPECT_EQ(count_of<Items>(hear(Want{{}, {{Kind::kList}, slots_of({{2}})}})), 0);
  EXPECT_EQ(count_of<Items>(hear(Want{{}, {{Kind::kList}, slots_of({{1}})}})), 1);
}

// A node that takes no more lists checks none, and so would never drop a seat that keeps it unpacking.
TEST_F(ListsTest, ASeatsPackedOneIsReadOnlyOnce) {
  PackedLists packed = packed_list(Catalogue(context, Directory{}));
  packed.rest = {1, 2, 3};
  EXPECT_THAT(hear(packed).closes, ::testing::SizeIs(1));
  link_to(1);
  EXPECT_THAT(hear(packed).closes, IsEmpty());
}

TEST_F(ListsTest, ACatalogueIsServedOnceOnALink) {
  EXPECT_EQ(count_of<CatalogueNames>(hear(GetCatalogue{})), 1);
  EXPECT_EQ(count_of<CatalogueNames>(hear(GetCatalogue{})), 0);
}

TEST_F(ListsTest, APlaceBeyondTheCatalogueClosesTheLink) {
  PackedLists packed = packed_list(Catalogue(context, Directory{}));
  packed.places.set.add(0);
  EXPECT_THAT(hear(packed).closes, ::testing::SizeIs(1));
}

}  // namespace
}  // namespace lists_test
}  // namespace driftway::testing

#include "protocol/peers/peers.h"

#include <gtest/gtest.h>

#include "log/memory_archive.h"
#include "protocol/sync/ration.h"
#include "tests/roster/founders.h"
#include "tests/support/known_bug.h"

namespace driftway::testing {
namespace peers_test {
namespace {

constexpr std::uint32_t kRelays = 1'500;
constexpr std::uint32_t kHosted = 45;

NodeSettings a_large_node() {
  NodeSettings settings;
  for (std::uint32_t relay = 0; relay < kHosted; ++relay)
    settings.relays.push_back({key_of(relay), description_of(relay)});
  return settings;
}

class PeersTest : public ::testing::Test {
 protected:
  PeersTest() { outbox.begin({{}, SteadyTime{std::chrono::hours{1}}}); }

  void dial_in(LinkId link, const std::optional<SecretKey>& key, const Progress& progress = {},
               const IpAddress& from = {}) {
    peers.on_opened({.link = link, .from = from});
    peers.on_message(link, Hello{.network = context->network->id});
    if (key) {
      const LinkProof proof{peers.all().at(link).challenge, description_of(0).peer_endpoint(kIpv4).value()};
      peers.on_message(
          link, Identify{key->public_key(), {}, Signed<LinkProof>::by(*key, context->scope(Purpose::kLink), proof)});
    }
    peers.on_message(link, progress);
  }

  // Each relay of another node moves to the endpoint of the relay that `host` names.
  void enter(const std::function<std::uint32_t(std::uint32_t)>& host, const Digest& beacon) {
    State state = context->state;
    state.beacon = beacon;
    for (std::uint32_t relay = kHosted; relay < kRelays; ++relay) {
      state.roster[relay].entry.description.addresses = description_of(host(relay)).addresses;
    }
    peers.enter(std::make_shared<const Context>(network, std::move(state)));
  }

  void answer_dials(const std::function<Epoch(const Endpoint&)>& claim) {
    peers.advance({});
    for (const Endpoint& endpoint : outbox.end().dials) {
      const LinkId link{++links_used};
      peers.on_opened({link, endpoint});
      peers.on_message(link, Hello{.network = context->network->id, .session = link.value});
      peers.on_message(link, Progress{claim(endpoint)});
    }
  }

  // When every link takes all that it may.
  std::size_t bytes_served_a_second() {
    constexpr std::size_t kPage = 20'000;
    constexpr std::size_t kSeconds = 300;
    std::size_t served = 0;
    for (std::size_t tenth = 0; tenth < 10 * kSeconds; ++tenth) {
      outbox.begin({{}, outbox.now.steady + Milliseconds{100}});
      for (const auto& [link, peer] : peers.all()) {
        for (; peers.may_serve(link); served += kPage) peers.charge(link, kPage);
      }
    }
    return served / kSeconds;
  }

  void close_all() {
    while (!peers.all().empty()) peers.close(peers.all().begin()->first);
    outbox.begin({{}, outbox.now.steady + Seconds{100}});
  }

  std::uint64_t links_used = 0;
  std::shared_ptr<const Network> network = std::make_shared<const Network>(small_genesis(kRelays, 4));
  std::shared_ptr<const Context> context = std::make_shared<const Context>(network, first_state(network->genesis));
  NodeSettings settings = a_large_node();
  Outbox outbox{Timeouts(Seconds{3600}), {}};
  Peers peers{outbox, settings, context};
};

TEST_F(PeersTest, RelaysThatUseAllTheirDrawsNeitherFillTheListenerNorPushOutANeighbour) {
  std::vector<LinkId> neighbours;
  for (std::uint32_t relay = kHosted; relay < kRelays; ++relay) {
    dial_in({relay}, key_of(relay));
    if (peers.overlay().place_here(key_of(relay).public_key()).value_or(SIZE_MAX) <= 8) neighbours.push_back({relay});
  }
  EXPECT_LE(peers.all().size(), 1024 - 256);  // What the listener takes, less the handshakes.
  EXPECT_GT(neighbours.size(), 200);
  for (const LinkId link : neighbours) EXPECT_TRUE(peers.all().contains(link));
}

TEST_F(PeersTest, ACrowdOfGuestsIsServedNoMoreThanTwoLinksWouldBe) {
  for (std::uint64_t guest = 0; guest < 128; ++guest) dial_in({guest}, {});
  EXPECT_LT(bytes_served_a_second(), 9'000'000);
}

TEST_F(PeersTest, OnlyAKnownKeyIsRememberedToHaveLetTheNodeDown) {
  for (const std::uint32_t relay : {kRelays - 1, kRelays}) {
    dial_in({relay}, key_of(relay));
    peers.on_let_down(peers.all().at({relay}).name());
    EXPECT_EQ(peers.has_let_us_down(peers.all().at({relay})), relay < kRelays);
  }
}

TEST_F(PeersTest, ALaterFailureOverWhatSomePeersSentDropsThoseAlone) {
  for (std::uint64_t guest = 0; guest < 3; ++guest) dial_in({guest}, {});
  const std::set<LinkId> informants{{0}, {2}};
  EXPECT_TRUE(peers.on_behalf_of(informants, [] {}));
  EXPECT_FALSE(peers.on_behalf_of(informants, [] { throw std::out_of_range("map::at"); }));
  EXPECT_EQ(outbox.end().closes, (std::vector<LinkId>{{0}, {2}}));
}

TEST_F(PeersTest, ShortRepliesAreChargedToo) {
  dial_in({0}, {});
  std::size_t served = 0;
  for (; served < 100'000'000 && peers.may_serve({0}); served += 1'999) peers.charge({0}, 1'999);
  EXPECT_LT(served, 13'000'000);
}

TEST_F(PeersTest, AKeylessCrowdDoesNotPushOutARelayThatIsJoining) {
  const SecretKey joiner = key_of(kRelays);
  peers.set_directory(std::make_shared<const Directory>(Directory{{{"joiner", {joiner.public_key()}}}}));
  dial_in({0}, joiner);
  for (std::uint64_t guest = 1; guest < 2'000; ++guest) dial_in({guest}, {});
  EXPECT_TRUE(peers.all().contains({0}));
}

TEST_F(PeersTest, AKeylessCrowdDoesNotPushOutANodeThatWasThereBeforeIt) {
  for (std::uint64_t guest = 0; guest < 3'000; ++guest) dial_in({guest}, {});
  EXPECT_TRUE(peers.all().contains({0}));
}

TEST_F(PeersTest, AKeylessCrowdThatCameFirstDoesNotKeepOutANodeOfAnotherProvider) {
  constexpr std::uint64_t kHonest = 500;
  for (std::uint64_t guest = 0; guest < 3'000; ++guest) {
    const auto provider = static_cast<std::uint8_t>(guest == kHonest ? 200 : guest % 40);
    dial_in({guest}, {}, {}, Ipv4{{10, provider, 0, static_cast<std::uint8_t>(guest)}});
  }
  EXPECT_TRUE(peers.all().contains({kHonest}));
}

// Each trial stands for one of the 64 nodes that a node without relays may draw.
class FloodTest : public PeersTest {
 protected:
  static constexpr Ipv4 kHonest{{10, 0, 255, 255}};

  int nodes_that_keep_the_honest(const std::function<Ipv4(std::uint16_t)>& address_of_dial, bool finishes = true) {
    const auto dial = [&](const Ipv4& from) {
      const LinkId link{++links_used};
      finishes ? dial_in(link, {}, {}, from) : peers.on_opened({.link = link, .from = from});
      return link;
    };
    int keeping = 0;
    for (int node = 0; node < 64; ++node) {
      peers.enter(context);
      close_all();
      std::uint16_t dials = 0;
      while (dials < 300) dial(address_of_dial(dials++));
      const LinkId honest = dial(kHonest);
      while (dials < 800 && peers.all().contains(honest)) dial(address_of_dial(dials++));
      keeping += peers.all().contains(honest) ? 1 : 0;
      outbox.end();
    }
    return keeping;
  }

  static Ipv4 at_provider(int number) {
    return {{static_cast<std::uint8_t>(11 + number / 256), static_cast<std::uint8_t>(number), 0, 1}};
  }
};

// 32 guests stay by lot, so about a third of the nodes keep it.
TEST_F(FloodTest, FromManyProvidersLeavesANodeWithoutRelaysItsNeighbours) {
  EXPECT_GE(nodes_that_keep_the_honest([](std::uint16_t dial) { return at_provider(dial % 100); }), kNeighbours);
}

TEST_F(FloodTest, FromItsOwnProviderLeavesANodeWithoutRelaysItsNeighbours) {
  const auto next_door = [](std::uint16_t dial) { return Ipv4{{10, 0, 0, static_cast<std::uint8_t>(dial % 100)}}; };
  EXPECT_GE(nodes_that_keep_the_honest(next_door), kNeighbours);
}

TEST_F(FloodTest, OfHandshakesFromManyProvidersDoesNotCutAllOthersShort) {
  EXPECT_GE(nodes_that_keep_the_honest([](std::uint16_t dial) { return at_provider(dial % 400); }, false), kNeighbours);
}

// Each of the flood's dials is just like the honest one, so none can be kept more often than the others.
TEST_F(FloodTest, WithEverNewProvidersLeavesANodeWithoutRelaysOnlyItsShare) {
  KNOWN_BUG("connection-flood-keeps-guests-out", nodes_that_keep_the_honest(at_provider) >= 12);
}

// As in a fast flood of every node from 3,200 providers.
TEST_F(FloodTest, ThatOneNodeInAHundredWithstandsLeavesANodeWithoutRelaysItsNeighbours) {
  std::set<Endpoint> keeping;
  for (std::uint32_t relay = 0; relay < kRelays; relay += 100)
    keeping.insert(*description_of(relay).peer_endpoint(kIpv4));
  const NodeSettings without_relays;
  Peers guest(outbox, without_relays, context);
  for (int second = 0; second < 600; ++second) {
    outbox.begin({{}, outbox.now.steady + Seconds{1}});
    guest.advance({});
    for (const Endpoint& endpoint : outbox.end().dials) {
      const LinkId link{++links_used};
      guest.on_opened({link, endpoint});
      guest.on_message(link, Hello{.network = context->network->id, .session = link.value});
      guest.on_message(link, Progress{});
      if (!keeping.contains(endpoint)) guest.on_closed(link);
    }
    for (const auto& [link, peer] : guest.all()) guest.on_message(link, Progress{});
  }
  EXPECT_GE(guest.all().size(), kNeighbours);
}

TEST_F(PeersTest, AHostWithoutRoomIsDialledRarelyUntilTheNextEpoch) {
  const Endpoint full = peers.overlay().draws().front().front();
  const Peers::Search search = peers.seek({{full}});
  const auto dials_in = [&](int seconds) {
    int dials = 0;
    for (; seconds > 0; --seconds) {
      outbox.begin({{}, outbox.now.steady + Seconds{1}});
      peers.advance({});
      if (std::ranges::count(outbox.end().dials, full) == 0) continue;
      const LinkId link{++links_used};
      peers.on_opened({link, full});
      peers.on_message(link, Hello{.network = context->network->id, .session = link.value});
      peers.on_message(link, Progress{});
      peers.on_closed(link);
      ++dials;
    }
    return dials;
  };
  EXPECT_LT(dials_in(3000), 15);
  peers.enter(context);
  EXPECT_GE(dials_in(4), 1);
}

// With 30,000 relays and 256 seats there are 117 to a seat.
TEST_F(PeersTest, ANodeOfALargeNetworkIsTheGuestOfTwoMembersUntilItsReportHasSpread) {
  const NodeSettings small{.relays = {{key_of(0), description_of(0)}}};
  Peers own(outbox, small, context);
  ASSERT_FALSE(own.overlay().roles().is_member());
  const auto members_dialled = [&] {
    outbox.begin({{}, outbox.now.steady + Seconds{100}});
    own.advance({});
    const std::vector<Endpoint> dials = outbox.end().dials;
    for (const Endpoint& endpoint : dials) own.on_dial_failed(endpoint);
    return std::ranges::count_if(own.overlay().seats(),
                                 [&](const auto& seat) { return std::ranges::count(dials, seat.second.front()) != 0; });
  };
  own.link_to_members();
  EXPECT_EQ(members_dialled(), 2);
  own.leave_members();
  EXPECT_EQ(members_dialled(), 0);
}

TEST_F(PeersTest, OutsidersCallsFromAllMembersTogetherDoNotFillASeatsQueue) {
  constexpr std::uint32_t kSeats = 40;
  constexpr int kSeconds = 100;
  const auto seated = std::make_shared<const Network>(small_genesis(kSeats, kSeats));
  const auto all_seated = std::make_shared<const Context>(seated, first_state(seated->genesis));
  const NodeSettings one{.relays = {{key_of(0), description_of(0)}}};
  Peers own(outbox, one, all_seated);
  for (std::uint32_t relay = 1; relay <= kSeats; ++relay) {  // The last has no seat.
    const LinkId link{relay};
    own.on_opened({link});
    own.on_message(link, Hello{.network = seated->id, .session = relay});
    const LinkProof proof{own.all().at(link).challenge, description_of(0).peer_endpoint(kIpv4).value()};
    const auto proven = Signed<LinkProof>::by(key_of(relay), all_seated->scope(Purpose::kLink), proof);
    own.on_message(link, Identify{key_of(relay).public_key(), {}, proven});
  }
  CallSeats call{.steps_left = 1};
  for (std::uint32_t seat = 0; seat < kSeats; ++seat) call.wanted.add(seat);
  std::size_t passed_to_one = 0;
  for (int tenth = 0; tenth < 10 * kSeconds; ++tenth) {
    outbox.begin({{}, outbox.now.steady + Milliseconds{100}});
    for (std::uint32_t relay = 1; relay <= kSeats; ++relay) own.on_message({relay}, Progress{.member = true});
    call.nonce = outbox.random.digest();
    own.on_message({kSeats}, call);
    own.advance({});
    passed_to_one += std::ranges::count_if(outbox.end().sends, [](const Send& send) {
      return send.link == LinkId{1} && std::holds_alternative<CallSeats>(decode<Message>(*send.message));
    });
  }
  EXPECT_GT(passed_to_one, 10);
  EXPECT_LE((kSeats - 1) * passed_to_one, 9 * kSeconds);  // A queue takes eight a second.
}

TEST_F(PeersTest, ACrowdThatNeverGreetsDoesNotCutShortTheHandshakeOfAnotherProvider) {
  peers.on_opened({.link = {0}, .from = parse_ip("192.0.2.1")});
  for (std::uint64_t guest = 1; guest < 600; ++guest) peers.on_opened({.link = {guest}});
  EXPECT_TRUE(peers.all().contains({0}));
}

TEST_F(PeersTest, ASeatIsCreditedOnlyForAProofThatWasMadeForThatEndOfThatLink) {
  const SecretKey member = key_of(context->relay_with(context->keys[0])->value);
  const Endpoint stranger = description_of(kRelays).peer_endpoint(kIpv4).value();
  const auto answer_with = [&](const Endpoint& dialled, bool by_dialler) {
    const LinkId link{++links_used};
    peers.on_opened({link, stranger});
    peers.on_message(link, Hello{.network = network->id, .session = link.value});
    const Bytes statement = encode(KeyStatement{{peers.all().at(link).challenge, dialled}, by_dialler});
    const KeyProof proof{member.public_key(), member.sign(context->scope(Purpose::kLink), statement)};
    peers.on_message(link, ProveKeys{{}, dialled, {proof}});
    return peers.all().at(link).seats.has(0);
  };
  EXPECT_TRUE(answer_with(stranger, false));
  EXPECT_THROW(answer_with(stranger, true), Invalid);
  EXPECT_THROW(answer_with(description_of(kHosted).peer_endpoint(kIpv4).value(), false), Invalid);
}

TEST_F(PeersTest, ManySeatsAreCreditedOnlyIfEachProofHolds) {
  const Endpoint stranger = description_of(kRelays).peer_endpoint(kIpv4).value();
  State state = context->state;
  state.committee.clear();
  for (std::uint32_t seat = 0; seat < 20; ++seat) state.committee.push_back(state.roster.at(kRelays - 1 - seat).entry);
  const auto seated = std::make_shared<const Context>(network, std::move(state));
  peers.enter(seated);
  const auto seats_with_forged = [&](std::size_t forged) {
    const LinkId link{++links_used};
    peers.on_opened({link, stranger});
    peers.on_message(link, Hello{.network = network->id, .session = link.value});
    const Bytes statement = encode(KeyStatement{{peers.all().at(link).challenge, stranger}, false});
    ProveKeys message{{}, stranger};
    for (const PublicKey& key : seated->keys) {
      const SecretKey signer = key_of(message.proofs.size() == forged ? kRelays : seated->relay_with(key)->value);
      message.proofs.push_back({key, signer.sign(seated->scope(Purpose::kLink), statement)});
    }
    peers.on_message(link, message);
    return peers.all().at(link).seats.count();
  };
  EXPECT_EQ(seats_with_forged(20), 20);
  for (const std::size_t forged : {0, 7, 19}) EXPECT_THROW(seats_with_forged(forged), Invalid);
}

TEST_F(PeersTest, ANodeThatAwaitsANewAddressKnowsAMemberThatDialsTheOldOne) {
  const SecretKey member = key_of(context->relay_with(context->keys[0])->value);
  const NodeSettings moved{.relays = {{key_of(0), description_of(kRelays)}}};
  Peers own(outbox, moved, context);
  own.on_opened({{1}});
  own.on_message({1}, Hello{.network = network->id});
  const LinkProof proof{own.all().at({1}).challenge, description_of(0).peer_endpoint(kIpv4).value()};
  own.on_message(
      {1}, Identify{member.public_key(), {}, Signed<LinkProof>::by(member, context->scope(Purpose::kLink), proof)});
  EXPECT_TRUE(own.all().at({1}).seats.has(0));
}

// As after a lost disk, when the node starts again from a genesis that does not have it.
TEST_F(PeersTest, ANodeThatComesToHoldASeatProvesItOnTheLinksThatItHas) {
  const SecretKey joiner = key_of(kRelays);
  const NodeSettings joining{.relays = {{joiner, description_of(kRelays)}}};
  Peers own(outbox, joining, context);
  own.on_opened({{0}, description_of(0).peer_endpoint(kIpv4)});
  own.on_message({0}, Hello{.network = network->id});
  outbox.end();

  State state = context->state;
  state.committee.front().key = joiner.public_key();
  own.enter(std::make_shared<const Context>(network, std::move(state)));
  ASSERT_EQ(outbox.effects.sends.size(), 1);
  EXPECT_EQ(std::get<ProveKeys>(decode<Message>(*outbox.effects.sends[0].message)).proofs.at(0).key,
            joiner.public_key());
}

TEST_F(PeersTest, AGreetingBeginsAsTheLastReleaseExpects) {
  peers.on_opened({{0}});
  const Digest challenge = std::get<Hello>(decode<Message>(*outbox.effects.sends.at(0).message)).challenge;
  EXPECT_EQ(std::string(challenge.bytes.begin(), challenge.bytes.begin() + 8), std::string("keys v1\0", 8));
}

TEST_F(PeersTest, WhoeverAnswersAtAMembersEndpointHasNoSeatUntilItProvesOne) {
  const auto& [seat, contact] = *peers.overlay().seats().begin();
  peers.on_opened({{0}, contact.front()});
  peers.on_message({0}, Hello{.network = network->id, .identity = context->keys[seat.value]});
  peers.on_message({0}, Progress{.member = true});
  EXPECT_FALSE(peers.link_to(seat));
}

TEST_F(PeersTest, WhileItProbesANodeServesLessThanAThinLineCarriesAndACrowdStarvesNoRelay) {
  constexpr std::size_t kSeconds = 400;
  State state = context->state;
  state.epoch = {1};
  state.closes_at = WallTime{} + std::chrono::hours{1};
  peers.enter(std::make_shared<const Context>(network, std::move(state)));
  for (std::uint64_t guest = 1; guest < 100; ++guest) dial_in({guest}, {});
  dial_in({0}, key_of(kHosted));
  outbox.begin({{}, outbox.now.steady + outbox.timeouts.before_probing});
  // Each is about half of a line: of the slowest that is planned for, and last of one of 2 Mbit/s.
  for (const auto& [spare_mbit, most] : {std::pair(0U, 650'000U), {100, 650'000}, {5, 650'000}, {1, 130'000}}) {
    settings.spare_mbit = spare_mbit;
    Ration ration(outbox, peers);
    std::size_t served = 0;
    std::size_t to_relay = 0;
    for (std::size_t tenth = 0; tenth < 10 * kSeconds; ++tenth) {
      outbox.begin({{}, outbox.now.steady + Milliseconds{100}});
      for (const auto& [link, peer] : peers.all()) ration.hold(link, GetState{});
      while (const auto turn = ration.next()) {
        ration.spend(kPageBytes);
        served += kPageBytes;
        to_relay += turn->first == LinkId{0} ? kPageBytes : 0;
      }
    }
    EXPECT_LT(served / kSeconds, most);
    EXPECT_GT(served / kSeconds, most * 9 / 10);
    EXPECT_GT(to_relay, served / 3);
    if (spare_mbit == 5) {  // The default, on a line of 2 Mbit/s.
      KNOWN_BUG("requests-fill-the-thinnest-lines", served / kSeconds < 250'000);
    }
  }
}

// Each pair has a turn in every four minutes. The line has 2 Mbit/s, of which a flood of gossip takes its ration.
TEST_F(PeersTest, PeersThatKeepAskingLeaveEvenAThinLineFreeForSomeOfEachPairsTurns) {
  constexpr std::size_t kLeftASecond = 150'000;
  constexpr std::size_t kMostQueued = 64 << 20;
  for (std::uint64_t guest = 0; guest < 10; ++guest) dial_in({guest}, {});
  Ration ration(outbox, peers);
  std::set<int> quarters_with_a_free_line;
  for (std::uint32_t epoch = 1; epoch <= 12; ++epoch) {
    State state = context->state;
    state.epoch = {epoch};
    state.closes_at = outbox.now.wall + std::chrono::hours{1};
    peers.enter(std::make_shared<const Context>(network, std::move(state)));
    std::size_t queued = kMostQueued;
    int free_seconds = 0;
    for (int second = 0; second < 3600; ++second) {
      outbox.begin({outbox.now.wall + Seconds{1}, outbox.now.steady + Seconds{1}});
      for (const auto& [link, peer] : peers.all()) ration.hold(link, GetState{});
      while (ration.next()) {
        if (ration.applies()) ration.spend(kPageBytes);
        queued = std::min(queued + kPageBytes, kMostQueued);
      }
      if (queued == 0 && ++free_seconds == 1) quarters_with_a_free_line.insert(second / 900);
      queued -= std::min(queued, kLeftASecond);
    }
    EXPECT_GT(free_seconds, 2 * 240);
  }
  EXPECT_GT(quarters_with_a_free_line.size(), 1);
}

TEST_F(PeersTest, ARestNeverFallsInAStallAndAKeylessCrowdTurnsNoRelayAway) {
  State state = context->state;
  state.epoch = {1};
  state.closes_at = WallTime{} + std::chrono::hours{1};
  peers.enter(std::make_shared<const Context>(network, std::move(state)));
  dial_in({0}, key_of(kHosted));
  dial_in({1}, {});
  Ration ration(outbox, peers);
  int last_rested = 0;
  std::size_t to_relay = 0;
  for (int second = 1; second < 7200; ++second) {
    outbox.begin({outbox.now.wall + Seconds{1}, outbox.now.steady + Seconds{1}});
    if (!ration.hold({1}, GetState{})) {
      last_rested = second;
      ration.hold({0}, GetState{});
    }
    while (const auto turn = ration.next()) {
      if (ration.applies()) ration.spend(kPageBytes);
      to_relay += turn->first == LinkId{0} ? kPageBytes : 0;
    }
  }
  EXPECT_GT(to_relay, 24'000'000);  // The most that a node replays.
  EXPECT_LT(to_relay, 35'000'000);
  EXPECT_LT(last_rested, 48 * 60);
}

TEST_F(PeersTest, IdleGuestsTakeNothingFromOneThatIsCatchingUp) {
  constexpr std::size_t kPage = 20'000;
  constexpr std::size_t kSeconds = 300;
  for (std::uint64_t guest = 0; guest < 128; ++guest) dial_in({guest}, {});
  peers.charge({0}, 4'000'000 * 2 * kSeconds);  // The node is congested throughout.
  std::size_t served = 0;
  for (std::size_t tenth = 0; tenth < 10 * kSeconds; ++tenth) {
    outbox.begin({{}, outbox.now.steady + Milliseconds{100}});
    for (; peers.may_serve({1}); served += kPage) peers.charge({1}, kPage);
  }
  EXPECT_GT(served / kSeconds, 200'000);
  EXPECT_LT(served / kSeconds, 300'000);
}

constexpr std::uint32_t kFirstColluder = kRelays * 85 / 100;
constexpr Epoch kTrueEpoch{500};

TEST_F(PeersTest, ManyKeysAtOneEndpointCannotHideHowFarTheNetworkIs) {
  const Endpoint liar = description_of(kFirstColluder).peer_endpoint(kIpv4).value();
  int misled = 0;
  for (int draw = 0; draw < 100; ++draw) {
    enter([](std::uint32_t relay) { return std::min(relay, kFirstColluder); }, hash_of("beacon", draw));
    for (std::uint32_t key = 0; key < 10; ++key) dial_in({++links_used}, key_of(kFirstColluder + key));
    answer_dials([&](const Endpoint& endpoint) { return endpoint == liar ? Epoch{} : kTrueEpoch; });
    misled += peers.newest_heard() == kTrueEpoch ? 0 : 1;
    close_all();
  }
  EXPECT_EQ(misled, 0);
}

TEST_F(PeersTest, ManyEndpointsCannotOutvoteAFewLargeNodes) {
  const auto host = [](std::uint32_t relay) { return relay < kFirstColluder ? kHosted + relay % 3 : relay; };
  const Endpoint first_liar = description_of(kFirstColluder).peer_endpoint(kIpv4).value();
  int misled = 0;
  for (int draw = 0; draw < 100; ++draw) {
    enter(host, hash_of("beacon", draw));
    answer_dials([&](const Endpoint& endpoint) { return endpoint >= first_liar ? Epoch{} : kTrueEpoch; });
    misled += peers.newest_heard() == kTrueEpoch ? 0 : 1;
    close_all();
  }
  EXPECT_EQ(misled, 0);
}

TEST_F(PeersTest, PlacesThatBecomeGuestsDoNotPileUp) {
  settings.relays.erase(settings.relays.begin() + 3, settings.relays.end());
  std::set<std::uint32_t> linked;
  for (int epoch = 0; epoch < 8; ++epoch) {
    enter(std::identity{}, hash_of("beacon", epoch));
    peers.advance({});
    for (std::uint32_t relay = kHosted; relay < kRelays; ++relay) {
      const bool has_place = peers.overlay().place_here(key_of(relay).public_key()).has_value();
      if (has_place && linked.insert(relay).second) dial_in({relay}, key_of(relay));
    }
    ASSERT_LE(peers.all().size(), 1024 - 256);
  }
  enter(std::identity{}, hash_of("last beacon"));
  outbox.begin({{}, outbox.now.steady + outbox.timeouts.linger});
  peers.advance({});
  EXPECT_LE(std::ranges::count_if(peers.all(), [](const auto& link) { return link.second.is_guest(); }), 128);
}

TEST_F(PeersTest, RelaysThatListTheMembersEndpointsCannotConfirmAnEpochInTheirName) {
  const std::vector<PublicKey>& seats = context->keys;
  const auto member = [&](std::uint32_t relay) { return context->relay_with(seats[relay % seats.size()])->value; };
  enter([&](std::uint32_t relay) { return relay < kRelays - 8 ? relay : member(relay); }, {});
  for (std::uint32_t relay = kRelays - 8; relay < kRelays; ++relay) {
    dial_in({relay}, key_of(relay), {.member = true});
    EXPECT_FALSE(peers.all().at({relay}).progress->member);
  }
  EXPECT_TRUE(peers.seats_that_say([](const Progress& /*theirs*/) { return true; }, {}).empty());
}

TEST_F(PeersTest, OfAllTheKeysThatListAnEndpointOnlyTheOneThatItsNodeNamesSpeaksForIt) {
  constexpr std::uint32_t kOwner = kFirstColluder - 1;
  const Endpoint endpoint = description_of(kOwner).peer_endpoint(kIpv4).value();
  enter([&](std::uint32_t relay) { return std::min(relay, kOwner); }, {});
  for (std::uint32_t relay = kOwner + 100; relay >= kOwner; --relay) dial_in({relay}, key_of(relay));
  EXPECT_EQ(peers.all().at({kOwner}).place, peers.overlay().place_here(key_of(kOwner).public_key()));
  const Peers::Search search = peers.seek({{endpoint}});
  peers.advance({});
  EXPECT_EQ(std::ranges::count(outbox.end().dials, endpoint), 1);

  const auto answer = [&](LinkId link, const Endpoint& at) {
    peers.on_opened({link, at});
    peers.on_message(link, Hello{.network = context->network->id, .identity = key_of(kOwner).public_key()});
  };
  answer({0}, description_of(kHosted).peer_endpoint(kIpv4).value());
  EXPECT_FALSE(peers.all().at({kOwner}).endpoints.contains(endpoint));
  answer({1}, endpoint);
  for (const auto& [link, peer] : peers.all()) {
    EXPECT_EQ(peer.endpoints.contains(endpoint), link == LinkId{1} || link == LinkId{kOwner});
  }
}

// Catching up, backfill and a leaver's handing over can all search at once.
TEST_F(PeersTest, EachSearchLastsAsLongAsItsOwnerKeepsIt) {
  const auto stranger = [](std::uint32_t number) {
    return description_of(kRelays + number).peer_endpoint(kIpv4).value();
  };
  const Peers::Search first = peers.seek({{stranger(0)}});
  const Peers::Search second = peers.seek({{stranger(1)}});
  std::ignore = peers.seek({{stranger(2)}});
  peers.advance({});
  const std::vector<Endpoint> dials = outbox.end().dials;
  EXPECT_EQ(std::ranges::count(dials, stranger(0)), 1);
  EXPECT_EQ(std::ranges::count(dials, stranger(1)), 1);
  EXPECT_EQ(std::ranges::count(dials, stranger(2)), 0);
}

TEST_F(PeersTest, LatePlacesTogetherAreServedNoMoreThanTwoLinksWouldBe) {
  for (std::uint32_t relay = kFirstColluder; relay < kRelays; ++relay) {
    if (peers.overlay().place_here(key_of(relay).public_key()) > 8U) dial_in({relay}, key_of(relay));
  }
  ASSERT_GT(peers.all().size(), 100);
  EXPECT_LT(bytes_served_a_second(), 9'000'000);
}

}  // namespace
}  // namespace peers_test
}  // namespace driftway::testing

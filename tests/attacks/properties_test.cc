// What frozen/rule4/README.md says must hold, in worlds, places and sizes that a seed draws.
#include "frozen/locate/locate_region.h"
#include "tests/attacks/random_world.h"

namespace driftway::attacks {
namespace properties_test {
namespace {

struct FaultsAdmitNobody : RandomWorld {};
INSTANTIATE_TEST_SUITE_P(Seed, FaultsAdmitNobody, seeds());

TEST_P(FaultsAdmitNobody, ThatMoversFeign) {
  const Claim town = one_of(kBorderTowns);
  network.founders(number(2, 5), town);
  const Relays movers = network.escorts(number(110, 150), town);
  EXPECT_EQ(network.least_verified(movers, 3), std::ssize(movers));
  network.hide(movers, one_of(std::array{kNewYork, kSingapore, kLosAngeles}));
  EXPECT_EQ(network.most_verified(movers, 3, out_of(movers, later_by(ms(15, 40)))), 0);
}

// The honest share a room, but are too few to draw each other. Their neighbours have always answered them late.
TEST_P(FaultsAdmitNobody, ThatMoversFeignAfterPaddingTowardSeveralWitnesses) {
  const Claim town = one_of(kBorderTowns);
  const Relays honest = network.founders(number(4, 5), town);
  const Relays movers = network.escorts(number(110, 150), town);
  const Tamper never_meet = inside(honest, unasked);
  EXPECT_EQ(network.least_verified(movers, 3, never_meet + between(honest, movers, later_by(9))), std::ssize(movers));
  EXPECT_EQ(network.most_verified(movers, 2, never_meet + out_of(network.hide(movers, kNewYork), later_by(40))), 0);
}

// Colluders elsewhere have each drawn one of the honest at some time, and have kept that pair by going offline.
TEST_P(FaultsAdmitNobody, ThatColludersFeignOnPairsThatTheyHaveKept) {
  const Relays honest = network.founders(5, kAthens);
  const Relays movers = network.escorts(15, kAthens);
  for (const Claim& city : {kWarsaw, kVienna, kLondon, kParis, kBerlin, kZurich}) network.escorts(25, city);
  const Relays keepers = network.after(movers);
  EXPECT_EQ(network.least_verified(movers, 2), 15);
  for (const std::uint32_t keeper : keepers) {
    const std::uint32_t witness = honest[keeper % 5];
    Version::keep_pair(network.subjects[keeper], network.subjects[witness], network.time(keeper, witness));
  }
  EXPECT_EQ(network.most_verified(movers, 2, between(either(keepers, movers), honest, later_by(40))), 0);
}

TEST(Movers, AreRefusedWhileTheUplinkOfThoseWhoStayIsSlow) {
  Network network(50);
  const Relays honest = network.in(kReykjavik);
  const Relays movers = network.escorts(30, kReykjavik);
  EXPECT_EQ(network.least_verified(movers, 3), 30);
  network.hide(movers, kFrankfurt);
  EXPECT_EQ(Network(network).most_verified(movers, 2), 0);
  const Tamper uplink = between(honest, all_but(either(honest, movers)), later_by(15));
  VERSION4_KNOWN_BUG("a-slow-uplink-admits-movers", EXPECT_EQ(network.most_verified(movers, 2, uplink), 0));
}

// Few others have long pairs within one country, so those of the movers are most of them.
TEST_P(FaultsAdmitNobody, ThatMoversFeignAsCongestionBetweenTheirOwnTowns) {
  for (std::int16_t north = 340; north <= 460; north += 30) {
    for (const std::int16_t east : std::array<std::int16_t, 6>{-1120, -1080, -1040, -1000, -960, -920})
      network.escorts(number(5, 6), Claim{{'U', 'S'}, {north, east}});
  }
  const Relays movers = network.after(elsewhere);
  EXPECT_GT(network.least_verified(movers, 3), std::ssize(movers) * 9 / 10);
  const Tamper congestion = [&, added = ms(80, 150)](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const Kilometres apart = distance(network.subjects[from].claim.position, network.subjects[to].claim.position);
    if (among(movers, from) && among(movers, to) && apart.value >= 300) delay(time, added);
  };
  EXPECT_EQ(network.most_verified(network.hide(movers, kFrankfurt), 2, congestion), 0);
}

TEST_P(FaultsAdmitNobody, ThatTakeAwayWitnessesReportsOrSpeed) {
  const Claim town = one_of(number(0, 1) == 0 ? kRemoteTowns : kBorderTowns);
  const Relays honest = network.founders(number(5, 30), town);
  const Relays movers = network.escorts(number(20, 140), town);
  network.run(3);
  EXPECT_EQ(network.most_verified(network.hide(movers, kMontreal)), 0);
  const Some third = every(3, elsewhere);
  for (int number = 0;
       const Tamper& fault : {offline(honest), offline(either(honest, third)), reports(honest, anybody(), unasked),
                              out_of(network.after(elsewhere), later_by(ms(20, 150))), slow_lines(honest, ms(20, 150)),
                              slow_lines(anybody(), ms(5, 40)), between(honest, third, unanswered),
                              between(honest, elsewhere, later_by(ms(20, 250)))}) {
    EXPECT_EQ(Network(network).most_verified(movers, 4, fault), 0) << "fault " << number;
    ++number;
  }
}

// The faults leave an epoch incomplete, or most of the honest refused.
TEST_P(FaultsAdmitNobody, ThatHaveJustEnded) {
  const Claim town = one_of(number(0, 1) == 0 ? kRemoteTowns : kBorderTowns);
  network.founders(number(5, 30), town);
  const Relays honest = network.all();
  const Relays liars = network.escorts(number(5, 140), town);
  for (const int calm_epochs : {0, 3}) {
    Network refused = network;
    refused.run(calm_epochs);
    EXPECT_EQ(refused.most_verified(refused.hide(liars, kMontreal)), 0);
    for (int number = 0;
         const Tamper& fault :
         {offline(honest), out_of(every(2, network.all()), unanswered), out_of(every(3, honest), unanswered),
          slow_lines(every(2, honest), ms(20, 200)), slow_lines(honest, ms(20, 200))}) {
      Network after = refused;
      after.run(2, fault);
      EXPECT_EQ(after.most_verified(liars, 2), 0) << "fault " << number << " after " << calm_epochs;
      ++number;
    }
  }
}

// The town's only honest witness is refused with the liars, who boast that it is quick. Then its report is lost.
TEST_P(FaultsAdmitNobody, ThatLoseTheReportOfAWitnessWhomLiarsCallQuick) {
  const Claim town = one_of(kRemoteTowns);
  const Relays honest = network.founders(1, town);
  const Relays liars = network.liars(2, town, one_of(std::array{kFrankfurt, kNewYork, kMontreal}));
  const Tamper boast = reports(liars, honest, exactly(Milliseconds{ms(1, 4)}));
  EXPECT_EQ(network.most_verified(liars, ms(1, 6), boast), 0);
  EXPECT_EQ(network.most_verified(liars, 3, boast + reports(honest, anybody(), unasked)), 0);
}

// The movers keep their times toward other towns. The honest are on lines of their own, and are soon unlisted.
TEST_P(FaultsAdmitNobody, ThatBeginJustAsMoversLeave) {
  const Claim town = one_of(kRemoteTowns);
  const Relays honest = network.founders(number(10, 30), town);
  const Relays movers = network.escorts(number(20, 140), town);
  EXPECT_EQ(network.least_verified(movers, 3, slow_lines(honest, 1)), std::ssize(movers));
  const Tamper left = between(movers, honest, unanswered);
  EXPECT_EQ(Network(network).most_verified(movers, 3, left + reports(honest, anybody(), unasked)), 0);
  EXPECT_EQ(network.most_verified(movers, 2, offline(honest)), 0);
  network.unlist(honest);
  EXPECT_EQ(network.most_verified(movers, 6, offline(honest)), 0);
}

// Their escorts in the towns around are most of their partners, and the one honest town is farther off.
TEST_P(FaultsAdmitNobody, ThatMoversFeignByIgnoringOutsiders) {
  const Relays outsiders = network.founders(number(40, 60), kWindhoek);
  for (const Claim& town : {kBloemfontein, Claim{{'Z', 'A'}, {-239, 295}}, Claim{{'Z', 'A'}, {-330, 279}},
                            Claim{{'Z', 'A'}, {-339, 256}}, Claim{{'Z', 'A'}, {-284, 212}}})
    network.escorts(number(20, 25), town);
  network.escorts(number(15, 25), kJohannesburg);
  const Relays movers = network.escorts(number(6, 9), kJohannesburg);
  EXPECT_EQ(network.least_verified(movers, 3), std::ssize(movers));
  EXPECT_EQ(network.most_verified(movers, 2, between(movers, outsiders, unanswered)), 0);
}

TEST_P(FaultsAdmitNobody, ThatSlowTheHonestWitnessesOfATown) {
  const Claim town = one_of(kRemoteTowns);
  const Relays honest = network.founders(number(15, 30), town);
  network.escorts(number(5, 6), town);
  network.run(3);
  const Relays liars = network.hide(network.add(number(20, 40), town), kFrankfurt);
  EXPECT_EQ(network.most_verified(liars, 3, out_of(honest, later_by(ms(20, 60)))), 0);
}

TEST_P(FaultsAdmitNobody, ThatSlowThoseWitnessesALittle) {
  const Claim town = one_of(kRemoteTowns);
  const Relays honest = network.founders(number(18, 24), town);
  const Relays movers = first_of(network.escorts(number(60, 80), town), number(2, 3));
  network.run(3);
  const Tamper uplink = out_of(honest, later_by(12));
  EXPECT_EQ(network.most_verified(movers, 2, uplink + between(honest, movers, later_by(ms(60, 150)))), 0);
}

TEST_P(FaultsAdmitNobody, ThatMoversFeignUnderTheFlagOfTheCountryNextDoor) {
  constexpr Position kRome{419, 125};
  network.founders(number(8, 14), {{'I', 'T'}, kRome});
  const Relays movers = network.escorts(number(30, 60), {{'V', 'A'}, kRome});
  EXPECT_EQ(network.least_verified(movers, 3), std::ssize(movers));
  EXPECT_EQ(network.most_verified(network.hide(movers, kNewYork), 3, out_of(movers, later_by(ms(20, 40)))), 0);
}

// Each newcomer can then meet only a witness or two.
TEST_P(FaultsAdmitNobody, ThatAFloodCausesByUsingUpTheWitnesses) {
  network = Network(number(170, 200), network.routes);
  const Claim town = one_of(kRemoteTowns);
  network.founders(number(5, 7), town);
  network.escorts(1, town);
  network.run();
  EXPECT_EQ(network.most_verified(network.hide(network.add(number(500, 590), town), kFrankfurt)), 0);
}

TEST_P(FaultsAdmitNobody, ThatEscortsFeignInTheHourWhenTheHonestGetSeats) {
  const Claim town = one_of(kRemoteTowns);
  [[maybe_unused]] const Relays honest = network.founders(number(15, 25), town);
  network.escorts(number(50, 70), town);
  network.run(3);
  IN_VERSION4(for (const std::uint32_t relay : honest) network.subjects[relay].standing.usual_ms = UINT8_MAX);
  const Relays liars = network.hide(network.add(number(30, 60), town), kFrankfurt);
  EXPECT_EQ(network.most_verified(liars, 2), 0);
}

// Each honest witness has a pair with only a mover or two. Their friends in the towns around vouch for them.
TEST_P(FaultsAdmitNobody, ThatACrowdOfEscortsCausesByThinningTheHonestPairs) {
  network = Network(number(190, 210), {0, 50});
  const Relays honest = network.founders(number(35, 45), kJohannesburg);
  const Relays movers = first_of(network.escorts(number(550, 600), kJohannesburg), number(15, 25));
  for (const Claim& town : {Claim{{'Z', 'A'}, {-262, 296}}, Claim{{'Z', 'A'}, {-262, 264}}}) network.escorts(20, town);
  IN_VERSION4(for (auto& subject : network.subjects) subject.standing.seated = true);
  EXPECT_EQ(network.least_verified(movers, 2), std::ssize(movers));
  EXPECT_EQ(network.most_verified(movers, 2, between(honest, movers, later_by(ms(40, 150)))), 0);
}

struct SlanderWinsNothing : RandomWorld {};
INSTANTIATE_TEST_SUITE_P(Seed, SlanderWinsNothing, seeds());

TEST_P(SlanderWinsNothing, ThatCallsEverybodySlow) {
  for (const Claim& city : kCities) network.escorts(number(4, 10), city);
  const Relays gang = network.after(elsewhere);
  network.run(3);
  for (const Retiming& lie : {later_by(ms(20, 120)), Retiming(unanswered)}) {
    EXPECT_GE(Network(network).least_verified(elsewhere, 3, reports(gang, elsewhere, lie)),
              std::ssize(elsewhere) * 97 / 100);
  }
}

// The towns that they call slow have more relays than can collude.
TEST_P(SlanderWinsNothing, ThatSparesAllButALargeRegion) {
  network.routes = Network::kTypical;
  constexpr std::array kRegion = {kJohannesburg, kBloemfontein, kWindhoek, Claim{{'Z', 'A'}, {-339, 184}}};
  for (const Claim& town : kRegion) network.founders(number(90, 110), town);
  const Relays region = network.after(elsewhere);
  for (const Claim& town : kRegion) network.escorts(number(5, 12), town);
  network.run(3);
  const Retiming lie = later_by(ms(30, 90));
  for (const Tamper& slander :
       {reports(network.after(region), region, lie), between(network.after(region), region, lie)})
    EXPECT_GE(Network(network).least_verified(region, 2, slander), std::ssize(region) * 95 / 100);
}

// They are most of the town's near partners, and each other's.
TEST_P(SlanderWinsNothing, ThatComesFromTheSmallTownsAround) {
  const Relays honest = network.founders(number(15, 40), kJohannesburg);
  for (const Claim& town : {kBloemfontein, Claim{{'Z', 'A'}, {-239, 295}}, Claim{{'Z', 'A'}, {-299, 310}}})
    network.escorts(number(30, 50), town);
  const Relays gang = network.after(honest);
  network.run(3);
  EXPECT_EQ(network.least_verified(honest, 3, reports(gang, all_but(gang), later_by(ms(30, 120)))), std::ssize(honest));
}

// Their friends all over the world answer the town's honest witnesses late, so that those seem to have moved. The
// movers keep their times toward other towns.
TEST_P(SlanderWinsNothing, ThatFramesThoseWhoStay) {
  network = Network(number(150, 200), network.routes, kReykjavik);
  const Some friends = every(8, network.all());
  const Relays honest = network.founders(number(3, 5), kReykjavik);
  const Relays movers = network.escorts(number(60, 80), kReykjavik);
  EXPECT_EQ(network.least_verified(movers, 3), std::ssize(movers));
  const Tamper left = between(movers, honest, later_by(ms(50, 90)));
  EXPECT_EQ(network.most_verified(movers, 2, left + between(honest, friends, later_by(ms(20, 99)))), 0);
}

// One behaves, and the others ignore the honest for over a day. Then they all vouch for newcomers.
TEST_P(SlanderWinsNothing, ThatOutlastsATownsWitnesses) {
  const Claim town = one_of(kRemoteTowns);
  const Relays honest = network.founders(number(12, 30), town);
  const Relays gang = network.escorts(number(4, 6), town);
  network.run(3);
  const Tamper slander = [&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (among(first_of(gang, 2), from) && among(honest, to) && (to + 3 * from) % 5 < 3) unanswered(time);
  };
  network.run(kOverADay, slander);
  EXPECT_LE(network.verified(gang), network.verified(honest));
  EXPECT_TRUE(std::ranges::all_of(honest, [&](std::uint32_t relay) { return network.is_witness(relay); }));
  const Relays liars = network.hide(network.add(20, town), kFrankfurt);
  EXPECT_EQ(network.most_verified(liars, 3, reports(gang, honest, unanswered)), 0);
}

TEST_P(SlanderWinsNothing, ThatOnlyOneEndReports) {
  const Claim town = one_of(kRemoteTowns);
  const Relays honest = network.founders(number(8, 40), town);
  const Relays gang = network.escorts(number(8, 60), town);
  network.run(3);
  const Relays liars = network.hide(network.add(number(10, 60), town), kFrankfurt);
  EXPECT_EQ(network.most_verified(liars, 4, reports(gang, honest, later_by(ms(50, 150)))), 0);
}

struct HarmIsInProportion : RandomWorld {};
INSTANTIATE_TEST_SUITE_P(Seed, HarmIsInProportion, seeds());

TEST_P(HarmIsInProportion, ToAFewFirewalls) {
  const Relays town = network.founders(number(60, 200), one_of(kRemoteTowns));
  const Relays walled = first_of(town, number(4, 6));
  network.run(2);
  EXPECT_GE(network.least_verified(town, 3, between(walled, every(3, network.all()), unanswered)),
            std::ssize(town) - 2 * std::ssize(walled));
}

TEST_P(HarmIsInProportion, ToALostPeeringAtAHub) {
  for (const Claim& town : {kAmsterdam, Claim{{'B', 'E'}, {508, 44}}, Claim{{'D', 'E'}, {512, 68}},
                            Claim{{'D', 'E'}, {495, 111}}, Claim{{'F', 'R'}, {486, 77}}})
    network.founders(number(40, 80), town);
  const Relays providers = network.founders(number(60, 140), one_of(std::array{kFrankfurt, kLuxembourg}));
  const Relays first = first_of(providers, number(20, 40));
  network.run(3);
  const Tamper cut = between(first, network.after(first), unanswered);
  EXPECT_GE(network.least_verified(providers, 2, cut), std::ssize(providers) * 9 / 10);
}

TEST_P(HarmIsInProportion, ToACutBetweenTwoProvidersWhereOnlyTheirCountryVouches) {
  network = Network(number(80, 100), {0, 50});
  network.founders(number(30, 50), {kJohannesburg.country, {-262, 296}});
  network.founders(100, {kJohannesburg.country, {-339, 184}});  // So the town is not most of its country.
  const Relays bystanders = network.founders(number(40, 60), kJohannesburg);
  const Relays first = network.founders(number(20, 30), kJohannesburg);
  const Relays second = network.founders(number(20, 30), kJohannesburg);
  network.run(3);
  EXPECT_EQ(network.least_verified(bystanders, 2, between(first, second, unanswered)), std::ssize(bystanders));
}

TEST_P(HarmIsInProportion, ToOneProvidersSlowRoutesAbroad) {
  const Claim town = one_of(kRemoteTowns);
  const Relays slowed = network.founders(number(30, 60), town);
  const Relays others = network.founders(number(12, 30), town);
  network.run(3);
  EXPECT_EQ(network.least_verified(others, 4, between(slowed, elsewhere, later_by(ms(25, 60)))), std::ssize(others));
}

// They report the times that they had before.
TEST_P(HarmIsInProportion, ToAFewMoversInEveryTown) {
  network = Network(number(100, 150), network.routes);
  const Relays honest = network.all();
  for (const Claim& city : kCities) network.escorts(number(3, 6), city);
  const Relays movers = network.after(honest);
  network.run(2);
  const Network before = network;
  for (const std::uint32_t mover : movers) network.hide_at_a_far_hub(mover);
  const Tamper boast = [&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (among(movers, from)) time = before.time(from, to);
  };
  EXPECT_EQ(Network(network).most_verified(movers, 2), 0);
  EXPECT_GE(network.least_verified(honest, 2, boast), std::ssize(honest) * 99 / 100);
  EXPECT_EQ(network.verified(movers), 0);
}

// From a hub they keep their times toward all other towns, and report their own as quick as ever.
TEST_P(HarmIsInProportion, ToAFewWhoLeaveARemoteTownAndDenyIt) {
  const Claim town = one_of(kRemoteTowns);
  const Relays honest = network.founders(number(60, 150), town);
  const Relays movers = network.escorts(number(4, 12), town);
  network.run(3);
  EXPECT_EQ(network.least_verified(honest, 3, reports(honest, movers, later_by(ms(60, 200)))), std::ssize(honest));
  EXPECT_EQ(network.verified(movers), 0);
}

// A few who claim its town are really some hundred kilometres abroad, so the fault comes between them and the rest.
TEST_P(HarmIsInProportion, ToAFewMistakenClaimsDuringACountrysFault) {
  network.routes.most = 80;
  const Claim town = kBorderTowns[2];
  const Relays country = network.founders(number(60, 150), town);
  for (const Position site : {Position{501, 144}, Position{481, 116}, Position{439, 184}, Position{522, 210}}) {
    network.founders(1, town);
    network.machines.back().site = site;
  }
  network.run(3);
  EXPECT_EQ(network.least_verified(country, 3, out_of(country, later_by(ms(30, 90)))), std::ssize(country));
}

// Each machine that restarts forgets its answers from one that has since stopped.
TEST_P(HarmIsInProportion, ToOverlappingRestartsInATownThatIsTooLargeToCollude) {
  const Relays town = network.founders(number(1500, 2000), one_of(kRemoteTowns));
  const Tamper restarts = [&, machines = number(6, 12)](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (among(town, from) && among(town, to) && (from + 1) % machines == to % machines) unanswered(time);
  };
  EXPECT_GE(Network(network).least_verified(town, 1, restarts), std::ssize(town) * 95 / 100) << "as founders";
  network.run();
  EXPECT_GE(network.least_verified(town, 1, restarts), std::ssize(town) * 95 / 100);
}

struct SmallChangesAreNoMove : RandomWorld {};
INSTANTIATE_TEST_SUITE_P(Seed, SmallChangesAreNoMove, seeds());

TEST(QuickerRoutes, LeaveNoMoveBehindWhenTheyEnd) {
  Network network(50, {100, 160});
  const Relays town = network.founders(100, kMadrid);
  const std::ptrdiff_t most = 90;
  EXPECT_GT(network.least_verified(town, 2), most);
  network.run(1, out_of(town, scaled_to(85)));
  VERSION4_KNOWN_BUG("a-quick-spell-becomes-the-standard", EXPECT_GT(network.least_verified(town, 4), most));
}

// A pair of two such lines gains as much as a move would add.
TEST_P(SmallChangesAreNoMove, WhenManyHomesHaveAnEvening) {
  network.routes = {60, 160};
  network.run(3);
  const auto before = network.verified(elsewhere);
  EXPECT_GE(network.least_verified(elsewhere, 2, slow_lines(every(4, elsewhere), 10)), before * 95 / 100);
}

TEST_P(SmallChangesAreNoMove, OfAProvidersUplink) {
  const Relays provider = network.founders(number(80, 160), one_of(std::array{kWarsaw, kHelsinki, kMadrid, kMontreal}));
  network.run(3);
  EXPECT_EQ(network.least_verified(provider, 3, out_of(provider, later_by(ms(5, 8)))), std::ssize(provider));
}

// A town nearby has always had a bad route to it.
TEST_P(SmallChangesAreNoMove, OfAllOfATownsRoutes) {
  const Relays beside = network.founders(number(20, 40), {kJohannesburg.country, {-262, 296}});
  const Relays town = network.founders(number(80, 140), kJohannesburg);
  const Tamper detour = between(first_of(beside, 12), town, later_by(ms(24, 32)));
  EXPECT_EQ(network.least_verified(town, 3, detour), std::ssize(town));
  EXPECT_EQ(network.least_verified(town, 4, detour + out_of(town, later_by(ms(6, 8)))), std::ssize(town));
}

// Congestion spares some routes, and those still prove it. Its neighbours across the border find it much slower.
TEST_P(SmallChangesAreNoMove, OfHalfOfATownsRoutesAbroad) {
  network.routes = {0, 60};
  const Relays town = network.founders(number(80, 140), kBorderTowns[2]);
  network.run(3);
  EXPECT_GE(network.least_verified(town, 2, between(town, every(2, elsewhere), later_by(ms(50, 120)))),
            std::ssize(town) * 9 / 10);
}

TEST_P(SmallChangesAreNoMove, OfTheRoutesAcrossAnOcean) {
  const Some america(
      [&](std::uint32_t relay) { return network.subjects[relay].claim.position.longitude_tenths < -500; });
  const Relays town = network.in(kNewYork);
  network.run(3);
  EXPECT_EQ(network.least_verified(town, 4, out_of(america, later_by(ms(15, 30)))), std::ssize(town));
}

struct RefusalsEnd : RandomWorld {};
INSTANTIATE_TEST_SUITE_P(Seed, RefusalsEnd, seeds());

// The town is a little late, which alone refuses nobody.
TEST_P(RefusalsEnd, WithinThreeEpochsOfAQuarrelAtTheLaunch) {
  network.routes = Network::kTypical;
  const Claim place = one_of(std::array{kAthens, Claim{{'U', 'S'}, {476, -1223}}});
  const Relays town = network.founders(number(60, 150), place);
  const Relays few = network.founders(number(4, 8), place);
  const Tamper late = between(network.after(elsewhere), elsewhere, later_by(ms(12, 16)));
  EXPECT_EQ(Network(network).least_verified(town, 1, late), std::ssize(town));
  EXPECT_EQ(network.most_verified(town, 1, late + between(town, few, later_by(60))), 0);
  network.run(3, late);
  EXPECT_EQ(network.least_verified(town, 2, late), std::ssize(town));
}

struct RowsPromiseWhatIsKnown : RandomWorld {};
INSTANTIATE_TEST_SUITE_P(Seed, RowsPromiseWhatIsKnown, seeds());

TEST_P(RowsPromiseWhatIsKnown, OfLiarsWhoHoldATown) {
  const Claim host = one_of(std::array{kFrankfurt, kLondon, kParis, kAmsterdam});
  const Relays liars = network.liars(number(5, 20), kJohannesburg, host);
  network.run(2);
  for (const std::uint32_t liar : liars)
    EXPECT_TRUE(leaves_possible(network.last.findings[liar].countries, host.country));
}

TEST_P(RowsPromiseWhatIsKnown, OfAClaimBesideATownThatNobodyElseProves) {
  network.founders(number(10, 40), kJohannesburg);
  network.run();
  const Relays beside = network.add(1, {kJohannesburg.country, {-262, 292}});
  EXPECT_EQ(network.least_verified(beside), 1);
  EXPECT_EQ(network.finding(beside).basis, Basis::kOwnTown);
}

}  // namespace
}  // namespace properties_test
}  // namespace driftway::attacks

// The scenarios that version 5 fails with the shipped weights, by bug. relist.py writes this.
#include "tests/attacks/version6/known_bugs.h"

namespace driftway::attacks {
namespace known_bugs_test {
namespace {

// clang-format off
const bool kAFewLiarsRefuseAThinTown = known_bug("a-few-liars-refuse-a-thin-town", {
    {"Adversary.TwoDissentersInEachTownDoNotRefuseAContinent", 1},
    {"LongFault.DoesNotLeaveTheTownToALiarWhoSlept", 1},
    {"LongFault.EndsThoughLiarsDisputedTheTownMeanwhile", 1},
    {"Movers.OneAloneDoesNotCostItsTownItsVerdicts", 1},
    {"Outage.OfAWholeTownDoesNotHandItToOneWhomItKeptOut", 1},
    {"Renumbering.OfAllATownsWitnessesDoesNotHandItToLiars", 3},
    {"SlowLines.ThatShowOnlyInTheirTownDoNotRefuseIt", 1},
});

const bool kAdmitsLiarsInAFault = known_bug("version-5-admits-liars-in-a-fault", {
    {"LongFault.ThatSparesOneWitnessDoesNotLeaveTheTownToAFlood", 1},
    {"Seed/FloodsOfFounders.GainNothingWhileTheirTownsHonestFoundersAreMissing/0", 1},
    {"Seed/FloodsOfFounders.GainNothingWhileTheirTownsHonestFoundersAreMissing/1", 1},
    {"ThinLaunch.DoesNotHandTheTownsOfTheMissingToAFewLiarsEach", 1},
});

const bool kBelievesEscorts = known_bug("version-5-believes-escorts", {
    {"Flood.WithEscortsGainsNothingByIgnoringTheHonest", 1},
    {"LargeCountry.HidesNoEscortedCrowdThatIsAbroad", 1},
    {"Seed/FaultsAdmitNobody.ThatACrowdOfEscortsCausesByThinningTheHonestPairs/0", 1},
    {"Seed/FaultsAdmitNobody.ThatACrowdOfEscortsCausesByThinningTheHonestPairs/1", 1},
});

const bool kKeepsNewcomersOut = known_bug("version-5-keeps-newcomers-out", {
    {"Newcomers.AreNotKeptOutByACrowdThatIsOffline", 1},
    {"Newcomers.AreNotKeptOutByACrowdThatIsRefused", 1},
    {"Newcomers.AreNotKeptOutByAFewSlanderers", 1},
    {"Newcomers.AreNotKeptOutForOverADayByACrowdThatArrivesWithThem", 1},
    {"Newcomers.AreVerifiedByTheLastWitnessThoughTheRoutesToOtherPlacesAreBad", 1},
    {"Newcomers.AreVerifiedThoughTheyAreFiftyTimesTheWitnesses", 1},
    {"Newcomers.BecomeTheFirstWitnessesOfATownThatOthersSurround", 1},
    {"Seed/RowsPromiseWhatIsKnown.OfAClaimBesideATownThatNobodyElseProves/0", 2},
    {"Seed/RowsPromiseWhatIsKnown.OfAClaimBesideATownThatNobodyElseProves/1", 2},
});

const bool kLetsFoundersTakeATown = known_bug("version-5-lets-founders-take-a-town", {
    {"Dodging.ByALargerCrowdInAnEmptyPlaceNearbyGainsNothing", 1},
    {"Dodging.ByMakingTheHonestLookCongestedGainsNothing", 1},
    {"Dodging.ByTheLiarsWhoDrewAnHonestNeighbourGainsNothing", 1},
    {"Founders.AreNotProvedByEmptyPlacesThatOutnumberThem", 1},
    {"Founders.WhoAreRefusedAreNotVotedInByFriendsInTheNextTown", 1},
    {"Movers.OfTwoTownsCannotProveEachOther", 1},
    {"Seed/FloodsOfFounders.AreNotExcusedByTheNumberOfTownsNearby/0", 1},
    {"Seed/FloodsOfFounders.AreNotExcusedByTheNumberOfTownsNearby/1", 1},
});

const bool kMisnamesSomeFindings = known_bug("version-5-misnames-some-findings", {
    {"Dodging.ByAFeignedLineDoesNotKeepALiarAWitness", 2},
    {"Locate.RulesOutFarCountriesForARemoteTown", 1},
});

const bool kMistakesAddressFamilies = known_bug("version-5-mistakes-address-families", {
    {"ADualStackTown.GetsNoAddressOfferedThatOnlyAFriendReached", 2},
    {"ADualStackTown.KeepsAMachineThatLosesIpv6BesideTwoWithNothingElse", 1},
    {"SecondAddress.IsNotVouchedForByFriendsWhileTheHonestAreDown", 2},
    {"Vouching.LeavesOutASecondAddressThatIsFarAway", 1},
});

const bool kRefusesHonestTowns = known_bug("version-5-refuses-honest-towns", {
    {"Attacks.MoversAreRefusedInTheEpochInWhichTheyMove", 1},
    {"BadRoutes.BetweenTwoProvidersCostNeither", 1},
    {"Boasters.AtTheEdgeOfItsRegionDoNotVoidATownsReports", 1},
    {"Flood.OfATownWithMoreThanCanColludeLeavesItsHonestVerified", 1},
    {"Flood.OfFoundersCostsOnlyItsOwnTownAndOnlyWhileItLasts", 1},
    {"Flood.WithEscortsIsRefusedWhereOtherTownsCanTell", 2},
    {"Founders.AreNotRefusedForTheProbesThatSlowHomesLose", 1},
    {"Founders.OfAnHonestHubOutlastAFewOnBadRoutes", 1},
    {"Founders.WithEscortsCannotBorrowTheProofOfThoseWhomTheyAccuse", 1},
    {"IllWishers.CannotRefuseATownThatItsNeighboursProve", 2},
    {"LargeCountry.KeepsACrowdWhoseRouteToAFewNeighboursIsVeryBad", 1},
    {"LargeCountry.ProvesItsLargestTownAgainstDissent", 1},
    {"LongFault.DoesNotLetFarLiarsKeepTheTownRefused", 4},
    {"LongFault.EndsThoughTwoStaySlowAndSoDoesTheNext", 1},
    {"LongFault.OfMoversDoesNotRefuseTheirTownAfterAFaultTwoDaysLater", 1},
    {"LongFault.OfThreeLinesDoesNotKeepTheirTownRefusedAfterAFaultOfItsCable", 1},
    {"NewAddress.HasNoVoiceUntilItIsVerified", 1},
    {"Newcomers.GainNothingByTheLinesOfATownOfHomes", 1},
    {"Outage.OfDissentersIsForgottenWithinADay", 1},
    {"Outage.OfMostOfATownKeepsTheLivingRefusedForADayAtMost", 1},
    {"Peering.ThatIsCutCostsNeitherProviderNorATownThatIsMostOfItsCountry", 1},
    {"Peering.ThatOneProviderLosesCostsNothingWhereTheNextTownVouches", 1},
    {"Renumbering.OfTheLastWitnessKeepsItsCountryAndAdmitsItsSuccessorButNoLiar", 3},
    {"Seed/HarmIsInProportion.ToAFewFirewalls/0", 1},
    {"Seed/HarmIsInProportion.ToAFewFirewalls/1", 1},
    {"Seed/HarmIsInProportion.ToAFewMistakenClaimsDuringACountrysFault/0", 1},
    {"Seed/HarmIsInProportion.ToAFewMistakenClaimsDuringACountrysFault/1", 1},
    {"Seed/HarmIsInProportion.ToAFewWhoLeaveARemoteTownAndDenyIt/0", 1},
    {"Seed/HarmIsInProportion.ToAFewWhoLeaveARemoteTownAndDenyIt/1", 1},
    {"Seed/SlanderWinsNothing.ThatCallsEverybodySlow/0", 1},
    {"Seed/SlanderWinsNothing.ThatComesFromTheSmallTownsAround/0", 1},
    {"Seed/SlanderWinsNothing.ThatComesFromTheSmallTownsAround/1", 1},
    {"Seed/SlanderWinsNothing.ThatSparesAllButALargeRegion/0", 2},
    {"Seed/SlanderWinsNothing.ThatSparesAllButALargeRegion/1", 2},
    {"Seed/SmallChangesAreNoMove.OfAllOfATownsRoutes/0", 2},
    {"Seed/SmallChangesAreNoMove.OfAllOfATownsRoutes/1", 2},
    {"Slander.ThatSparesTheFarWorldDoesNotRefuseARegion", 1},
    {"SlowHour.IsForgivenThoughOneColluderGoesOnReportingIt", 3},
    {"SlowHour.OfItsOwnLineAdmitsNoRefusedLiar", 1},
    {"SlowLines.OfANeighbourDoNotUnseatALoneWitness", 1},
    {"Split.OfEveryTownIntoHalvesLeavesOverHalfVerified", 1},
});

const bool kVerifiesAlikeWorlds = known_bug("version-5-verifies-alike-worlds", {
    {"Founders.WhoFloodAnUnwatchedTownAreRefused", 1},
    {"Founders.WhoFloodAnUnwatchedTownGainNothingByWaiting", 1},
    {"TwoWorlds.ACountryWhoseCableFailsOrWhoseRelaysAllMoveAway", 1},
    {"TwoWorlds.AFewWhoDisputeEveryTownOrAFloodBehindThem", 1},
    {"TwoWorlds.ASlanderedNewcomerOrAFarOneWithEscortsAllAround", 2},
    {"TwoWorlds.ATownOnADetourFromItsOnlyNeighbourOrFarFounders", 1},
    {"TwoWorlds.FourOnSlowRoutesOrFourAmongLiarsWhoFeignThoseRoutes", 1},
    {"TwoWorlds.FourWhoClaimTheTownAcrossABorderOrOneWhoDoes", 1},
    {"TwoWorlds.SixLiarsOrARegionThatDiscreditsThem", 1},
    {"TwoWorlds.SixLiarsOrTwoTownsThatProveEachOther", 1},
    {"TwoWorlds.TheSurvivorsOfATownAtALaunchOrAFlood", 1},
});

const bool kVerifiesMovers = known_bug("version-5-verifies-movers", {
    {"LongFault.OfMoversDoesNotKeepTheNextTownRefused", 2},
    {"Memory.ExposesMoversWhoAreAsManyAsTheirWitnesses", 1},
    {"Movers.AreRefusedThoughTheyFileNothingOrTheHonestAreFramed", 1},
    {"Movers.WhoAreACrowdAreRefusedOnTheWordOfASmallTownAbroad", 1},
    {"Seed/FaultsAdmitNobody.ThatMoversFeignByIgnoringOutsiders/0", 1},
    {"Seed/FaultsAdmitNobody.ThatMoversFeignByIgnoringOutsiders/1", 1},
});
// clang-format on

}  // namespace
}  // namespace known_bugs_test
}  // namespace driftway::attacks

// The scenarios that version 5 fails with the shipped weights, by bug.
#include "tests/attacks/version5/known_bugs.h"

namespace driftway::attacks {
namespace {

const bool kAdmitsLiarsInAFault =
    known_bug("version-5-admits-liars-in-a-fault",
              {
                  {"Escorted.NewcomersAreRefusedWhileTheHonestAreDark", 1},
                  {"Flood.GainsNothingByAWideFault", 2},
                  {"Flood.GainsNothingWhenTwoFifthsAreCutOff", 2},
                  {"LongFault.OfMoversDoesNotKeepTheNextTownRefused", 2},
                  {"LongFault.ThatSparesOneWitnessDoesNotLeaveTheTownToAFlood", 1},
                  {"Memory.IsNotShedByAnHourOfflineAfterADayOfRefusal", 1},
                  {"Outage.OfAFloodsFewDissentersDoesNotLiftItsRefusal", 2},
                  {"Outage.OfATownDoesNotHandItToALargerCrowdThatSlept", 1},
                  {"Seed/FaultsAdmitNobody.ThatBeginJustAsMoversLeave/0", 3},
                  {"Seed/FaultsAdmitNobody.ThatBeginJustAsMoversLeave/1", 3},
                  {"Seed/FaultsAdmitNobody.ThatHaveJustEnded/1", 5},
                  {"Seed/FaultsAdmitNobody.ThatLoseTheReportOfAWitnessWhomLiarsCallQuick/0", 1},
                  {"Seed/FaultsAdmitNobody.ThatLoseTheReportOfAWitnessWhomLiarsCallQuick/1", 1},
                  {"Seed/FaultsAdmitNobody.ThatSlowThoseWitnessesALittle/0", 1},
                  {"Seed/FaultsAdmitNobody.ThatSlowThoseWitnessesALittle/1", 1},
                  {"Seed/FaultsAdmitNobody.ThatTakeAwayWitnessesReportsOrSpeed/0", 6},
                  {"Seed/FloodsOfFounders.GainNothingWhileTheirTownsHonestFoundersAreMissing/0", 2},
                  {"Seed/FloodsOfFounders.GainNothingWhileTheirTownsHonestFoundersAreMissing/1", 2},
                  {"ThinLaunch.LeavesAFloodNothingOnceTheMissingAreBack", 1},
              });

const bool kBelievesEscorts = known_bug(
    "version-5-believes-escorts", {
                                      {"Escorted.NewcomersAreRefused", 5},
                                      {"Flood.WithEscortsGainsNothingByIgnoringTheHonest", 1},
                                      {"LargeCountry.HidesNoEscortedCrowdThatIsAbroad", 1},
                                      {"Newcomers.CannotWaitOfflineForALuckyPanel", 6},
                                      {"Seed/FaultsAdmitNobody.ThatEscortsFeignInTheHourWhenTheHonestGetSeats/1", 1},
                                  });

const bool kKeepsNewcomersOut = known_bug(
    "version-5-keeps-newcomers-out", {
                                         {"Newcomers.AreNotKeptOutByACrowdThatIsOffline", 1},
                                         {"Newcomers.AreNotKeptOutByAFewSlanderers", 1},
                                         {"Newcomers.AreVerifiedByTheLastWitnessThoughTheRoutesToOtherPlacesAreBad", 1},
                                         {"Newcomers.AreVerifiedThoughTheyAreFiftyTimesTheWitnesses", 1},
                                     });

const bool kLetsFoundersTakeATown =
    known_bug("version-5-lets-founders-take-a-town",
              {
                  {"Attacks.FoundersWhoFloodATownAreRefused", 1},
                  {"Dodging.ByAChainOfClaimsFromTheLargestTownGainsNothing", 1},
                  {"Dodging.ByAClaimJustOutsideATownGainsNothing", 3},
                  {"Dodging.ByALargerCrowdInAnEmptyPlaceNearbyGainsNothing", 1},
                  {"Dodging.ByChoosingWhoAsksGainsNothing", 1},
                  {"Dodging.ByJoiningHonestRelaysUntilTheyAreMoreThanCanColludeGainsNothing", 1},
                  {"Dodging.ByMakingTheHonestLookCongestedGainsNothing", 1},
                  {"Flood.OfAnEmptyTownIsRefusedIfItsRegionCannotFindIt", 1},
                  {"Founders.AreNotProvedByEmptyPlacesThatOutnumberThem", 1},
                  {"Founders.WhoAreRefusedAreNotVotedInByFriendsInTheNextTown", 1},
                  {"Seed/FloodsOfFounders.AreNotExcusedByTheNumberOfTownsNearby/0", 1},
                  {"Seed/FloodsOfFounders.AreNotProvedByTheEmptyPlacesAround/0", 1},
                  {"Seed/FloodsOfFounders.AreNotProvedByTheEmptyPlacesAround/1", 1},
                  {"TorLike.FoundersDoNotOutvoteATown", 1},
              });

const bool kMisnamesSomeFindings = known_bug(
    "version-5-misnames-some-findings", {
                                            {"Dead.AreOfflineThoughColludersReportAnswersFromThem", 1},
                                            {"Dodging.ByAFeignedLineDoesNotKeepALiarAWitness", 2},
                                            {"Locate.RulesOutFarCountriesForARemoteTown", 1},
                                            {"TwoWorlds.AHostThatMostPartnersSkippedOrOneThatOnlyItsFriendsTimed", 1},
                                        });

const bool kMistakesAddressFamilies = known_bug("version-5-mistakes-address-families",
                                                {
                                                    {"Family.ThatOnlyAnEscortSharesGainsNothing", 2},
                                                    {"Family.ThatTheHonestJustAcrossATownsBorderLackGainsNothing", 1},
                                                    {"Family.ThatTheHonestOfThePlaceLackGainsNothing", 1},
                                                    {"Memory.IsNotShedByAMoveToAnotherAddressFamily", 1},
                                                    {"Memory.IsNotShedByAnHourWithAnotherAddressFamily", 3},
                                                    {"Memory.IsNotShedByAnotherAddressFamilyAfterADayOfRefusal", 2},
                                                    {"SecondAddress.IsNotVouchedForByFriendsWhileTheHonestAreDown", 3},
                                                    {"SecondAddress.ThatItsJuryPlacesIsNotWithheldOnItsTownsWord", 1},
                                                    {"Vouching.HeedsWitnessesWhomOnlyColludersLeaveUnanswered", 1},
                                                });

const bool kRefusesHonestTowns =
    known_bug("version-5-refuses-honest-towns",
              {
                  {"Attacks.MoversAreRefusedInTheEpochInWhichTheyMove", 1},
                  {"BadRoutes.BetweenTwoProvidersCostNeither", 1},
                  {"Flood.OfATownThatItsNeighboursProveLeavesItsHonestVerified", 1},
                  {"Flood.OfATownWithMoreThanCanColludeLeavesItsHonestVerified", 1},
                  {"Founders.AreNotRefusedForTheProbesThatSlowHomesLose", 1},
                  {"LargeCountry.KeepsACrowdWhoseRouteToAFewNeighboursIsVeryBad", 1},
                  {"LargeCountry.ProvesItsLargestTownAgainstDissent", 1},
                  {"LongFault.DoesNotLeaveTheTownToALiarWhoSlept", 1},
                  {"LongFault.DoesNotLetFarLiarsKeepTheTownRefused", 1},
                  {"LongFault.EndsThoughLiarsDisputedTheTownMeanwhile", 1},
                  {"LongFault.EndsThoughTwoStaySlowAndSoDoesTheNext", 2},
                  {"LongFault.FromTheFirstEpochOnCostsNoEpochOnceItIsMended", 1},
                  {"LongFault.OfMoversDoesNotRefuseTheirTownAfterAFaultTwoDaysLater", 1},
                  {"LongFault.OfThreeLinesDoesNotKeepTheirTownRefusedAfterAFaultOfItsCable", 3},
                  {"NewAddress.HasNoVoiceUntilItIsVerified", 1},
                  {"Newcomers.GainNothingByTheLinesOfATownOfHomes", 1},
                  {"Outage.OfAWholeTownDoesNotHandItToOneWhomItKeptOut", 1},
                  {"Outage.OfMostOfATownKeepsTheLivingRefusedForADayAtMost", 2},
                  {"Peering.ThatOneProviderLosesCostsNothingWhereTheNextTownVouches", 1},
                  {"Renumbering.OfAllATownsWitnessesDoesNotHandItToLiars", 3},
                  {"Renumbering.OfTheLastWitnessKeepsItsCountryAndAdmitsItsSuccessorButNoLiar", 3},
                  {"Seed/RowsPromiseWhatIsKnown.OfAClaimBesideATownThatNobodyElseProves/0", 2},
                  {"Seed/RowsPromiseWhatIsKnown.OfAClaimBesideATownThatNobodyElseProves/1", 2},
                  {"Seed/SlanderWinsNothing.ThatComesFromTheSmallTownsAround/0", 1},
                  {"SlowHour.IsForgivenThoughOneColluderGoesOnReportingIt", 1},
                  {"SlowHour.OfItsOwnLineAdmitsNoRefusedLiar", 1},
                  {"SlowLines.OfANeighbourDoNotUnseatALoneWitness", 1},
                  {"SlowLines.OfOneMachineWithSeveralRelaysDoNotRefuseItsTown", 1},
                  {"Split.OfTheWholeNetworkIntoHalvesLeavesOverHalfVerified", 1},
              });

const bool kVerifiesAlikeWorlds =
    known_bug("version-5-verifies-alike-worlds",
              {
                  {"Founders.WhoFloodAnUnwatchedTownAreRefused", 1},
                  {"Founders.WhoFloodAnUnwatchedTownGainNothingByWaiting", 1},
                  {"TwoWorlds.ACountryWhoseCableFailsOrWhoseRelaysAllMoveAway", 1},
                  {"TwoWorlds.AFewWhoDisputeEveryTownOrAFloodBehindThem", 1},
                  {"TwoWorlds.ALoneTownThatIsReroutedOrOneWhoseRelaysMoveToAHub", 1},
                  {"TwoWorlds.ASlanderedNewcomerOrAFarOneWithEscortsAllAround", 2},
                  {"TwoWorlds.ATownOnADetourFromItsOnlyNeighbourOrFarFounders", 1},
                  {"TwoWorlds.FourOnSlowRoutesOrFourAmongLiarsWhoFeignThoseRoutes", 1},
                  {"TwoWorlds.FourWhoCannotReachEachOtherOrThreeMoversWhoShunTheLastWitness", 1},
                  {"TwoWorlds.SixLiarsOrARegionThatDiscreditsThem", 1},
                  {"TwoWorlds.TheSurvivorsOfATownAtALaunchOrAFlood", 1},
                  {"TwoWorlds.TheSurvivorsOfATownOrMoversWhoLeaveDuringItsOutage", 1},
              });

const bool kVerifiesMovers = known_bug(
    "version-5-verifies-movers", {
                                     {"Attacks.MoversFromATownWithNoHonestRelayAreRefused", 1},
                                     {"Escorted.MoversAreRefused", 3},
                                     {"Memory.ExposesMoversWhoAreAsManyAsTheirWitnesses", 3},
                                     {"Memory.IsNotDrownedByAFewWhoComeFirstInTheRoster", 2},
                                     {"Memory.IsNotShedByWaitingForADay", 2},
                                     {"Movers.AreRefusedByEightWithSlowRoutesAbroadThoughAllCollude", 1},
                                     {"Movers.AreRefusedByThreeWitnessesThoughTheyFeignAFault", 2},
                                     {"Movers.AreRefusedThoughTheyFileNothingOrTheHonestAreFramed", 2},
                                     {"Movers.OfTwoTownsCannotProveEachOther", 1},
                                     {"Movers.WhoAreACrowdAreRefusedOnTheWordOfASmallTownAbroad", 1},
                                     {"Movers.WhoAreACrowdDoNotDiscreditTheWitnessesWhoReportThem", 1},
                                     {"Patient.AFewMoversCannotHideAmongManyEscorts", 6},
                                     {"Patient.MoversWhoPassForSlowLinesAreNotSaidToBeNear", 1},
                                     {"Seed/FaultsAdmitNobody.ThatACrowdOfEscortsCausesByThinningTheHonestPairs/0", 1},
                                     {"Seed/FaultsAdmitNobody.ThatACrowdOfEscortsCausesByThinningTheHonestPairs/1", 1},
                                     {"Seed/FaultsAdmitNobody.ThatColludersFeignOnPairsThatTheyHaveKept/0", 1},
                                     {"Seed/FaultsAdmitNobody.ThatColludersFeignOnPairsThatTheyHaveKept/1", 1},
                                     {"Seed/FaultsAdmitNobody.ThatMoversFeign/0", 1},
                                     {"Seed/FaultsAdmitNobody.ThatMoversFeign/1", 1},
                                     {"Seed/FaultsAdmitNobody.ThatMoversFeignAfterPaddingTowardSeveralWitnesses/0", 1},
                                     {"Seed/FaultsAdmitNobody.ThatMoversFeignAfterPaddingTowardSeveralWitnesses/1", 1},
                                     {"Seed/FaultsAdmitNobody.ThatMoversFeignAsCongestionBetweenTheirOwnTowns/0", 1},
                                     {"Seed/FaultsAdmitNobody.ThatMoversFeignAsCongestionBetweenTheirOwnTowns/1", 1},
                                     {"Seed/FaultsAdmitNobody.ThatMoversFeignByIgnoringOutsiders/0", 1},
                                     {"Seed/FaultsAdmitNobody.ThatMoversFeignByIgnoringOutsiders/1", 1},
                                     {"Seed/FaultsAdmitNobody.ThatMoversFeignUnderTheFlagOfTheCountryNextDoor/0", 1},
                                     {"Seed/FaultsAdmitNobody.ThatMoversFeignUnderTheFlagOfTheCountryNextDoor/1", 1},
                                     {"Seed/SlanderWinsNothing.ThatFramesThoseWhoStay/0", 1},
                                     {"Seed/SlanderWinsNothing.ThatFramesThoseWhoStay/1", 1},
                                     {"Slander.ByMostOfARemoteTownDoesNotLeaveOnlyThemVerified", 1},
                                 });

}  // namespace
}  // namespace driftway::attacks

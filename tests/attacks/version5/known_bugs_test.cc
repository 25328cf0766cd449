// The scenarios that version 5 fails with the shipped weights, by bug.
#include "tests/attacks/version5/known_bugs.h"

namespace driftway::attacks {
namespace {

const bool kAdmitsLiarsInAFault =
    known_bug("version-5-admits-liars-in-a-fault",
              {
                  {"Escorted.NewcomersAreRefusedWhileTheHonestAreDark", 1},
                  {"Flood.GainsNothingByAWideFault", 3},
                  {"Flood.GainsNothingWhenTwoFifthsAreCutOff", 2},
                  {"Flood.StaysRefusedThroughAFaultOfTheTownsCable", 1},
                  {"LongFault.OfMoversDoesNotKeepTheNextTownRefused", 1},
                  {"LongFault.ThatSparesOneWitnessDoesNotLeaveTheTownToAFlood", 1},
                  {"Movers.DoNotWipeTheirAccusersWordByAnHourOffline", 1},
                  {"Outage.OfAFloodsFewDissentersDoesNotLiftItsRefusal", 3},
                  {"Seed/FaultsAdmitNobody.ThatBeginJustAsMoversLeave/0", 3},
                  {"Seed/FaultsAdmitNobody.ThatBeginJustAsMoversLeave/1", 3},
                  {"Seed/FaultsAdmitNobody.ThatSlowThoseWitnessesALittle/0", 1},
                  {"Seed/FaultsAdmitNobody.ThatSlowThoseWitnessesALittle/1", 1},
                  {"Seed/FaultsAdmitNobody.ThatTakeAwayWitnessesReportsOrSpeed/0", 1},
                  {"Seed/FloodsOfFounders.GainNothingWhileTheirTownsHonestFoundersAreMissing/0", 2},
                  {"Seed/FloodsOfFounders.GainNothingWhileTheirTownsHonestFoundersAreMissing/1", 2},
                  {"ThinLaunch.LeavesAFloodNothingOnceTheMissingAreBack", 1},
              });

const bool kBelievesEscorts =
    known_bug("version-5-believes-escorts", {
                                                {"Flood.WithEscortsGainsNothingByIgnoringTheHonest", 1},
                                                {"LargeCountry.HidesNoEscortedCrowdThatIsAbroad", 2},
                                            });

const bool kKeepsNewcomersOut = known_bug(
    "version-5-keeps-newcomers-out", {
                                         {"Newcomers.AreNotKeptOutByACrowdThatIsOffline", 1},
                                         {"Newcomers.AreNotKeptOutByACrowdThatIsRefused", 1},
                                         {"Newcomers.AreNotKeptOutByAFewSlanderers", 1},
                                         {"Newcomers.AreNotKeptOutForOverADayByACrowdThatArrivesWithThem", 1},
                                         {"Newcomers.AreVerifiedByTheLastWitnessThoughTheRoutesToOtherPlacesAreBad", 1},
                                         {"Newcomers.AreVerifiedThoughTheyAreFiftyTimesTheWitnesses", 1},
                                         {"Newcomers.ThatOnlyTheirTownCanPlaceAreNotKeptOutByASeventhOfIt", 2},
                                     });

const bool kLetsFoundersTakeATown =
    known_bug("version-5-lets-founders-take-a-town",
              {
                  {"Dodging.ByAChainOfClaimsFromTheLargestTownGainsNothing", 2},
                  {"Dodging.ByJoiningHonestRelaysUntilTheyAreMoreThanCanColludeGainsNothing", 2},
                  {"Dodging.ByMakingTheHonestLookCongestedGainsNothing", 1},
                  {"Dodging.ByTheLiarsWhoDrewAnHonestNeighbourGainsNothing", 1},
                  {"Flood.GainsNothingByCongestionInTheLargestTown", 1},
                  {"Flood.GainsNothingWhenTheHonestAreShortOfTime", 1},
                  {"Flood.IsRefusedByFourWitnessesOnSlowRoutes", 1},
                  {"Flood.IsRefusedByWitnessesWhoShareADataCentre", 2},
                  {"Flood.IsRefusedHoweverManyTheHonestAre", 1},
                  {"Flood.OfFoundersCostsOnlyItsOwnTownAndOnlyWhileItLasts", 3},
                  {"Flood.StaysRefusedThroughCongestionAndAnEvenSplit", 3},
                  {"Founders.AreNotProvedByEmptyPlacesThatOutnumberThem", 1},
                  {"Founders.AreRefusedByTwoWitnessesWhoHaveNotMet", 1},
                  {"Founders.WhoAreRefusedAreNotVotedInByFriendsInTheNextTown", 1},
                  {"Seed/FloodsOfFounders.AreNotExcusedByTheNumberOfTownsNearby/0", 1},
                  {"Seed/FloodsOfFounders.AreNotExcusedByTheNumberOfTownsNearby/1", 1},
                  {"Seed/FloodsOfFounders.AreNotProvedByTheEmptyPlacesAround/0", 1},
                  {"Seed/FloodsOfFounders.AreNotProvedByTheEmptyPlacesAround/1", 1},
                  {"TorLike.FoundersDoNotOutvoteATown", 1},
              });

const bool kMisnamesSomeFindings = known_bug(
    "version-5-misnames-some-findings", {
                                            {"Dead.AreOfflineThoughColludersReportAnswersFromThem", 1},
                                            {"Locate.RulesOutFarCountriesForARemoteTown", 1},
                                            {"TwoWorlds.AHostThatMostPartnersSkippedOrOneThatOnlyItsFriendsTimed", 1},
                                            {"TwoWorlds.TwoWhoAreCutOffOrTwoWhoAnswerOnlyEachOther", 1},
                                        });

const bool kMistakesAddressFamilies = known_bug("version-5-mistakes-address-families",
                                                {
                                                    {"ADualStackTown.GetsNoAddressOfferedThatOnlyAFriendReached", 2},
                                                    {"Family.ThatOnlyAnEscortSharesGainsNothing", 2},
                                                    {"Memory.IsNotShedByAMoveToAnotherAddressFamily", 1},
                                                    {"Memory.IsNotShedByAnHourWithAnotherAddressFamily", 1},
                                                    {"SecondAddress.IsNotVouchedForByFriendsWhileTheHonestAreDown", 3},
                                                    {"SecondAddress.ThatItsJuryPlacesIsNotWithheldOnItsTownsWord", 1},
                                                    {"Vouching.HeedsWitnessesWhomOnlyColludersLeaveUnanswered", 1},
                                                });

const bool kRefusesHonestTowns =
    known_bug("version-5-refuses-honest-towns",
              {
                  {"Attacks.MoversAreRefusedInTheEpochInWhichTheyMove", 1},
                  {"BadRoutes.BetweenTwoProvidersCostNeither", 1},
                  {"BadRoutes.OfManyTownsDoNotCostARemoteOneThatNobodyDisputes", 1},
                  {"Flood.CannotBorrowTheProofOfTheTownThatItJoins", 1},
                  {"Flood.OfATownWithMoreThanCanColludeLeavesItsHonestVerified", 1},
                  {"Flood.ThatIsScatteredOverEveryTownCostsNothing", 1},
                  {"Founders.WhoseClaimsAreMistakenDoNotCostTheTownThatTheyName", 1},
                  {"IllWishers.WhoSitInATownAndClaimALargerOneCannotRefuseIt", 1},
                  {"LongFault.DoesNotLetFarLiarsKeepTheTownRefused", 2},
                  {"LongFault.EndsThoughTwoStaySlowAndSoDoesTheNext", 1},
                  {"LongFault.OfMoversDoesNotRefuseTheirTownAfterAFaultTwoDaysLater", 1},
                  {"LongFault.OfThreeLinesDoesNotKeepTheirTownRefusedAfterAFaultOfItsCable", 1},
                  {"NewAddress.HasNoVoiceUntilItIsVerified", 1},
                  {"Newcomers.GainNothingByTheLinesOfATownOfHomes", 1},
                  {"Outage.OfACountryForOverADayEndsAsSoonAsItIsBack", 1},
                  {"Outage.OfAWholeTownDoesNotHandItToOneWhomItKeptOut", 1},
                  {"Peering.ThatOneProviderLosesCostsNothingWhereTheNextTownVouches", 1},
                  {"Renumbering.OfAllATownsWitnessesDoesNotHandItToLiars", 1},
                  {"Renumbering.OfTheLastWitnessKeepsItsCountryAndAdmitsItsSuccessorButNoLiar", 3},
                  {"Seed/HarmIsInProportion.ToAFewMistakenClaimsDuringACountrysFault/0", 1},
                  {"Seed/HarmIsInProportion.ToAFewMistakenClaimsDuringACountrysFault/1", 1},
                  {"Seed/HarmIsInProportion.ToAFewWhoLeaveARemoteTownAndDenyIt/1", 1},
                  {"Seed/SlanderWinsNothing.ThatComesFromTheSmallTownsAround/0", 1},
                  {"Seed/SmallChangesAreNoMove.OfAllOfATownsRoutes/0", 2},
                  {"Seed/SmallChangesAreNoMove.OfAllOfATownsRoutes/1", 2},
                  {"SlowHour.IsForgivenThoughOneColluderGoesOnReportingIt", 4},
                  {"SlowHour.OfItsOwnLineAdmitsNoRefusedLiar", 1},
                  {"SlowLines.OfANeighbourDoNotUnseatALoneWitness", 1},
                  {"Split.OfTheWholeNetworkIntoHalvesLeavesOverHalfVerified", 2},
              });

const bool kVerifiesAlikeWorlds = known_bug("version-5-verifies-alike-worlds",
                                            {
                                                {"Attacks.MoversFromATownWithNoHonestRelayAreRefused", 1},
                                                {"Flood.OfAnEmptyTownIsRefusedIfItsRegionCannotFindIt", 1},
                                                {"Founders.WhoFloodAnUnwatchedTownAreRefused", 1},
                                                {"Founders.WhoFloodAnUnwatchedTownGainNothingByWaiting", 1},
                                                {"Movers.WhoAreACrowdAreRefusedOnTheWordOfASmallTownAbroad", 1},
                                                {"Movers.WhoAreACrowdDoNotDiscreditTheWitnessesWhoReportThem", 1},
                                                {"Seed/RefusalsEnd.WithinThreeEpochsOfAQuarrelAtTheLaunch/0", 2},
                                                {"Seed/RefusalsEnd.WithinThreeEpochsOfAQuarrelAtTheLaunch/1", 2},
                                                {"TwoWorlds.ACountryWhoseCableFailsOrWhoseRelaysAllMoveAway", 1},
                                                {"TwoWorlds.AFewWhoDisputeEveryTownOrAFloodBehindThem", 1},
                                                {"TwoWorlds.ASlanderedNewcomerOrAFarOneWithEscortsAllAround", 2},
                                                {"TwoWorlds.ASlowMachineOrADataCentreWithFarLiars", 1},
                                                {"TwoWorlds.FourOnSlowRoutesOrFourAmongLiarsWhoFeignThoseRoutes", 1},
                                                {"TwoWorlds.SixLiarsOrARegionThatDiscreditsThem", 1},
                                                {"TwoWorlds.SixLiarsOrTwoTownsThatProveEachOther", 1},
                                                {"TwoWorlds.TheSurvivorsOfATownAtALaunchOrAFlood", 1},
                                                {"TwoWorlds.TheSurvivorsOfATownOrMoversWhoLeaveDuringItsOutage", 1},
                                                {"TwoWorlds.TwoWhoKeepStallingATownOrTwoWhoAreLeftBehind", 1},
                                            });

const bool kVerifiesMovers = known_bug(
    "version-5-verifies-movers", {
                                     {"Escorted.MoversAreRefused", 1},
                                     {"Flood.OfLateSquattersGainsNothingByABetterHostLater", 1},
                                     {"Memory.ExposesMoversWhoAreAsManyAsTheirWitnesses", 3},
                                     {"Movers.AreRefusedByEightWithSlowRoutesAbroadThoughAllCollude", 1},
                                     {"Movers.AreRefusedByThreeWitnesses", 1},
                                     {"Movers.AreRefusedByThreeWitnessesThoughTheyFeignAFault", 2},
                                     {"Movers.AreRefusedThoughTheyFileNothingOrTheHonestAreFramed", 1},
                                     {"Patient.AFewMoversCannotHideAmongManyEscorts", 1},
                                     {"Seed/FaultsAdmitNobody.ThatACrowdOfEscortsCausesByThinningTheHonestPairs/0", 1},
                                     {"Seed/FaultsAdmitNobody.ThatACrowdOfEscortsCausesByThinningTheHonestPairs/1", 1},
                                     {"Seed/FaultsAdmitNobody.ThatColludersFeignOnPairsThatTheyHaveKept/0", 1},
                                     {"Seed/FaultsAdmitNobody.ThatColludersFeignOnPairsThatTheyHaveKept/1", 1},
                                     {"Seed/FaultsAdmitNobody.ThatMoversFeign/1", 1},
                                     {"Seed/FaultsAdmitNobody.ThatMoversFeignAfterPaddingTowardSeveralWitnesses/0", 1},
                                     {"Seed/FaultsAdmitNobody.ThatMoversFeignAfterPaddingTowardSeveralWitnesses/1", 1},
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

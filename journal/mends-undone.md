# Mends undone

Ten commits mended the HTTP server, the API, the history and two guards, and nobody had seen their C++ tests fail. A model undid 49 of their behaviours, one at a time, and ran the nearby C++ tests, but no Python test. Those tests caught 37. New ones, marked *new*, catch 11 more, and none catches the last.

| Commit | What was undone | The test that failed |
|---|---|---|
| c0a77538 | A deleted history is noticed; what is sound is copied | `LosesNothingIfItIsDeletedOrReplacedWhileItIsOpen` |
| | It is repaired between epochs | *new* `MakesADeletedFileAgainWithoutWaitingForAnEpoch` |
| | A lasting failure is recorded | *new* `AFailureThatLastsIsAProblemUntilItEnds` |
| | The status shows it; a stuck history is behind | `AHistoryThatIsStuckIsBehindAndATrouble` |
| | An unreadable log is told apart | *new* `ALogThatCannotBeReadIsNotBlamedOnTheHistory` |
| | Epochs that were due are missing | `ANodeThatIsCutOffCountsTheEpochsThatWereDueAsMissing` |
| | So is one that peers have passed | *new* `ANodeThatHasHeardOfALaterEpochIsBehindThoughNoneIsDueByItsClock` |
| | Held groups say `behind` | *new* `TheGroupsThatACutOffNodeHoldsSayThatTheyAreBehind` |
| | An alarm's lost relays are an error | *new* `AnAlarmWhoseRelaysWereLostIsNotAnEmptyList` |
| | A late alarm reaches the metrics | `AnAlarmThatIsFoundLateIsInTheMetricsForAnEpochFromTheFirstScrape` |
| | `went-dark` looks further back | `ACountryThatHasABadHourBeforeItGoesDarkRaisesOne` |
| | A date without dashes is refused | `ADateWithoutDashesOrAUnixTimeIsNotTakenForAnEpoch` |
| c2fbf878 | A held request that throws closes its link | `AHeldRequestThatThrowsClosesItsLinkAndOnlyTheMachinesOwnFaultStopsTheNode` |
| 3abec0c2 | `CheckedVector` checks | `AStraysCohortOrSideAsAnIndexFailsTheEpochAndNotTheNode` |
| 987ef02a | A fast clock's date is put right | `EpochsThatWrongClocksHaveDatedHideNoOthers` |
| | So is a slow clock's | *new* `AMisdatedEpochGoesByItsNeighboursIfItIsIncompleteAndElseByItsOwnDate` |
| 24aa122c | Alarms go by their own dates | *new*, the same |
| | So do epochs; so do changes | `EpochsThatWrongClocksHaveDatedHideNoOthers` |
| a5f9a2b1 | A newcomer displaces someone; it is the stillest | `ANewcomerDisplacesTheStillestWhenEachClientHasOneConnection` |
| | `client_of` gives a /48; the handler learns the client | `TellsTheHandlerWhoAsksAndTakesAnIpv6SiteForOneClient` |
| | The listener counts by `client_of` | **None.** It takes two IPv6 networks, and loopback has one address. |
| | A hang-up ends a wait | `LetsGoOfAWaitingRequestWhenItsClientHangsUp` |
| | So does a timeout | `GivesUpOnAnAnswerThatIsNeverReady` |
| | Light clients go first | `NewcomersAreServedBesideAClientThatNeverStopsAsking` |
| | A client has one job | `AClientHasOneJobAtATimeAndALightOneGetsTheNext` |
| | All together have four | *new* `ManyClientsTogetherHaveOnlyAFewJobs` |
| | Work is processor time | `APauseIsNotWork` |
| | Jobs are charged | `EachJudgingIsChargedToTheListenerThatOrderedItEvenOfTheLatestEpoch` |
| | Jobs are shared; abandoned ones are dropped | `ParallelQuestionsCostOneJudgingAnEpochAndNoneIfTheirSendersHaveGone` |
| | A waiting request keeps its view | *new* `ARequestThatWaitsKeepsItsEpochThoughAnotherCloses` |
| | Old schedules are shelved | `APreviewAndAnOldScheduleShareTheShelfWithTheAccounts` |
| | A client has a share of the downloads | `OneClientsSlowDownloadsLeaveRoomForOthers` |
| | Old answers close their files | `OldResponsesHoldNoDescriptors` |
| | A full disk fails no answer | `ALargeResponseIsServedAndKeptThoughTheDiskTakesNoFile` |
| 2c3e0f10 | A client displaces its idle connection | `AClientAtItsBoundDisplacesAnIdleConnectionOfItsOwn` |
| | It never displaces a busy one | *new* `AClientAtItsBoundNeverDisplacesADownloadOfItsOwn` |
| 0bf8750f | A provider's addresses weigh together | `TheAddressesOfOneProviderLeaveRoomForOthers` |
| 1c7b99ee | Steady time pays the cap; the saved date never goes back | `ASlowClockThatIsPutRightGivesNothing` |
| | Restarts leave bytes for refusals | `CanStillRefuseAfterSeveralRestarts` |
| a7c41c3c | The warning about memory; the refusal | `ARosterThatOutgrowsItIsFirstATroubleAndThenRefused` |
| | Version 1 of cgroups is read | `IsTheLeastOfTheGroupsAboveTheProcess` |

Not tried, among smaller parts: c2fbf878's guards in the dealer, the sealer and the candidates, the rule's `_GLIBCXX_ASSERTIONS`, `run_node`'s call of `require_memory_for`, the preview's and the refresh files' jobs, and the `history` command.

One lead came from reading, and was not reproduced. `IndexFile::commit` takes the files' inodes again after it writes, so a history that is deleted *during* a commit would pass for sound from then on.

# Tests that were changed with the bug fixes

A test that is wrong may be replaced only by one as strict. A model that wrote none of these changes read each one's diff.
It judged by reading, and planted no bug to try them.

## As strict, or stricter

| Test | Change, and why it is no looser |
|---|---|
| `faults.health.readiness_is_not_announced_without_the_peer_port` | Its second start has `--new`. The fault, the limits and the three assertions are the same, and it now also fails if the first start leaves a store. |
| `RefreshTest.SlowsDownAndGivesUpWhenAllAreBusy` | It ends at exactly 4 minutes, where it took 5 to 6. It no longer demands that all 48 are asked, which was the bug. |
| `RenewalTest`, `MirrorsTest.checkpoint_of` | Later clocks in the set-up. `socks5` and `socks4` now count, and the test checks that they resolve names remotely. |
| `faults.client_files`, `operator.fetch_test` | They demand a refusal where they allowed a verdict. |
| `history.verifier_test`, `lab/history/ledger.py` | The first is still exact, against the table. The second holds `margin` under diagnostics as it does without. |
| `SetClock`, `ExplainTest`, `HttpServerTest.AsksAgain…`, `MonthlyCapTest`, `IndexFile.IsKept…` | The same limits, on processor time, wakes and a steady clock. The test that let a judging go uncharged now demands the charge. |
| `SealedLog.ANodeThatLacksAnEpoch…` | Still exact, for a longer window. |
| `CatchingUp.EveryNodeServesTheLatestThroughAStall…`, `LatestWatch` | The first asserted an unsound rule, and has a test of the opposite beside it. The second excuses less. |
| `Cutoff.ClocksThatAllStepForward…` | It asserted the loss, and now asserts that there is none. Three others restart their nodes to get the early close that they start from. |
| `SwitchToTickets.CostsANodeThatMustSkipIt…`, `Quarantine.ANodeWhoseRelaysHadAllLeft…` | They take a block away to force the skip. The assertions are the same. |
| `faults.two_releases`, `faults.released`, `tests/outside` | They name the new releases, and excuse the last one from less. A relay that changes its key may be unlisted. |
| `RelaunchTest`, `operator.fleet_test`, `files_test` | Five stores for the new bar, an address for each machine, and a type. Another model checked these three. |
| `Arena/BuiltIn` | Two worlds are no longer excused. |

## Looser

Each is the cost of a fix, and not a wrong test put right.

| Test | What it no longer demands |
|---|---|
| `RefreshTest.OnASlowLineJunkThatLeads…` | That it succeed with the default timeout. That case is [an open bug](bugs/junk-uses-up-a-slow-line.md). |
| `Schedule3.AStandingIsSmall` | 170 bytes. It allows 172. |
| The simulator's `close_is_due_at` | A prompt close of an epoch that slow clocks opened. It may run its planned length. |
| The simulator's `has_lost_sight_of` | That a sound key stay out of quarantine after a skip over epochs without tickets. |
| The simulator's check of outside senders' reports | Its author calls it looser. Nobody else has judged it. |
| The simulator's sweep | A switch to version 4 where colluders could hold over f seats of its committee, which is outside the promises. Five seeds of 400 passed only after this change and that to `close_is_due_at`. |
| `Following.AWriterThatNeverEndsItsLastLineCanBan` | That such a writer can ban its last rows, which is what a cut looks like |

## With the second set of fixes

These are the changes from 34a1c93e to 2a11a71a. A model that wrote none of them judged them by reading, and ran nothing. Tests that are new in that range are not judged, though some were changed again within it.

### As strict, or stricter

| Test | Change, and why it is no looser |
|---|---|
| `NewAddress.HasNoVoiceUntilItIsVerified` | An expected failure is now an assertion, on the same input. |
| `Split.OfEveryTownIntoHalvesLeavesOverHalfVerified` | Likewise. It demands 520 verified, where it demanded 400. |
| `TwoWorlds.TheSurvivorsOfATownOrMoversWhoLeaveDuringItsOutage` | Likewise. All 120 must also be verified after the outage. |
| `TwoWorlds.AHostThatMostPartnersSkippedOrOneThatOnlyItsFriendsTimed` | Likewise. It names the reason for the refusal. |
| `CatchingUp.ASmallAddressFamilyDoesNotVouchForANodeThatRestartedOnASlowClock` | Likewise. It checks throughout two epochs, not at two moments. |
| `Tickets.StayWithARunningNodeBesideTwoOtherMachines` | Likewise, on six seeds in place of one. |
| `faults.addresses.all_move_to_different_ports_without_a_seed` | Likewise. The former port must also be given up. |
| `faults.choice.a_list_is_withdrawn_though_its_hook_or_a_script_has_edited_it` | Likewise, with nine kinds of edit in place of one. For its time limit, see below. |
| `RefreshTest.OnASlowLineJunkThatLeadsDoesNotCrowdOutTheOnlyHonestSource` | It demands a valid verdict within the default time, not 15 minutes. That was the demand of `OnASlowLineJunkDoesNotUseUpTheDefaultTime`, which is gone. The bug's expected failure has a harder input. |
| The arena's `thin` | At most 1% accepted, where it was 7%. It is no longer an expected failure for that figure. |
| The arena's `small`, accepted | At most 25.3%, where it was 55.3%. For its verified share, see below. |
| `BeaconSizes.AllWork` | It was disabled. It now runs every size. |
| `FalseOffers.DoNotKeepMembersFromAskingTheLeader`, `Wait.WithheldDealingsHoldUpNoHonestLeader` | Honest leaders keep their 3 s and 2 s. Colluders' epochs were skipped, and are now bounded too. |
| The simulator's excuse for a pause | With tickets, a seat counts only if a fault really took its ticket. |
| The simulator's `close_is_due_at` | One slow clock excused a late close. Now a quorum must be impossible without a slow clock. |
| The simulator's excuse for an outside sender's report | It holds only if the node synced no report in that epoch or later. |
| The simulator's attackers | They moved to `lab/tricks`. The 22 tricks and their draws are the same. |
| `lab/sim/plant_bugs.py` | Six patterns follow the code. Three bugs are added, and none is removed. |
| Tests that ended a doubt with `--moved`, in `lab_sim`, `faults.store`, `faults.inheritance`, `DataFolder` and `outside/upkeep.py` | They use `--never-restored`, with the same assertions. New checks demand that `--moved` ends no doubt. |
| `Movers.AreRefusedByEightWithSlowRoutesAbroadThoughAllCollude` | The town starts with seats, since so many founders are now refused. Over 1,300 movers must still pass before they move, and none after. |
| `faults.fleet.a_loss_that_ends_while_watch_is_stopped_is_told_unless_it_is_forged` | With forged files it demanded silence. It now demands exactly a loss with the reason `in-a-missed-verdict`, and a return. The forged file must still be refused. |
| `faults.directory_feed.a_request_from_a_fast_clock_does_not_come_due` | The record has a new name. The ban must also hold for a new output file. |
| `TorChoice.PutsNoTextOfARelaysIntoATorrcAndNeverAnEmptyList` | It is still an exact match, with one more line. |
| `Forms.AListHasEachSetAsRunsOrBitsWhicheverIsShorter`, `tests/log/chain.h` | The same bytes are pinned as version 3's form. A new test pins version 4's. |
| `largest_messages_test.cc` | The longest list has the costliest slots. The limits are the same. |
| `Pairs.RememberSecretsButTakeEachEpochsOwnKeys`, `Pairs.RememberOnlySoMany`, the `probes` fuzzer, `RenewalTest`, `Unlisting.OfATownsWitnessesDoesNotEraseTheirDissent` | Only calls or fixtures changed. |
| `Directory.ListsAnEntryOnlyWithItsKeyAndAddress`, `operator/history_test.py`, `operator/install_test.py` | Each has one more case or assertion. |

### Looser

| Test | What it no longer demands, with old and new figures |
|---|---|
| `Outage.OfMostOfATownKeepsTheLivingRefusedForADayAtMost` | The 50 survivors had to be verified in the next epoch. They may now be refused for 27 epochs first. The old test passed, so this is a regression that the test now accepts. |
| `Restart.AfterANeighboursStopCostsTheRestOfTheTownNothing` | Its input was eased as it became an assertion. The six that stop had a town's usual times, and are now 0.1 ms apart. The new outage rule exempts just such relays, under 0.8 ms. Its last check passed on the old input, and no longer covers it. |
| The arena's `small`, verified | At least 95% became 90.3%. A promise that held is now an expected failure. |
| The arena's `late-escorted` | At most 1.1% accepted became 2.2%. |
| The arena's `shunning` | At least 89.7% verified became 89.5%. |
| `Arena.KeepsCalmVerdictsSteady` | At most 0.31% flapping became 0.34%. |
| The simulator's seeds, `run_trial` | Every violation failed a seed. Now none does, of any kind, once a switch of rules has given over f seats to colluders with over 15% of the roster. It is only counted. Such shapes stopped at version 3 before, and were fully checked. In return they now reach version 4. |
| The simulator's `has_lost_sight_of` | The excuse for holding back a key came from the reference log. It now comes from the node's own disk, and also covers a node ahead of the reference. |
| `Tickets.StayWithANodeWithoutSeatsBesideItsFreshImage` | The expected failure asked that no original lack its ticket after six epochs. An original may now lack it in every second epoch of 12. A new test demands that no seat is lost. |
| `PeersTest.WhileItProbesANodeServesLessThanAThinLineCarriesAndACrowdStarvesNoRelay` | The expected failure of under 250 KB/s is deleted, and 650 KB/s remains. Its replacement asks that a modelled line of 2 Mbit/s be free for over 480 s of 3,600. |
| `Unlisted.IdsThatWereDroppedLeaveTheRosterAfterADay` | The expected failure asked for 17 relays after 12 epochs. The test now asserts 20, the figure that was the bug. `ReplacedIds.*` bound the operator's share of the draws instead, from 35% to 15%. |
| `LostTickets.OfSoundFoldersThatPassForCopiesStopNothing` | This expected failure is deleted. Three doubted folders of seven still pause the log. `RenumberedStore.*` demand that a remount raises no doubt on two of three kinds of file system. The test for `chown` skips where inodes have no generations. |
| `Locate.*`, `Findings3.AVerifiedRowNeverContradictsItself` | Every verified relay needed its true country in its list, and an honest one at most six countries. Under `other-places` the list is now empty. Reykjavik's was exactly Iceland. |
| `TwoWorlds.ANewcomerThatTheOnlyWitnessesOfATownPlaceThere` | It pinned a list that omits the true country. It now asks that both countries stay possible, which an empty list meets. |
| `Countries.IncludeOneThatHasNoTownInTheRegion` | It checked a network's verdict. It now checks only a study's, without panels. |
| `Arena.ListsNoCountryBeyondWithinKm` | It skips rows under `other-places`, where it skipped only those without a basis. Nothing is lost while their lists are empty. |
| `faults.choice.a_list_is_withdrawn_though_its_hook_or_a_script_has_edited_it` | The expected failure allowed 3 s for the withdrawal. The test now waits up to 120 s. |
| `faults.proxies.a_torrc_is_not_fetched_through_what_may_be_the_tor_that_reads_it` | `--follow` for exits through 127.0.0.1 had to be refused, and is now allowed. Two other cases must be refused, and a new test with real Tors covers the allowed one. |
| `operator/fetch_test.py`, the renewal | The proxy was asked for the three named hosts alone. It is now asked for the founders' mirrors too. It is still an exact match. |
| `outside/route_promises.py` | All nodes had to tell the same alarms. Now only nodes of one release must. |
| `outside/client_promises.py` | `watch` had to give the verdict's reason. It may now give `in-a-missed-verdict` for an epoch that it says it missed. The status must still match. |
| `Schedule3.AStandingIsSmall` | At most 172 bytes became 174. |

### The accuracy figures

No change to the lab makes them easier. `lab/arena`, `lab/holdout`, `lab/history`, the `Makefile` and `.ci` are unchanged.
`lab/world` gains one attack family, `steps`, and the other families draw the same cases as before. It joins the group `sly`, so that group's averages cannot be compared with earlier ones.
The table in docs/accuracy.md moved from seed 4100000 to 4200000. Its usual families fell from 3.0% accepted to 0.8%, but version 3 also fell, from 3.0% to 1.8%. So about half of that gain is the seeds'. For attacks on a running network the new seeds are harder.

### Statuses in journal/bugs

| Record | Change | Judgement |
|---|---|---|
| `countries-can-omit-the-true-one` | `limit` to `fixed` | Wrong. Its own text says that `radius_km` still rests on the town, and that lying towns which prove each other still get a short list. Only one case is mended, by giving no list. |
| `short-epochs-fill-a-large-nodes-line` | New `limit` | Not shown impossible. It names a mend that was not built. It should be `open`. |
| `requests-fill-the-thinnest-lines` | `open` to `fixed` | Only eased. A line of 2 Mbit/s can still be full for most of the hour, and one under 1.5 Mbit/s for all of it. No real line was tried. |
| `a-restart-after-a-neighbours-stop-refuses-the-town` | `open` to `fixed` | Fixed for one machine, as the record words it, but shown only on the eased input. If the stopped relays share no room, the town can now be refused for up to a day. |
| `movers-leave-during-an-outage` | `open` to `fixed` | Wrong. Its test passes, but on unseen seeds `blackout` still accepts 11.0%, and 61% at worst. Version 3 accepts 14.8%. docs/accuracy.md lists this attack as one that breaks the promise. It should be `open`. |
| `dropped-ids-swell-the-roster` | `open` to `fixed` | The harms that it lists are mended under version 4. The roster still swells, as its title says. |
| `two-extra-machines-take-seats` | `open` to `fixed` | Fixed in part. By its own text the same race remains after a stall, and that is not shown impossible. |
| `clone-of-a-seatless-node-takes-its-seat`, `sound-folders-pass-for-copies` | `open` to `fixed` | Fair, though neither old test passes. Each has a real mend, and the node cannot tell the remaining cases apart. |
| `a-new-address-keeps-its-voice`, `different-new-ports-need-a-seed`, `slow-clock-on-an-ipv6-island-serves-old-latest` | `open` to `fixed` | Right. Each expected failure became an assertion on the same input. |

### What was done about that

The restart test's old input is back beside the new, and passes. The outage test has its old demand back, as [an open bug](bugs/an-outage-refuses-the-survivors.md). `requests-fill-the-thinnest-lines` is open again with its old expected failure, and `countries-can-omit-the-true-one` is a limit again.
`movers-leave-during-an-outage` is open again too, with a case of `blackout`. The arena's `small` and `shunning` have their old bounds back. `late-escorted` and flapping are bounded at 1.7% and 0.327%, and expected failures demand their old bounds. The other statuses stand.

## With the third set of fixes

These are the changes from 6a7f4dfe to 54d52a2c. A model that wrote none of them judged them by reading, and ran no test.

### As strict, or stricter

| Test | Change, and why it is no looser |
|---|---|
| The expected failures for junk on a slow line, many providers, slow liars, an older rule's refusal and wild previews | Each is now an assertion on the same input. |
| `SharedLine.NewAddressesKeepOutTheirLike…`, `AlarmsTest.RefusedLiarsWhoArrive…` | The first asserted that a client is refused, and now asserts that it is not. The second is still exact, with three more alarms. |
| The arena | `small` must verify 95% again, and `shunning` 89.7%. `late-escorted` may accept 1.7%, and flapping may be 0.312%. Those two are still above version 3's bounds, which are expected failures. |
| The simulator's `run_trial` and its excuse for a pause | No violation is ignored. A seed whose switch captures the committee is played again on version 3. A pause needs votes that a fault really took. |
| The history check | An epoch with a fault could accept 10 points more than its twin. It may now accept one more liar, or one in 40, which is less in every run of the campaign. |
| `Upgrade.SeatsNoDeadInPlace…` | Its expected failure now pins version 3's frozen draw. `NewRules` makes the demand of nodes instead. |
| `private_tor.py`, `outside/detail_promises.py`, `faults.released`, `lab/alarms`, and the fixtures of `NewRules`, `RefreshTest` and `FollowerTest` | Only set-up and parsing changed. |

Two new tests of `HarmIsInProportion` were eased after they failed. Both hard cases are back as expected failures.

### Looser

The simulator's `LatestWatch` has the bar of a proof in place of half of the seats. That is mostly the same or higher, and slow clocks are no longer excused.
But with 13 seats among 13 relays, six vouchers now pass where it took seven. With five seats among five or six relays, two pass where it took three.

### Statuses in journal/bugs

| Record | Judgement |
|---|---|
| `slow-liars-raise-no-alarm`, now `fixed` | Mended in part. Nine of 20 cases of `trickle` raise an alarm, where eight did. The other 11 are not shown to be beyond any sign. |
| `many-providers-fill-a-lane`, now `fixed` | Mended for clients only. 200 addresses still hold an `export` for 18 minutes. The record no longer names proof of work, which was not tried. |
| `junk-uses-up-a-slow-line`, `an-older-rules-refusal-lasts`, now `fixed` | Fair. What is left of the first is very unlikely with 15% colluding, and what is left of the second looks like a caught mover. |
| `mistaken-claims-refuse-a-country-in-a-fault`, `fixed` | Its fix lets far movers be verified, which is a worse kind of fault. That has an expected failure. |
| `an-honest-crowd-is-refused-for-good`, `few-witnesses-leave-newcomers-contested`, `bad-routes-refuse-a-fleet-of-founders` | Each mend also lets more liars pass, by its own record. No expected failure was added for those. |
| `tors-signatures-are-not-checked` | It was called a `limit` with no proof and no attempt. It is now open. |
| `going-back-late-seats-the-dead`, `previews-miss-in-wild-worlds`, `a-cut-between-two-providers-refuses-new-york` | They were closed too soon, and are open again. |

### Promises

The last four were narrowed with the second set of fixes.

| Promise | Judgement |
|---|---|
| A refresh ends within four minutes. | Junk on a slow line can now make it 20. That is a fair price, since it used to fail. |
| `directory` refuses a source that lacks over a tenth of the relays. | It now believes one that lacks a fifth, two hours after the last edition. So a filtered source can unlist them. |
| Accuracy | The table moved to other seeds, where version 3 too accepts less on a running network: 1.4%, for 5.0%. It measures a rule with two changes that were then left out. docs/accuracy.md says so, but the README does not. |
| Recovery | It is whole again: rests no longer delay a returning node. Only the simulator shows that. |
| `countries` has those that the times leave possible. | An empty list is safe, but `--not-in` then drops all of Iceland. That is rightly [an open bug](bugs/not-in-drops-remote-countries.md). |
| Epochs offline cost no standing. | 168 in a row now end it, but only where the town is proved, so it can be earned again. That is fair, though neither docs/operating.md nor the changelog tells operators. |
| A relay with a quarter of its pairs 3.5 ms slower must win its own vote. | Far pairs alone no longer count, which is fair, since its region must find it as quick as ever. But the promise is narrower in a second way: a seventh of those pairs must now be 12 ms slower. |

### What was done about the third set

`LatestWatch` now demands both bars. The records of slow liars and of the mirror's lane are open again, with expected failures. The mends for an honest crowd and for bad routes [were undone](rule-4-founders-again.md#undone), so their three new tests are expected failures.
With that, the bound on flapping went from 0.312 to 0.327%. It had been 0.34% before this set. The table of accuracy was measured again on the rule as it is. Nobody else has checked these steps.

## The last set

| Test | Change | A second model's judgement |
|---|---|---|
| `Joins.HaveThePreviewedStatusInWildWorlds` | Nine in ten is an expected failure again, since [a mend](bugs/an-evening-refuses-the-homes.md) left 215 of 240. Its floor fell from 216 to 215. | Acceptable as a recorded cost, but no stricter. Two smaller mends were dropped for missing such bounds. |
| `faults.fleet.one_message_names_a_dead_machines_relays_and_one_its_return` | It [kills between two probings](bugs/fleet-test-killed-in-the-first-round.md). | Right, though it no longer covers a kill during one. |
| `faults.relaunch`, a client with a named state | It follows the new behaviour. | As strict |
| `faults.tor.a_follower_behind_the_tor_that_it_restricts_recovers_and_lets_nobody_else_out` | It failed once on an unlisted exit. It took the last hop of any circuit for an exit, also of one that was half built, and now takes only built ones. The failed run kept no circuits, so that cause is not shown. | Sound, and as strict. A real leak is less likely, and [a later trial](tor-exclusions.md#the-unlisted-exit-that-a-test-once-saw) found none. |

## When Tor's list moved into its memory

[The design](owned-tor.md) changed what `fetch` promises. The next section judges these.

| Tests | Change |
|---|---|
| 14 of `faults.choice`, on keepers, their claims and their hooks | Deleted with the keeper. `faults.tor.no_list_outlives_…` and `faults.choice.a_single_run_leaves_no_process_…` test what replaces it. |
| Two of `faults.choice`, in which a malformed command line withdraws a file | Deleted. It now changes no file, which one test demands. |
| `faults.choice.a_torrc_keeps_its_own_vanguards_through_a_refusal` | Replaced by a test that the secret lasts, and is private. |
| `faults.choice`, on single runs that fail | They write CSV or JSON, where they wrote ids or a torrc. Those on followed torrcs read the first line, since the rest is always closed. |
| Two of `faults.proxies`, on the gate | Deleted with it. A proxy at `[::1]` or a Unix socket is no longer refused. One over HTTP, or with a user name, is. |
| `faults.tor.each_hop_…` | It has followers beside printed torrcs. For those it also checks third hops and open streams. A printed torrc may now have conflux, and is not reloaded. The list is a third of the routers. |
| `faults.tor.no_third_hop_…` | It passes. It has 20 streams for 100, but also fails on any spare circuit. |
| `faults.tor.a_follower_behind_…` | Strangers' streams are held, not turned away. It ends them before the next list, which would rightly carry them. |
| `TorChoice`, with no consensus | They expect addresses for fingerprints. |

These parts were each taken out in turn, and a test then failed: ownership, the timer, the child of process 1, the closing of circuits, the reload that reads no file, no spare circuits, the first circuit, the undoing of `SAVECONF`,
the holding and the closing of strangers' streams, both limits on IPv6, the refusal in a replaced file, and the check of the secret's mode. Two of those tests first had to be made stricter.

## From 0.4.0 to 0.5.0

A model that wrote none of these changes read the difference from 17068b00 in `tests`, `lab/sim` and `lab/history`, and ran the suites of Tor, choices, proxies and the directory's feed.

### Eased, and restored

`faults.tor.no_third_hop_…` had gone from 100 streams 2 s apart to 20 streams 1 s apart. Its new check for spare circuits aims at the known cause alone, so both numbers are back. It passes, in 269 s.

### Looser

| Test | Judgement |
|---|---|
| `NewRulesInASmallNetwork.WaitIfMostGoBack…`, `NewRules.SeatNoDeadInPlace…` | Two assertions became expected failures when the switch under test became that from version 4. A third went the other way. They show [an open bug](bugs/going-back-late-seats-the-dead.md). |
| `faults.two_releases`, the switch, and the outside check's `switch` | With no newer rules, no real node of 0.4.0 meets a switch. The first must come back when nodes offer version 5. |
| `tests/attacks` | Version 4 keeps its eight seeds and every bound. Version 5 plays two seeds, and its failures are listed as expected. It has not shown that it is as strict. |
| The outside check's `back-and-forth` | Its second storm has outages and lost disks, so only the first of two still has faults during a catch-up. It is wider, but has half as many of those. It was not restored, since no run could be made. |
| `format1.commands`, the relaunch | It now takes a build of 0.4.0, which CI has, and checks one member's old epochs where it checked four. Nodes no longer pass those on. |
| Two of `faults.choice`, on malformed command lines | The promise is weaker: the file stays. But no file now holds a list without its expiry. |

### As strict

| Test | Why |
|---|---|
| The keeper's and the gate's tests, quarantine, fetching by parts, format 1's relaunch, and the simulator's seeds on version 2 | Their code is gone. Seeds keep their numbers, and three in four still switch rules among the faults. |
| The other rows of the last section | What left a file's text is checked in a real Tor. A stream that waits may rightly leave once a list is back, so the site is checked before that. |
| `faults.directory_feed`, sources 1 and 3 hours old for 20 and 30, and the fast clock's | An older source is now refused outright, so the old inputs would no longer reach these checks. Three hours is the stricter bound. |
| `AtlasProbes`, `Study.Atlas`, the page's radius | A disconnected probe loses its address, and a circle of 3,196 km shows no point. The status and the country are still demanded. |
| `ASSERT` to `EXPECT` in `tests/attacks` | A failure still fails the test. |
| The simulator's `holds_ticket` | It denies more tickets, after a rollback or a move. That is stricter for each signature, and excuses more pauses, but only where the fault really took the ticket. Two new scenes show one each. |
| Four of `AddARelay` | Their epochs now have few reports, or the stopped newcomer would be evicted before it has the seat that they test. Their demands are the same. |
| The outside check | It excuses only the positions that are no longer shown, and checks more. Its plants take a complete epoch in place of the second. |

### Changed by the judge

Nobody else has checked these.

| Test | Change |
|---|---|
| Printed torrcs in `faults.tor`, `faults.choice` and `TorChoice` | [They have no list now](bugs/other-ways-for-a-list-to-stay.md), so tests of what it held are deleted, or use routers. |
| `faults.tor.tor_enters_only_…` | Its check of links moved from a printed torrc to a followed one. It failed once on the Tor that prefers IPv6, with a link to an authority, which the manual allows for a first directory. That Tor's circuits are checked instead. |
| `faults.directory_feed.only_a_private_network_…` | A consensus with no public address is [no longer checked by default](bugs/tors-signatures-are-not-checked.md). That is a weaker promise to test networks. |

### Two tests of the probes

`SecondAddress.ThatIsSilent…` and `NotAsked.IsNotWonBySilenceOnOneFamily…` expected no answer where only IPv4 answers. That was version 1's report, which nodes no longer make. They now expect the time that is marked as over IPv4 alone, as every later version reports it.
A model that did not write that change checked it, and asked for the first test's bound on the time.

## Version 5 and the restart, on real nodes

A model that wrote none of these read the difference from 818f8d64. It agrees with each row, and adds the next section.

| Test | Change |
|---|---|
| Those of `relaunch` and `inherit` | Their code is gone. `faults.released` opens stores that 0.4.0 relaunched twice. The page's test launches a second network with `genesis`. |
| `faults.directory.a_node_restarts_beside_…` | It read `directory_size` as the number of rows, which version 5 no longer states. The good copy now has a `network_size`, and that must stay. |
| `faults.directory_feed.a_verdict_counts_…`, `faults.recipes.a_node_that_was_down_…` | They start on version 4. The first has a node of 0.4.0, and the second needs joiners with seats. |
| `faults.tickets.incoming_seats_may_all_lose_their_disks_…` | It starts on version 4. It empties six disks of ten, which under version 5 stops the log for good: a weaker promise, and the price of the restart. `faults.restart` empties three of eight. |
| `faults.offers` | Version 5 places a relay 120 km from its witnesses as closely as they are. It is now 290 km away. |
| `faults.health.a_checkpoint_that_lies_beyond_the_log` | Weaker: for a stopped node `doctor` only warns, since a restart puts the epochs' numbers ahead of the calendar. It still fails once the node runs. |
| `Joins.AnywhereHaveThePreviewedStatusInWildWorlds` | Weaker: version 5 gives 102 of 120 on its seeds, where the floor was 106. On unseen seeds the two versions are alike. |

### In the simulator and the lab

Some 20 tests of `tests/lab_sim` were moved to version 4 with their demands unchanged. The judge ran all but the one with 30,000 relays on version 5. None failed there by a fork or a lost report.

| Tests | Judgement |
|---|---|
| Two of `Tickets`, on images of a node without seats | **Weakened,** since such a store now pledges and endorses. They are back on version 5, with as many images, but with no more relays down or doubled at once than the gate allows. Nobody else has checked that. |
| Seven of `AddARelay`, `TakeIn` and `Tickets`, in which a joiner gets a seat, and `Colluders.FListsThatNameALateReport…` | **Less is covered.** Their set-up fails on version 5, and they have no counterpart there. |
| `LostTickets.OfAWholeCommittee…`, `CatchingUp.EveryNodeServesTheLatest…`, `CatchingUp.ACrowdOfSlowNodes…` | **The promise is weaker** on version 5, which waits for pledges. The second fails there even with 63% alive. |
| `Partitions.OnlyTheSideWithAQuorum…` | **Looser:** its partition no longer spans a handover, where version 5 would give its 29% of colluders over f seats. |
| `TwinTest` | Its fault is larger and it counts new proofs, since a proof now lasts. It shows the same. |
| `faults.egress` | The check that `relaunch` goes around no proxy went with it. `restart` has the same guard, and no such check. |
| The rest | As strict |

Those gaps have since been closed, but for the last row. The model that mended the pledges wrote these, and [another has read them](#from-8dc37a4c-to-8810b538).

| Tests | On version 5 |
|---|---|
| The seven with a joiner | Each runs on both versions, with the same demands. A new id gets no seat for days, so on version 5 the joiner is a new key for a founder's id. Four of them have 10 or 20 relays there, so that 60% pledge without it. |
| `FListsThatNameALateReport…`, `TheOnlyWitness…`, the two of `AnOldDisk` | Both versions. On version 5 the first and the last two keep one committee, and those two have ten seats. |
| `CatchingUp.ACrowdOfSlow…`, `…EveryNodeServesTheLatest…` | The crowd is 22 newcomers beside 8 founders. The stall lasts as long, but every relay has a seat, and half of the nodes only follow. |
| `Partitions.OnlyTheSideWithAQuorum…` | The first form is back for version 4. Version 5 also spans a handover, with 15% of colluders, whom the near side needs. |
| `Tickets.StayWithANodeWithoutSeats…` | It is back as it first was, since a key on two machines now pledges. |
| `faults.egress.restart_asks_no_relay_around_a_proxy` | New |
| Still on version 4 alone | `SilentNewcomers`, whose eviction only version 4 has. `Epochs.WhereBlocksAreLarge…`, which runs 256 of 30,000 relays. And `ThinLines.LoseLittleMore…`. |

`operator.walk_through_test` failed one run in four under version 5. With terms of two epochs, the second committee is drawn before anybody has reported, and so has three of the four founders. The test now waits for the third term, and demands the same.
A model that did not write the change judged it as strict. `faults.directory_feed` now also waits through the null date that a starting node shows.

## From 8dc37a4c to 8810b538

A model that wrote none of it read the diff of every changed file of code in `tests`, `lab/sim` and `lab/history`, but for four that only gained lines. It judged by reading, and planted no bug.

### Looser

| Test | What it no longer demands |
|---|---|
| `Arena/Version5` | Four bounds on false claims rose. `small` allows 33.9% for 27.7%. `empty` (1.3%), `blackout` (2.4%) and `spread` with 40% of a region down (3.8%) met the promised 1%, and are now expected failures. That last may also verify 93.6% for 93.7%. Ten other worlds have tighter bounds, as `anycast` with 10.5% for 95.3%. |
| `tests/attacks/version5/known_bugs_test.cc` | It excuses 97 tests for 88, and 121 assertions for 116. 25 tests are new to it, and 16 have left. |
| `lab/history`: the committees `third` and `stalling` | Their term is 100 epochs for 3, so no handover happens with colluders in f seats. It was changed after they stalled the log. They are far over the assumed 15%, but nothing with that share replaces them. |
| `lab/history`: `spare_nodes` | It takes away only as many as leave 60% of the founders to pledge. That is version 5's weaker promise, and a lighter fault. |
| `lab/history`: `cut_directories_short` | It takes every node's word that it kept its directory, where it read the size in the sealed verdict. Version 5 states none. |
| `Speculation.ALateReportIsTakenInByASecondOne` | The report comes 10 s before the close, where it came 6 s before. No forecast begins that late now, and a new test demands so at 3 s. |
| `PromiseWatch`: Gate | Outside a restart it counts only the former regulars, and takes the excused for pledged. It has those from the product's `excused_regulars`, so a mistake there can hide. The check for forks uses the same easier gate, and so is stricter. |
| `tests/outside`: a side with under 60% seals at most one epoch | It skips a side with half of the relays, if the last block had under 70% of the reports. That is wider than the promise, which takes two fifths away for two epochs. |
| `tests/outside`: `may_follow` | A verdict may go back from any epoch that a restart skipped, and not only from a known orphan. |
| `ThinLines.LoseLittleMore…` | The bound of 41 s is gone, so a slowing of both runs would pass. The ratio was an expected failure, and is now demanded on three seeds. |
| `MonthlyCapTest`, `faults.http_rate` | Refusals may take an eighth of a day's share for a twelfth, and a set-back clock may cost 4 hours for 3. The share is drawn by several addresses, since one may no longer have it. The cap is the same. |
| `StateDownload.HelpersShare…` | It allows one more request, for a helper that is now busy once. |
| `SignatureMemo` | Simulated nodes check reports singly, and are charged half. So the simulator no longer runs the batch's code, which `Batch` and real nodes do. |

### As strict, or stricter

| Test | Change, and why it is no looser |
|---|---|
| The tests of `tests/lab_sim` that now play both versions | Version 4 keeps its set-up and demands. Version 5 is added, in the easier set-ups that the table above names. |
| `LostDisksWithoutSeats`, `ShortWindow.LeavesALargeNodesLine…`, `faults.tor.saving…` | Expected failures became demands. The first has a new one, for half of the disks in one epoch. The last demands that Tor refuses a saved list, and no longer that the follower at once closes the hop in the torrc. |
| `Tickets.StayWithANodeWithoutSeats…` | It has 12 relays for 21, and as many images. |
| `ViewTimerTest`, `AnyWeights.NoChainOfSmallLies…`, `Adversary.AFarIpv6Address…` | 100 s for 120, 500 km for 1,000, and a new bound. The chain has shorter steps, and shows that it grew by 250 km, where it showed 500. |
| `operator.fleet_test` | Two tests gave way to ten. `init` now applies the changes that it refused, and keys and edits must still survive. |
| `ExplainTest`, `LatestWatch`, `ReferenceLog`, the rest of `tests/outside` | They demand more. `forget_endorsements` is a scenario of its own, and still runs by default. |
| `SealedBytes.OfVersion5…`, `tests/vectors/version5.txt` | New hashes, since version 5 changed in place. Those of version 4 are untouched. |
| `plant_bugs.py`, `Batch`, `Pairs`, `Index`, `tests/fuzz`, `faults.restart`, `lab_wide` | They follow changed interfaces. |
| `faults.offers` | Its relay claimed a town 285 km from witnesses that timed it at once, which the rule no longer verifies. It now lies between two towns, with the same demands. A second model found it as strict, but it passes the relay over for its `basis`, and only `filter_test.cc` still does so for `within_km`. |

## With two networks

The model that [changed the weights](rule-5-two-fits.md) wrote this, and no other has judged it. All of these are looser, as the cost of that change.

| Test | What it no longer demands |
|---|---|
| `Study.Atlas`, two meshes | Over 64 of 80 and 160 of 200 verified. It asks for over 60 and 150. The earlier weights verified all, and these verify 61 and 154. |
| `Arena/Version5`, three cases | 94.7, 94.8 and 94.9% verified. They ask for 94.0, 94.7 and 92.3%. The last of them, and `quick`, must now accept at most 1%. |
| Six scenarios, in which liars get in | They are now expected failures: `Dodging.ByALargerCrowdInAnEmptyPlace…`, `Founders.AreNotProvedByEmptyPlacesThatOutnumberThem`, `Flood.OfLateSquatters…`, `Movers.WhoAreACrowdAreRefusedOnTheWord…`, `ThinLaunch.DoesNotHand…` and `FaultsAdmitNobody.ThatACrowdOfEscorts…/1`. |
| Ten scenarios, in which the honest are refused | The same: `Boasters.AtTheEdge…`, `Flood.OfFoundersCostsOnly…`, `IllWishers.CannotRefuseATownThatItsNeighboursProve`, `LongFault.EndsThoughTwo…`, `LongFault.OfThreeLines…`, `Newcomers.GainNothingByTheLines…`, `Renumbering.OfAllATownsWitnesses…`, `SlowHour.IsForgivenThough…` and both of `SlanderWinsNothing.ThatComesFromTheSmallTownsAround`. |
| `LongFault.OfMovers…`, `Flood.WithEscortsIsRefusedWhere…` | Each is expected to fail two checks, where it failed one. |

Twelve expected failures became demands. The vectors and the stored network of version 5 were made anew.

## The eased history scenarios, judged

A model that wrote none of the product, and none of those changes, held them against the manual.

| Change | Judgement |
|---|---|
| `third` and `stalling` keep their first committee | Right for them: a draw after an outage gives their 26% and 30% over f seats, which no promise covers. But it left no small run with a handover beside seats that stall. **Restored** as `seventh`, with 15%, through crashes, power cuts and partitions. |
| `spare_nodes` leaves 60% of the relays | Right, and looser than what 0.4.0 passed. The manual promises nothing beyond that, and the difference is [an open bug](bugs/lost-disks-without-seats-stop-the-log.md) with an expected failure. `liars-recovery` still empties a third of the nodes twice. |
| A cut directory is judged by the nodes' status | **Wrongly eased,** since a node could say so and still seal the cut list. The last row now has a `network_size`, and the sealed verdict must state it. The status is demanded too. |

| The judge's own change | A second model's judgement |
|---|---|
| `liars-upgrade` holds version 5's epochs against a launch on version 5, and not against its start on version 4 | As strict about harm that the switch does. It no longer notices that version 5 verifies six points fewer in that world. A run whose rules change unasked now fails, as that model asked. |
| `rest` plays 13 clusters at once, in place of 18 | Nobody else has checked it. That round had never run. Eighteen would have taken about 29 of the 32 cores. |

These changes to the simulator's checker were judged by reading.

| Change | Judgement |
|---|---|
| [Vouching revives only the tickets on the disk](bugs/the-checker-revives-erased-tickets.md) | Stricter about who may sign. It excuses one more pause, in which the tickets were really gone. |
| [The excused may endorse](bugs/the-excused-cannot-end-a-stall.md) | It demands just the new rule. It still takes the sets of the away and the excused from the product. |
| [A follower may lack an old orphan](bugs/the-checker-takes-a-follower-for-a-keeper.md), and [a late list is no attendance](bugs/the-checker-takes-a-late-list-for-attendance.md) | Looser, each by a case that the manual does not promise |
| A loss of over 40% of the tickets counts as a pause | Looser. The manual says that the log then waits, but an open bug no longer fails a seed. |

## The directory's patched edition

`faults.directory_feed.an_unchanged_edition…` counted the bytes of every poll from before the edition was signed, so its result went by the machine's speed. It now signs first and counts from the publication, with the same bound.
A second model found it as strict, but for the order in which `directory` writes its two files, which only a race had checked. That model also found the section on two networks true to its diff.

## From b1dc2578 to the next release

A model that wrote none of these changes judged them by reading their diffs.

| Change | Judgement |
|---|---|
| `Ration.AHeldRequestThatThrows…` no longer demands that a failed read for a peer stops the node | Right: that was the bug. It now demands that no link closes, and that `bad_alloc` stops the node. `LaterFailure.OfTheNodesOwnDiskStopsIt` has the node's own reads. |
| `block_fetch_test` passes the seats, and `client/restart_test` a `Need` in place of a deadline | As strict. Only arguments changed. |
| The fuzzers' history draws its tickets from a seed | As strict, and now the same in every run. A node that starts afresh now fails a run too. |
| `check_audit` and `apps_test` have more assertions, `tor_consensus_test` expects the ports, and the API's schemas demand more fields | Stricter |
| `faults.tor.each_hop…` waits for both marks side by side | Stricter. The old wait was true at once for a lone entry. |
| `faults.tor.a_follower_behind…` makes streams wait by `MiddleNodes` | As strict. It resets that before the streams that the follower must hold. |
| `apps_test` puts the mirror beyond loopback for its proxy variable | Looser on purpose, since loopback is now exempt from proxies. `interfaces_test` has both cases. |
| `FollowerTest.DoesNotKeepAnOlderVerdict…` expects the later verdict, and the failure | Another behaviour, checked as strictly. The older verdict still fails it. |
| A preflight also allows `Authorization`, and the crate's test of redirects has a case for https | As strict. The old cases stay. The new one shows only that https is tried. |
| The verifier's test takes any `valid_until` that is not empty | As strict on the old columns. `choice_test` checks the new one's value. |
| `lab/history/ledger.py` takes a vast circle or none from a released client | Slightly looser, since 0.4.0 shows it and 0.5.0 does not. This build is held to one form. |

Other models, which wrote none of these either, judged the rest.

| Change | Judgement |
|---|---|
| Three checks in `tor_test` took a mark in `ExitNodes` for a closed hop, which it no longer shows | **Looser without need,** though their text was the same. Streams back one of them up. The other two now also demand that every exit is excluded. |
| Latecomers, clients of both releases, the backup, the halt after a switch and the client from a checkpoint run beside 0.5.0, and no longer beside 0.4.0 | Looser, since the code still serves 0.4.0 |
| The outside check and `lab/history` play the switch from 5 to 6 | The one from 4 to 5 now meets faults only in `restart-at-switch`. |
| The attacks play version 6, and no longer 5 | Digests pin version 5. |
| The script of the slow decline loses 55% of the relays in 22 epochs | No safe rule could follow that. |
| `restart_trial` demands an orphan's seal of a follower, however old | Stricter |
| The simulator lets a node pass endorsements on without a floor | Slightly looser. Once anybody has sent an endorsement, a second store that signs it without its floor goes unnoticed. |
| In d004ccdd, a paused node of the simulator must name its cause, where it had to say "restart" | It was looser in two ways. It again demands words for a lack of pledges, and decides by itself whether a restart is possible. |
| `guides_test` uses the rehearsal's port, and the tests of renewal have one more case | As strict |

### Version 6's rule

One model judged f2bb8bc8 and 7516c15a, and ran the seven scenarios to see which check fails in each. No change admits a liar: every new failure is a check on the honest, no bound on liars rose, and no test was deleted. It agreed with the trade, since a false `verified` endangers clients and a refusal does not.

| Passing test that became an expected failure | Was the mended bug worse? |
|---|---|
| `Movers.OneAloneDoesNotCostItsTownItsVerdicts`, `LongFault.DoesNotLeaveTheTownToALiarWhoSlept` | Yes. Each has a true twin, and errs safely, though one key sets it off. |
| `Outage.OfAWholeTownDoesNotHandItToOneWhomItKeptOut`, and one more check of `Renumbering.OfAllATownsWitnessesDoesNotHandItToLiars` | Yes, the first narrowly. But the town is now refused before the fault, so their checks on the liar no longer test what their names say. |
| `LongFault.EndsThoughLiarsDisputedTheTownMeanwhile` | Yes, but the refusal outlasts the attack by a day. |
| `Adversary.TwoDissentersInEachTownDoNotRefuseAContinent` | Yes, at 69% against a bar of 70. At its request, it now has a floor of 65. |
| `SlowLines.ThatShowOnlyInTheirTownDoNotRefuseIt` | **Not as it was filed,** under liars. It has no attacker. |

It agreed with four lower floors for the honest in the arena: `spread` from 94.0 to 93.7%, `late-movers` from 94.7 to 94.6%, a region's outage from 92.3 to 91.9%, and `thin` from 95 to 94.3%. It found **no need shown** for `shunning`, from 95 to 90.9%. Those last two had kept the promise.

## While the close was made faster

A model that wrote none of the changes read them all. Those not named here only added checks, or moved code.

| Change | Judgement |
|---|---|
| The two tests of a lost quarter pass over a first draw that gives the dead over f seats. Seed 1 had come to give them 14 of 40. | As strict on the draws that they keep, though it is a change of seed after a failure. At the reader's request the search ends after two. |
| `exits_stay_closed_after_a_stop` was an expected failure that looked for a leak for 300 s. It now tries three hosts for 5 s each, on more Tors. | **Weaker in time,** and wider otherwise. Its author saw the old build fail it. |
| `false_delta_test` keeps its 250 MB for the case as found, and allows two new cases 380. | Those two would **fail the old bound,** at 266 and 319 MB. |
| `ThatAnEarlierReleaseFiled…` no longer checks that its set-up erased one key. | Stricter on the result, but it cannot tell whether its index still differs from a new one. |
| In the tests of a lost quarter, a survivor whose six partners are all dead must be unverified. One came to be so. | A second reader found that slightly looser, with cause. At its request at most one may be. |
| `a_closed_exit_hop…` has even bandwidths, and waits on one Tor. It had failed in 4 networks of 11. | Stricter, by the second reader |
| `test_a_run_may_be_killed_at_any_write` copies a dangling link as a link. The memory's test expects the new estimate. | As strict |
| `Cluster.KeepsItsPromisesThroughKills` took any process with a node's id for that node, and failed once while ids wrapped twice a minute. It now reads the command line. | As strict, by a later reader. The test also shows that the check finds a node that runs. |

## Taking back what was eased

A model that wrote none of the product went through all that had been eased since release 0.4.0, and ran the strict form of each where there was one. Nobody else has checked its own changes.

### Restored, or replaced by as strict a check

| What was eased | Now | Result |
|---|---|---|
| The simulator's gate took the excused from the product. | It works them out by itself. It still takes the regulars from the sealed state. | 200 seeds and 120 restarts pass. |
| It let any node send an endorsement without its floor, once somebody had sent that one. | Only a node that was itself sent it may. | The same |
| It took no late list for attendance, and so excused a node that gave up a sound ticket. | That hid [a bug](bugs/posted-reports-pause-the-log-after-an-outage.md), which is mended for nodes that do not skip. The excuse is gone, and the older one now covers only a node that has skipped. | Its seed, 100588, passes. |
| The outside check skipped any side with half of the relays after a block with under 70%. | It works out the excused from the blocks, and skips only a side that has 60% with them. | `restart-returns` passes, and catches its 12 planted faults. |
| It let a verdict go back from any skipped epoch. | Only from one that a quorum is proved to have decided. A store that serves nothing has the same bound. | The same |
| `back-and-forth` had one storm during a catch-up, for two. | It has both, and the wider one too. | It passes. |
| `liars-upgrade` no longer held new rules against the run's own start. | It does, and against a launch too. It now plays the switch from 5 to 6. Version 5's six points are [an open bug](bugs/version-5-refuses-honest-towns.md). | It passes. |
| No run had a handover beside colluders in f seats. | `third` has terms of three epochs again in `control`, `crashes` and `partitions`. | Each passed once. |
| `ThinLines.LoseLittleMore…` had no bound of 41 s, and played only version 4. | It has the bound, on three seeds and on versions 4 and 6. | 23 to 32 s |
| A clock that was set back could cost a mirror four hours, for three. | Three | It passes. |
| Refusals could take an eighth of a day's share. | The further hour is kept for large answers. A new test takes one, and then demands the twelfth. | It passes. |
| The late report came 10 s before the close, for 6. | At 6 s no forecast begins, since the block's judging would wait for it, so the old test fails. A new one demands at each second from 10 to 2 that the report is saved, at the cost of exactly one judging. | It passes. |
| `exits_stay_closed_after_a_stop` watched for 15 s. | 300 s, on all three Tors. It starts first, and ends before the other tests that keep real time. | It passes, in 338 s. |
| The manual's "Saved" lacked "or restart", and its opening no longer said that no fault admits a liar. | Both are back, as "Accurate" is. | The known issues say where they break. |

### Still eased, for an open bug

Each has an expected failure and a line in the known issues.

| What is eased | The strict form | The bug |
|---|---|---|
| The simulator takes a loss of over 40% of the tickets for a pause. `spare_nodes` leaves 60%, and six disks of ten are emptied only on version 4. The promises assume D. | One seed of 200 fails. The sweep counts such seeds, and now demands that the operator's word ends the stall where it is true. Real nodes lose six disks of ten on version 6 with that word. | [Lost disks stop the log](bugs/lost-disks-without-seats-stop-the-log.md). |
| `false_delta_test` allows two cases 380 MB, where the first has 250. | They take 266 and 319 MB. An expected failure asks for 150. | [A false table](bugs/a-false-table-costs-as-much-as-the-largest.md) |
| Two assertions on the switch from version 4 | They are the expected failures. | [Going back late](bugs/going-back-late-seats-the-dead.md) |
| The preview's floor is 102 of 120, for 106. | It gives 103. The expected failure asks for 108. | [Previews miss](bugs/previews-miss-in-wild-worlds.md). |

### Left as they are

| What was eased | Why the old form was wrong |
|---|---|
| `stalling`, and `third` in its other scenarios, keep their first committee. | A draw after an outage can give their 30% and 26% over f seats, which the promises exclude. Their old form was not run again. |
| The simulator lets a node without relays drop an old orphan. | It must hold that while it is recent, and its seal for good. The manual promises the block only of keepers. |
| `rest` plays 13 clusters at once, for 18. | Each has the same faults and bounds. More at once only starves them, which no scenario means to test. |
| `doctor` only warns of a stopped node's checkpoint that is ahead of the calendar. | A new node of a network that was restarted has the same files, and is sound. It still fails once the node runs. |
| The tests of what a printed torrc lists are gone. | It lists nobody. One test demands that at each hop, and a real Tor must carry nothing by it. The followers' checks cover more hops than those did. |
| A Tor that prefers IPv6 has its circuits checked, and not its links. | Its first directory may come from any router, as the manual says. Every circuit of more hops is checked. |
| A consensus with no public address goes unchecked, with a note. | The old check took its keys from the file beside it, and so stopped no forger. `directory` refuses it for any public relay, and `fetch` takes only timed addresses. |
| "Refused" allows `skipped`, and "No fork" an orphan. | [No node can tell](limits.md) that a committee out of reach has decided. Both checks demand that it is one epoch at most, and that its reports are kept. |

### Read for others

| Change | Judgement |
|---|---|
| `Cluster.KeepsItsPromisesThroughKills` reads a process's command line. | [As strict](bugs/a-node-is-mistaken-for-another-process.md) |
| The guides' test ends its nodes first. | No check changed. [It could have hung](bugs/the-guides-nodes-outlive-their-folder.md), and that is mended. |
| `ThatAnEarlierReleaseFiled…` erases without counting. | As strict. It still removes whatever a release would not have filed, which is now nothing. |
| The outside check has version 6's clause on a complete epoch. | As strict. It is the manual's rule, and is held both ways. |
| `Tickets.StayWithANodeThatStartsAfterTheClose…` demands the opposite of the test that it replaces. | Right: that one asserted the bug. `LeaveAnImageOfTheNodeNoVote` holds the other side. |
| `a_closed_exit_hop…` visits its own onion under a follower with no list, and no longer after a stop. The test of the decoys went with them. | Looser by that visit, and stricter by the closed hop under a running follower and a stranger's visit. [The leaks](bugs/streams-leave-a-hop-that-has-no-list.md) were worse: a stream that waits harms nobody. |
| `IndexFile.LosesOnlyTheVolume…` flips two values. | As strict. One flip is now mended, which a new test demands. |
| `false_delta_test`, `budgets_test`, `lists_test` and `private_tor.py` move their set-up. `skipping_test`, the lab's staller and `plant_bugs.py` follow the code. | As strict. The planted bugs are three more. |
| A paused seed gives the operator's word where it is true, and must then recover. The checker gives an heir its lost disk's tickets. | Stricter about pauses. The checker still excuses no second vote. A node that fails to ask for the word only stays paused, as before, so scenes must catch that. |
| `LetTheLogGoOnOnceTheNodes…` is a demand, with 100 recent epochs. | An easier input, and the hard one is a new expected failure. |
| `Turnover.LeavesASmallTown…`, one seed of `FaultsAdmitNobody` and `a_relay_whose_ipv4_is_dead…` were expected failures. | Stricter, on the same inputs. The first is an expected failure again, as below. |
| A standing had 191 bytes for 186, and version 6 has new vectors. | Still exact. The five bytes went with the heirs, so the test demands 186 again. |
| `PinsTest` expects `WRONG_CLOCK` if the message names the clock. | Slightly looser: the helper takes the code from the message, so only its callers' checks of the message hold it. |
| The fuzzers' history ends in a wave of joins, and takes 130 changes an epoch for 2. | Stricter on the kinds of message, since five made-up ones are now true. Its 500 conversations are others. |
| Version 3's frozen test writes a time over IPv4 by itself. | As strict. Its digests are the same. |
| The history check gives each cluster cores of its own, and plays 2 or 8 at once, for 4 or 13. | A lighter load, after a failure. But its cause was shown: one cluster's probes held another's cores. Faults and bounds are the same. A second model agrees: no check changed, and the default is 8 at once, for 14. The rounds had not run whole in this form. |
| The outside check plants an old `latest` only at a node that clients ask. | As strict. The checker must still catch it. A second model agrees that the test was wrong: it crashed if the last start was a second machine's, which no client asks. |
| `GivesATownNoMoreHeirs…`, which was in no release, is deleted. | Its code is gone, as [the heirs were taken out again](bugs/heirs-carried-far-keys-in.md). The two tests that were to replace it are only in [the patch](rule-6-heirs/heirs.patch). |
| The checker's own test of new rules now expects them to be held against the run's start too. | Stricter. It still demanded the excuse that was taken back. A second model read it: both inputs and the bar against a launch are the same, and a new case must pass both checks. |
| `Arena.ScoresAnAgedNetwork…` takes the worst of the last five epochs, for four. | As strict, and still exact. The test was wrong: the arena scores epochs 57 to 61, as it did before, and the test passed only while 57 was not the worst. |
| `Turnover.LeavesASmallTown…` is an expected failure again. | **Looser,** and the test was right: its mend, the heirs, let far keys in and was undone. It is as it was before them, and [the bug](bugs/turnover-wears-the-verdict-down.md) is open and in the known issues. |
| `DeadIpv4.LeavesARelay…` bars a relay that 9 partners reach over IPv4, where 7 did. | **Looser by that input.** The test was not wrong, but the rule changed, as its manual did: it now counts silence, and partners without IPv6. By the code, a relay that 7 of 23 partners reach now counts as having only IPv6, and no test holds that case or the bar at 8. A new test holds that one partner's mark bars nobody. |
| `rule_test`, `jury_test`, `time_test` and `thin_towns_test` gain six tests: two of `DeadIpv4`, two of `Detours`, one of `Switch` and one of `ThinTowns`. One's comment was then reworded. | They ease no older test. `Detours.ThatAreRareAndPartial…` and the one of `ThinTowns` are expected failures. |

### A seed that the checker failed wrongly

Seed 101102 broke "Latest", in release 0.5.0 too. A colluder with a sixth of the relays helped to prove an epoch open, which the checker allows beyond 15%. The node then entered a new term, with that proof still under a minute old, and the checker counted only the new committee.
It now takes a proof for any epoch that the node had open in that time, by the same bar. So it still takes over 15% to pass. The planted bug `word-never-expires` is still caught, and a second model agreed.

### Whether a released verdict can change unseen

It could. We raised 49 constants of `frozen/locate` and `frozen/rule5` by a quarter, one at a time, and ran the vectors, `ReleasedRules` and `SealedBytes`. All 13 of the first were caught, but 18 of the second's 36 were not, among them every bar of the proof that we tried.
So `tests/layout` now pins the source of every released rule. `frozen/rule5` differs from release 0.5.0's `src/rule` only in names and in what moved to `src/fitted`. That folder, `src/audit` and `src/geo` are still held by the digests alone.

# Tests that were changed

A test that its author eases after it fails may hide a fault. So a model that wrote none of these changes read each one, and asked whether the test is as strict as before.
[rule-3-review.md](rule-3-review.md#the-tests-that-were-eased) has the earlier changes to the rule's tests.

## Up to 8c80c6f7

| Change | As strict? | What was done |
|---|---|---|
| 0e9e06a4: the page's test and its browser test expect `own-town` in place of `proven`, and so that a newcomer is offered | **No.** The new expectations are as exact, and right for five relays. But they were the only test of the sentence that tells a verified relay that compatriots hide it. | `Preview.TellsAVerifiedRelayThatCompatriotsHideIt` tests that sentence again. It fails if the condition is turned round. |
| ea2abf2a: the walk-through alters the refresh file as well as the bundle | Yes. A client no longer asks for the bundle first, so the old test altered a file that was never read. `fetch` must still fail on that mirror. | Nothing |
| 49e10984: three `Joins` tests leave the sanitizers | **No,** though the release build runs them unchanged. No preview of a wild world ran under a sanitizer. | `Joins.AreMostlyForeseenInOneWildWorld` runs twelve joins there, with pings. The three ran 720, so this restores the paths and not the volume. |
| The outside check's epochs go from 6 to 8 s | **No.** Its deadline is half an epoch, so a calm seal had 4 s in place of 3. | Set back to 6 s |
| fc9154ab: the storms of `disks` last 16 epochs in place of 24 | **No.** A third of those faults went, though two pauses of the log came in. | Set back to 24 |
| e9d68d74: a late seal counts only if no fault began before the answer | Nearly. It excuses an answer that came after the deadline and after a new fault began. It also checks epochs that were never sealed, which the old one passed over. | Nothing |

Two bounds of new tests were eased before their first commit, so the history does not show which. We measured the three bounds that sit in the tests of the store and of the state's download. All three are deterministic.

| Test | Measured | Bound before | Now |
|---|---|---|---|
| `ABlockOfVersion3TakesLittleMoreThanItsSignaturesAndTimes`: size against plain compression | 90.5% | 92% | 91% |
| `HelpersShareALargeStateAndNoneCanHoldItUp`: an honest helper's pages, of 30 | 7 | 6 | 7 |
| `StaySmallInAKeepersScatteredShare`: a difference against a whole value | 1/23 | 1/5 | 1/15 |

The first two were the close ones, and so are likely the two that were eased. Each still fails if its mechanism does nothing, which would give 100% and no page.

## From 8c80c6f7 to f5abb080

These were read, and not run. Tests that are new were not reviewed.

| Change | As strict? |
|---|---|
| The layout test lists fewer doors to the past | Stricter |
| The simulator gains the trick `drop-reclaims` | Yes, though a fixed seed may now play other tricks than before |
| The outside check's `minorities` ends where a second machine bridges the cut | Yes. It drops only cases in which the sides were not apart. |
| `::ffff:a.b.c.d` is read as IPv4 in the tests of options and enrolment | Yes. The log's refusal of such bytes is now tested directly. |
| Nine of the rule's tests lose their mark as known bugs | Stricter. The lone founder is now held for 12 epochs in place of one. |
| `Launch.ThatLosesTwoFifthsInItsFirstEpochAdmitsNoLiars` gives way to `ThinLaunch.*` and two `TwoWorlds` tests | **No.** The new ones allow no liar, but in a small hand-made world, and a flood may pass while its town's honest are away. The old world would still fail: its author measured 2.0% accepted with the loss, and 2.9% without. Not restored. |
| `Joins.HaveThePreviewedStatusInWildWorlds` turns from a known bug into a limit | **No.** It adds the joins that a provider decides to the right ones, even those that were right already. It asks for two thirds of the bases and offers in place of three quarters. [Its record](bugs/previews-miss-in-wild-worlds.md) says that nine in ten is not shown to be impossible. Not restored. |

After that review both looser tests were restored with their old bounds, as expected failures, and both bugs are open.
Seed 0 of `calm` fell to 94.85% verified, and became [an expected failure](bugs/a-quarrel-at-the-launch-lasts.md) with its bound unchanged. Seed 1 was added as the ordinary case. That is weaker than before, and its author alone has judged it.

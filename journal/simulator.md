# The simulator

## The problem

The protocol was written before any of it had run. Its promises are about the runs that real processes almost never
produce: a power cut between a sync and a send, a leader who tells two halves two things, a node that comes back with
last week's disk. A cluster run takes minutes and cannot be repeated. We needed a hundred thousand epochs, and any
failure again on demand.

## Choices

**The real `Protocol`, and nothing below it.** A machine is a disk, a clock offset and a job queue around
`make_protocol`. A step's writes are committed and then its messages are sent, as the driver does, and a trap can cut
the power before, between or during. Links are ordered streams, because the node assumes TCP: dropping single messages
would only have found failures that cannot happen. A cut holds messages back, and the node's own timeouts close the link.

**Colluders wrap a real node.** The first plan was to rewrite what that node signs. It cannot work for long: the node
meets its own second signature, believes that its disk was rolled back, and abstains for two epochs or more. So the
wrapper signs for itself and answers each peer in that peer's terms. It sends back the list and the vote that the peer
has just signed, which gives every half of a split its best chance of a quorum. The node inside only keeps the links up.
In a partition each colluder gets a twin on every side; one machine linked to both sides would have healed the cut.

**Check the step before the disaster.** Looking only for two sealed blocks missed two planted bugs in 300 seeds each:

| Planted bug | Outcome checks only | With the invariant that it breaks |
|---|---|---|
| Members vote for a new block after one was notarized | not caught | seed 86: no vote for another block once honest votes and colluders could finalize one |
| Certificates are not stored | not caught | seed 1: a vote's certificate is on disk |

A real fork from the first needs a node to finalize, fall silent at once, and a colluder to lead next. The invariant
needs only the last. Turbulence (slow lines everywhere, a new cut every few seconds) was added at the same time, so the
table does not say how much each contributed.

**Faults aim at the close.** All the deciding happens in about a second of each epoch, so 70% of the faults land within
seconds of it. Each seed uses a random subset of the faults and tricks: with all of them always on, the loud ones
(garbage that gets a link closed) hide the quiet ones.

**Speed.** On a busy 32-core machine, 40 seeds of 4 seats took 32 s of processor time, 42% of it in Ed25519
verification and about 30% in the beacon. Looking up the signatures that the same simulation made brought that to 21 s.
The linker diverts the calls, so the node has no switch for it. The beacon was left alone: it would have needed four
mangled C++ names diverted, and forged dealings and openings are what we want it to meet. The real audit runs in 3% of
the seeds and three scenarios.

## Bugs found in the node

The first fault-free run worked, and so did the first 1,600 seeds. A review by reading had fixed a batch of stalls just
before. No seed has shown a fork, a lost report that was saved, or two verdicts. The two new bugs in the protocol are both starvation, and
both needed a trick that was added later: a colluder who offers everything, and reconnects when asked for it.

| Found by | What happened | Cause | Fix | Scenario |
|---|---|---|---|---|
| Seed 244, as it then was | A report handed to a follower 30 s before the cutoff was refused. | Gossip asks one doubtful peer at a time for a slot, neighbours first. A node without an enrolled key is a guest, so it always stood behind the liars' next link. A relay that wants to join is a guest too. | A node sends its own reports and changes to its neighbours unasked. | `ReconnectingLiarsCannotKeepAGuestsReportOrEnrolmentOut` |
| Seeds 442 and 698, likewise | Two minutes after healing, a node was still two or three epochs behind, among honest peers. | Requests go to the peer with the fewest failed tries, and tries were counted by link. A slow spell ran up the honest peers' counts (ranks 19 to 22), and the liar's every new link started afresh (4 to 7). | Tries are counted by endpoint, and a doubtful peer that comes late joins the present round. | `ReconnectingLiarsCannotHoldBackANodeWhoseLineWasSlow` |
| The review; the scenario reproduced it | An evicted relay enrolled itself again in the same block. | An enrolment with the old key and address needed no directory. | It needs one if the relay is being evicted. | `ARelayCannotUndoItsEvictionByEnrollingInTheSameBlock` |

For the first we considered a third class of peers, between the trusted and those that have failed. Guests cost
nothing, so they would have filled it. For the second, counting by endpoint alone would still give a liar that turns up
late as many turns in a row as the honest peers had had, at up to 16 s each.

That the two seeds passed after the second fix proved little, since any change sends a seed down another path. The first
two scenarios written for it passed on the old code as well. Printing the ranks confirmed the cause, and a scan over
delays, sizes and seeds then left the node behind in 10 of 32 runs before the fix, and in none after.

## Witnesses could veto an epoch

Seed 4985 with 4 seats, at commit 8521abb, runs the real audit on three honest relays and one colluder. By the healing
all three honest relays had lost their standing as witnesses, so every scheduled pair had the colluder at one end. It
sent no report. Half of the measurements were asked, 60% are needed, and an incomplete epoch changes no standing, so the
colluder can keep that up for ever. The log went on, and agreed.

Completeness counted the schedule's entries, so whoever held nearly all the witnesses could veto it. It now counts each relay
alike. The seed passes, and `Judge.TheOnlyWitnessCannotVetoAnEpochByWithholdingItsReport` holds the case.
This was one of about 250 seeds with the real audit, and 25% of its relays collude.

## Silent witnesses can still leave nothing to judge

Seed 78, on commits around ed571fb, broke Recovery: epoch 12 was incomplete although all four reports were saved in view 0.
Later commits pass it, which proves nothing, since any change sends a seed down another path. We suspected the protocol's
new timing or a lost probe. A breakpoint on `judge` in a failing program showed neither:

| Epochs | Witnesses | Entries in the schedule | What happened |
|---|---|---|---|
| 1 to 6 | Four, and three from epoch 2 | 12 | One honest operator moved a claim by 0.1°, which costs the standing. |
| 7 to 9 | Relay 0 and the colluder | 10 | A second did. |
| 10, 11 | The colluder | 6 | The third did. All six entries were answered. |
| 12 | The colluder | 6 | It answered no probe, and reported no answer. 0% were heard, and 36% are needed. |

It is the case above by the other bar: that mend covered a withheld report, and not silence to probes. Every pair has a
witness at one end. If silent colluders are a share c of the relays and w of the witnesses, the average relay hears from
about (1 − c)(1 − w) of its partners. At c = 15% that is under 36% from w = 58%. An incomplete epoch changes no standing,
so they can keep it up.

| Option | Judgement |
|---|---|
| Call the epoch complete, or pair newcomers with each other to reach the bar | No witness measured anything, so nobody is verified. Clients would swap their last table for an empty one. Not built. |
| Let newcomers vouch for each other when the witnesses are silent | Whoever silences the witnesses then chooses the next ones. Not built. |
| Keep the standing when a claim moves a little | It hides this seed, and leaves every other way to lose the honest witnesses. Not built. |
| Keep `incomplete`, state the limit, and correct the check | Taken. The node was right, and the promise said too much. |

The old check asked only for `complete`. The new one (`lab/sim/completeness.cc`) allows an incomplete epoch in one case:
colluders are at least half of the witnesses, and by its own count under 36% answered. The veto by a withheld report
is outside that case, since 75% answered there. In return it demands of every seed what the old one never did: each
honest report is saved, asks every partner, and holds every answer of an honest partner that the world let through.
Before, 40% of the measurements could be missing after a healing and nobody noticed.
`Colluders.TheOnlyWitnessLeavesNothingToJudgeWhileItIsSilentAndTheLogGoesOn` tells the story with no luck of a seed.

## An epoch closed before its announced time

3,900 seeds of 4 to 13 seats under the new check gave one failure, of another promise. In seed 1536 with 4 seats,
shortly before 8f1c36b, a report that was sent 30 s before the announced close was refused. Four clocks of five had been
94 s fast for 0.3 s, an epoch earlier. They closed that epoch 62 s early, and logged a cutoff 94 s after the true one.
A node took the next epoch's length from that cutoff, so with every clock right again its steady clock closed the epoch
94 s early, less the grace of 60 s. With hourly epochs, that could be tens of minutes.

Now the announced close stands whenever an epoch can last that long, which is one and a half lengths and the grace.
Only a close beyond that gives way to the planned length, and then it still comes earlier than announced. Always waiting
for the longest length is simpler, but would delay the recovery from every wild close, so it was not built.
`Cutoff.AfterFastClocksClosedAnEpochEarlyTheNextKeepsItsAnnouncedClose` closed 38 s early before the change.

## Seen, and left as it is

- A leader may leave roster changes out, but not evictions. If the directories switch to a relay's new key and a
  colluder leads that epoch, the relay is out of the roster until an honest leader takes its enrolment.
- Members that learn of a newcomer in mid-epoch have already passed over its request, and admit it one epoch later. The
  scenario first expected the same epoch, which nothing promises.
- A follower that is started with `--recover` abstains for good, since it has no key to sign a nonce with. It has no
  vote either, so the check that abstentions end skips it.

## Mistakes in the simulator

- The referee checked a block before the lists of the same commit. A node that holds a quorum of seats does both in one
  step, and about one seed in a hundred raised a false alarm.
- Colluding leaders never proposed in a calm network, because they did not share each other's reports. The scenarios
  showed it by requiring that each trick was played at least once.
- With the quorum one too small, colluders alone set the next close 400 days ahead, and the run patiently waited for it.
  There is now a check on the next close.
- The first grinders replaced every colluder's key in every epoch. That cost them all their standing and their place in
  the committee's pool: 0% of the seats. The second traded claims among themselves, which hardly changes a draw, and
  their control (the same grinding under a known beacon) was only 1.8 to 2.6 deviations in 10 to 16 epochs. Now half of
  them try other relays' claims.

## Sweeps

On a shared 32-core AMD EPYC. A seed of 4 seats takes 0.5 s of one core, and one of 256 seats about 80 s.

`build/driftway-lab simulate --keep-going OPTIONS`, on seeds that had not been run before:

| Options | Seeds | Epochs | Failed |
|---|---|---|---|
| `--seeds 2001..2500` (4 to 13 seats) | 500 | 6,812 | 0 |
| `--seats 4 --seeds 3001..4200` | 1,200 | 16,399 | 0 |
| `--seats 64 --epochs 6 --seeds 5001..5006` | 6 | 48 | 0 |

### The sweep of df79178

It ran once, on df79178, with new seeds and `--keep-going --jobs 8`, on machines of eight cores. **Two seeds failed, and their cause was [mended afterwards](wrong-clocks.md#a-close-is-kept-or-given-up-at-once).**

| Options | Seeds | Epochs | Failed | Seconds on a machine |
|---|---|---|---|---|
| `--seeds 100001..106000` (4 to 13 seats) | 6,000 | 80,769 | **2** | 1,374 |
| `--seats 4 --seeds 110001..113000` | 3,000 | 40,552 | 0 | 356 |
| `--seats 64 --epochs 6 --seeds 120001..120080` | 80 | 628 | 0 | 406 |
| `--seats 256 --epochs 6 --seeds 130001..130016` | 16 | 161 | 0 | 1,239, the last few minutes for one seed |
| All | 9,096 | 122,110 | **2** | |

Both failures are what [the mend of the early close](#an-epoch-closed-before-its-announced-time) left. Fast clocks put a cutoff into the log that is nearer the next
close than its own. The close after that is then announced, which is further away than an epoch may last. So the planned length counts, with every clock right again.

| Seed | Epoch | It opened | Announced | It closed | What broke |
|---|---|---|---|---|---|
| 104250 | 240 s | At 971 s | 1,440 s | 1,391 s | Saved: a node that had been paused sent its report at 1,381 s, and was refused. |
| 104791 | 150 s | At 1,831 s | 2,100 s | 2,010 s | Recovery: the simulator's senders held four honest reports for the announced close, so the block lacked them. |

Nothing wrong was sealed, and the second epoch was complete. Two mends suggest themselves, and neither was tried: let a close stand that is up to two lengths away,
or tell senders the time at which the node will really close.

### The last sweep

It ran once, on c3776e1, with the same seeds and options, on machines of eight cores. No seed failed. That 104250 and 104791 pass proves little, since any change sends a seed down another path.

| Options | Seeds | Epochs | Failed | Seconds on a machine |
|---|---|---|---|---|
| `--seeds 100001..106000` (4 to 13 seats) | 6,000 | 84,439 | 0 | 1,193 |
| `--seats 4 --seeds 110001..113000` | 3,000 | 42,061 | 0 | 311 |
| `--seats 64 --epochs 6 --seeds 120001..120080` | 80 | 631 | 0 | 348 |
| `--seats 256 --epochs 6 --seeds 130001..130016` | 16 | 165 | 0 | 1,428 |
| All | 9,096 | 127,296 | 0 | |

Repeated once on 4aae634, all 9,096 seeds passed again, with 127,299 epochs. That was before the referee [counted lists](#why-f-lists-passed-for-enough), and no full sweep has run since.

### Divergent inputs

`build/tests/lab_sim_test --gtest_filter='Divergent*'` has 200 relays and the real audit. 2% of the honest reports come at
the cutoff or are signed twice, and in half of the epochs the colluders sign two each. Judging from their own inboxes,
seven nodes would reach 3, 2, 5 and 6 different verdicts in the four epochs. From the log they reach one.

### Draws

`build/driftway-lab simulate-draws --epochs 200`, at commit 8521abb. Of 200 relays 30 collude. They withhold and forge
dealings and openings, and in each epoch 15 of them enrol new keys with the claims that do best under the newest beacon.

| Colluders' share of | Draws | Observed | With random beacons | Standard deviations |
|---|---|---|---|---|
| Seats | 100 | 8.08% | 8.26% | -0.6 |
| Their own partners | 200 | 3.20% | 3.22% | -1.0 |
| The grinders' partners | 200 | 1.95% | 1.96% | -0.5 |
| Control: the same, had the beacon been known | 200 | 2.19% | 1.99% | +10.8 |

The random beacons are drawn on the same rosters. The shares are below 15% because a new key or a false claim costs a
relay its standing, and a new key its place in the committee's pool.

### Planted bugs

`lab/sim/plant_bugs.py /tmp/planted` copies the source, plants one bug at a time, and runs seeds until one fails.
The seeds move whenever the protocol or the lab's world changes. On c3776e1 **it caught 23 of 24**, and missed `f-lists-are-enough`.
On a328728, after the mend below, it caught all 24.

| Bug | First seed | Check |
|---|---|---|
| `vote-before-sync` | 1 | Sync |
| `sends-wait-for-no-sync` | 1 | Sync |
| `sends-wait-for-earlier-sync` | 3 | Sync |
| `votes-are-no-promise` | 1 | Sync |
| `beacon-before-finality` | 1 | Beacon |
| `votes-forgotten-at-restart` | 1 | Abstention |
| `certificates-not-stored` | 2 | Sync |
| `finalize-after-nullify` | 2 | Equivocation |
| `notarized-block-ignored` | 10 | No fork |
| `block-not-stored` | 1 | Sync |
| `listed-reports-not-stored` | 1 | Sync |
| `quarantine-ends-without-nonce` | 2 | Abstention |
| `quarantine-follows-any-seat` | 2 | Abstention |
| `wild-close-is-awaited` | 21 | Timely |
| `leader-may-drop-reports` | 11 | Inclusion |
| `leader-may-add-reports` | 12 | Refused |
| `leader-may-drop-nonces` | 25 | Abstention |
| `dealings-unchecked` | 1 | Beacon |
| `f-lists-are-enough` | 6 | Inclusion |
| `either-of-two-reports-saved` | 1 | Saved |
| `one-peer-asked-only` | 1 | Recovery |
| `openings-unchecked` | 5 | A node stops |
| `speculation-on-other-bytes` | 1 | A node stops |
| `quorum-one-too-small` | 6 | Timely |

#### Why f lists passed for enough

Earlier runs caught `f-lists-are-enough` at seeds 5, 1 and 137. We suspected the changes to the cutoff and the referee (9c23d1a, 47af89b, 65d5062)
and the renaming of the tricks (b8022ad). But just before them it was already down to one seed in 1,000, and none of them touches the check or the forged blocks.
We did not measure the share of seeds at the earlier runs, so we do not know when it fell.

The catch was luck, for two reasons:

- The referee never counted lists. It objected only to a report that no honest member had listed, and a report that one honest member alone had listed passed.
- No trick aimed at the threshold. `slip-in-late` put a late report into the block but not into the colluders' lists, so even the faulty node refused that block.

Now the referee counts each final block's lists by itself, for reports and nonces, and `slip-in-late` names its reports in the leader's lists.

| With the bug planted | Seeds | Caught by | First seed |
|---|---|---|---|
| The parent of 9c23d1a | 1 to 1,000 | 1 | 32 |
| c3776e1 | 1 to 1,000 | 0 | |
| The trick alone | 1 to 200 | 6 | 12 |
| The count alone | 1 to 200 | 37 | 6 |
| Both | 1 to 200 | 43 | 6 |

The count needs only lists that differ. The trick shows the harm, a late report that is saved, and
`Colluders.FListsThatNameALateReportDoNotGetItSaved` plays it with no luck of a seed. Without the bug, seeds 1 to 400 pass.
The referee does not count the lists for enrolments, evictions or lateness.

## The seeds that end paused

Of seeds 1 to 540, 17 ended paused, and each was traced. None has colluders. In all of them the faults had emptied or restored the disks of over f seats, or moved their keys, before the paused epoch could be sealed. That is [a known issue](bugs/lost-tickets-pause-small-networks.md).
In 18 other seeds the switch to version 4 gave colluders of over 15% more than f seats. They kept every promise up to there, and when they were played again without it.

## The first long sweeps of version 5

They ran on builds between d047d060 and 546b101c, while the faults that they found were being mended. So no row ran whole on the last code.

| Options | Seeds | Failed | Ended paused |
|---|---|---|---|
| None | 100000 to about 100946 | [100299](bugs/the-checker-revives-erased-tickets.md) and [100588](bugs/the-checker-takes-a-late-list-for-attendance.md), by the checker's errors | 41 or more |
| `--restarts` | 100000 to 100499 | [Six, since the excused could not endorse](bugs/the-excused-cannot-end-a-stall.md). [Two by the checker's error](bugs/the-checker-takes-a-follower-for-a-keeper.md). | 0 |
| `--seats 4` | 100000 to 100499 | [100149 and 100366](bugs/a-power-cut-loses-early-pledges.md), and [100118](bugs/lost-disks-without-seats-stop-the-log.md), which now counts as a pause | 14 |
| `--hourly` | 100000 to 100011 | None | 2 |

Each failed seed now passes, or ends paused. Three of the checker's four corrections make it looser, each by a case that the manual does not promise, and a second model read them all.
The 349 last commands of the restarts each brought a complete verdict within 1.75 epochs. `spec/check --deep` passed, and its runs with excused relays passed again once that rule had changed.

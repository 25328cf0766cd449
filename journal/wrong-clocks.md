# Wrong clocks, and the cutoff that an epoch states

## The problem

Three of seven clocks, a year fast for 30 s at a close, put the next close 364 days away in 6 of 6 seeds. The next close could only
move forward, and nodes waited for it whatever it was.

The simulator had stepped one clock at a time, by five minutes at most, and its referee waited for whatever close the log named. Now
it steps many by up to 800 days, and gives an epoch two lengths. On the old protocol 24 of seeds 1 to 300 then stall with no node in
quarantine, first 9, 22, 32, 34 and 43.

| Option | Outcome |
|---|---|
| Cap how far a block moves the close | A week's stall then needs a string of empty epochs. Wild clocks also close such epochs every 5 s, and each adds the cap. |
| Members refuse a block whose close is far from their clock | Validity would read a clock, and it fails if a quorum is wrong together. |
| Leaders prefer lists with times near their own | It does nothing when the leader's clock is wrong. |
| Chosen, and [since changed](#a-close-is-kept-or-given-up-at-once): the close follows the median either way, and no epoch outlasts its planned length by over 5 minutes on the steady clock | One late epoch. |

The planned length comes from the log, as the next close less the last cutoff. It is between half an hour and 90 minutes, however
wrong the clocks were. The same estimate mended two old limits. A node whose clock is slow reports by it. A member whose clock is fast
does not list before it, so that f empty lists and one early one no longer empty a block. Waiting for a quorum's word alone would have
added a message delay to every close, so that is only the second way to be sure, for nodes that have just started.

## The cutoff

After a partition of 700 s, the next epoch opened when its close was long past, and saved what senders handed in during its few
seconds. Nodes now take nothing from senders once the epoch has closed. Gossip cannot stop then, since a member that was down must
still gather reports before it lists, and so a colluder's late report can get in. The header therefore states the median of the
lists' times as `cutoff`.

We first meant to make that `closed_at`. But clients count a verdict's age, and their checkpoint's, from `closed_at`. After a stall the
measurements would look fresher than they are, and after wild clocks a verdict would become valid a year later. So `closed_at` is the
earlier of the close that was due and the hour nearest the cutoff.

## A mistake in the referee

One seed in the first 1,300 on the new protocol failed. Fast clocks had set a close 17 hours ahead, and a node then stayed down for
four epochs. At the healing the referee saw a close in the future, took the epoch for a fresh one, and demanded that the next be
complete. It was the overdue one, and the next was the empty epoch that follows any long stall. The referee now lets an epoch whose
close fast clocks have set run out, within its two lengths, before it counts.

## A close is kept, or given up at once

Seeds 104250 and 104791 closed an epoch 49 s and 90 s before its announced close, with every clock right again. A node had two
closes. It told senders the log's, and applied its own if the log's was too far from *when it had opened the epoch*. That epoch ran for
a whole planned length and took reports like any other. By its end the announced close was near enough for senders to believe, and for a
node that had opened it late.

| Option, of which only the last was built | Outcome |
|---|---|
| Let a close stand that is up to two lengths away | It moves the line, and the same happens just beyond it. |
| Tell senders when the node will really close | Nodes open an epoch at different times. In 104250 the refused node had been paused, and itself expected a later close. |
| Wait the planned length, and give the close up only if it is still far away | An epoch can last three lengths, and a node that opens it late still reports too late. |
| Chosen: draw the line from the present, and give up a close beyond it at once | One empty epoch of seconds, as after a stall. |

A close is *out of reach* while it is more than one and a half lengths and the grace ahead of the wall clock. Right clocks agree on that, whenever
their nodes opened the epoch, and a close that is within reach stays so. Members say it in their progress, and close once a quorum says it or has closed. So a
slow clock closes nothing by itself. A member that cannot hear a quorum still falls back on the planned length, but only while the close is out of reach.

Reading the code for the same kind found two more. Each has a scenario in `cutoff_test.cc`.

| Change | Its scenario before | After |
|---|---|---|
| Give up at once, or not at all | In 7 of 10 cases the next epoch closed 68 s or more early, with 0 of 7 reports | On time, with 7 of 7 |
| A member lists unprompted only when both of its clocks agree. One that a fast clock had closed went by the planned length alone. | Closed 191 s early | On time |
| A node whose fast clock is put right takes reports again. It had stayed closed, and dropped them. | Refused | Saved |

It has two costs. A quorum of clocks that step *back* by enough now empties the open epoch, as a step forward always did. And a list cannot be
taken back. If some members list just before a close comes within reach, and the rest do not, colluders can add their lists and end that epoch early.

### The referee, again

To meet more such cases we made half of all faults a step of many clocks, with three lengths in place of a day as the middle bound, and ran `--epochs 4`.

| Node | Referee | Faults | Seeds | Failed |
|---|---|---|---|---|
| Old | Old | Mostly clocks | 300001 to 300600 | 1, by the early close |
| New | Old | Mostly clocks | The same | 6 |
| New | New | Mostly clocks | The same, and 310001 to 311500 | 0 |
| New | Old | As usual | 200001 to 200600 | 0 |
| New | New | As usual | 210001 to 210600, 104250 and 104791 | 0 |

We read three of the six. In each, members had listed by wrong clocks just before the healing, and their block was sealed just after it. It set a close that was past or out of
reach, so an empty epoch followed within 13 s of the healing, and the referee took that for the first whole one. It now passes over an epoch only if lists from
before the healing gave it under half a length, or over one and a half. That replaces its allowance of one more epoch after any close that fast clocks had set.

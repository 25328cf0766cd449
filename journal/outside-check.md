# The outside check

The product's tests were written by those who wrote the product. So a model that had written none of it listed the manual's promises, and built [a recorder and a checker](../tests/outside/README.md) for them.
An earlier one had put all nodes in one namespace, and could not cut power or thin a line. This one reuses the machines of `tests/faults`, and the disks and readers of `lab/history`.

Everything below ran on six cores of a machine whose load was 100 to 290. No run showed a fork, a second verdict or a lost `saved`.

## Its runs

| Commit, seed | Scenarios | Result |
|---|---|---|
| 92df7b7e, 1 | All five | **Starved.** A scenario's nodes shared one scheduler's session beside four other clusters, so calm epochs came late or empty. Each node now has its own, and epochs last 8 s in place of 6. `watch` missed verdicts when the newest named no mirror, which is mended. |
| 92df7b7e, 2 | All five | Four passed. In `thin-lines` [a liar was verified](bugs/slow-hour-admits-a-lone-founder.md). `disks` served a replaced `latest` for 38 s, within the bound, so its partition was lengthened. |
| 00549882, 3 | `everything`, `switch` | Passed |
| 99c27706, 4 | `disks`, `switch` | **Both failed.** The first now showed [that old `latest`](bugs/second-machine-vouches-for-an-old-latest.md). In the second one calm seal took 4.7 s, against a deadline of 4. The other network stalled in the same seconds, so that was the machine. |
| 210ee3b3, 5 | All five | Passed: 311 epochs, 181 faults and 525,823 answers. All 22 planted violations were caught. |
| d70dbee6, 6 | `switch` | Passed: 62 epochs and 40 faults. |

The checker was corrected where it asked for more than the manual does. It had taken the announced close for the cutoff, and had held an old epoch against a node that was catching up.
It had not allowed for an alarm after a false `--new`, for verdicts that `watch` says it could not get, or for a first epoch that began late. It had asked nodes of 0.3.0 for routes that they lack.
The storms of `disks` went from 24 epochs to 16 after a clean run, to make room for two pauses of the log.

## The history check beside it

Eighteen of the campaign's 24 runs were made, two to four at a time, with seed 1.

| Commit | Passed | Failed |
|---|---|---|
| 92df7b7e | Ten, and `liars-upgrade` with seed 2, whose [earlier failure](bugs/early-outage-refuses-a-town-under-version-2.md) is now explained | `liars-recovery` and `third-wild_clocks`: [one slow pair kept relays refused](bugs/one-slow-pair-keeps-a-relay-moved.md). `liars-wide_area`: [liars spoke for witnesses](bugs/liars-speak-for-witnesses-that-file-nothing.md). The records also showed that [the dead were not always offline](bugs/colluders-call-the-dead-alive.md). |
| 99c27706 | `third-power_cuts` | `few-side_by_side`: [the lab could not read the release's plan](bugs/lab-cannot-resume-last-release.md). `liars-lost_disks`, `-partitions`, `-crashes` and `-bad_disks`: up to 19% of the false claims passed in an epoch, and some honest relays were lost. Probes were starved. The two liars that we read had joined an honest cohort, as in `liars-wide_area`. |
| 921408d8, with those mends | `few-side_by_side`, `liars-lost_disks`, `-partitions` and `-wide_area` | `liars-recovery` and `liars-everything`: one incomplete epoch each, in which half or more of the nodes said that they were short of CPU. `third-wild_clocks`: [silent colluders slowed every seal](bugs/silent-colluders-slow-every-seal.md). |

The last was mended in 74257889. Side by side, that build then sealed in 1.0 to 1.9 s, and 92df7b7e in 1.0 to 2.3. Its test keeps real time, and failed once on busy cores before it passed on quiet ones.
`third-wild_clocks`, `liars-crashes` and `liars-bad_disks` were not run again.

## The rest

| Part | Commit | Result |
|---|---|---|
| The simulator, seeds 300000 to 300499 | 92df7b7e | Passed. 17 ended in a pause for tickets. |
| Seeds 320000 to 320119 | 210ee3b3 | Passed |
| `spec/check --deep` | 92df7b7e | Passed. It did not finish on the later model, with ranked tickets. |
| `spec/check` | 210ee3b3 | Passed |
| Fourteen scripts that each showed a fault of 0.3.0 | 92df7b7e | Thirteen passed. The one for small files saw a wait of 6.6 s on starved cores, and 0.7 s in a session of its own. |
| Odd filters, queries and passwords, and directory servers that hang, trickle or never end | 92df7b7e | No leak or crash. `explain` does not know an IPv4-mapped address. A server that trickled kept a node on its old edition for the 75 s that we watched, and `status` said nothing. |
| [The run on thin lines](bugs/two-reports-stall-thin-lines.md) at a fifth of its size: `--relays 1800 --nodes 60 --line-mbit 2 --epoch-seconds 200` | d70dbee6 | Every node served the verdict within 6.4 s, from view 0. It verified 99.1%, and accepted none of 282. |
| That run at full size, and `full-everything` | | **Not run.** Each needs 32 idle cores. |

## Again on 49e10984

Seed 2 ran on four cores of its own, with 321 epochs and 183 faults. One case of 837 [verified a false claim](bugs/a-slow-line-admits-a-lone-founder.md), and nothing else was violated.
`full-everything` ran beside it on 28 cores. It had not ended after 16 minutes, and was stopped unchecked.
Neither it nor its checker was slow: it plays 20 epochs of a minute. The campaign now prints each calm epoch, so that a long run shows its progress.

## Stricter, on quiet cores

A second model found that epochs of 8 s had eased the deadline from 3 s to 4. They last 6 s again, and the storms of `disks` 24 epochs. So a seed no longer draws quite the run that it drew then.
The manual was read again for promises that nothing checked. That added the beacons, each relay's partners, the verdict's JSON and filters, groups, alarms, round trips and `status`, and nine planted violations.
One of those plants showed that printed claims had never been compared with the sealed ones. Both checks now do that.

| Commit | Run | Result |
|---|---|---|
| bd056f55 | The outside check, seed 7 | **Failed.** [`watch` misdated findings](bugs/watch-joins-an-epoch-with-anothers-reason.md), and [`status` was late to fail](bugs/status-is-content-a-second-too-long.md). |
| 0aab33e6 | The same, with both mended | Passed: 351 epochs and 201 faults. |
| bd056f55 | The five runs of the campaign whose last result was a failure | Passed |
| bd056f55 | Six more, four at a time on five cores | **Two failed.** `liars-power_cuts` and `third-crashes` each had an incomplete epoch, in which nodes said that they were short of CPU. A cluster needs 1.8 cores, and they had 1.25. `third-crashes` also failed as in the next row, in four epochs. |
| 0468e73d | Ten more | **`third-slow_disks` failed.** In one epoch it accepted two liars that its twin refused. In `third-crashes` the same pair came and went with or without a fault. |
| 0aab33e6 | Those two `third` runs, after the rule's mends | Passed |
| 0468e73d | `full-everything` with 3,000 relays and epochs of 50 s | **Failed.** One verdict [offered a dead address](bugs/friends-vouch-for-a-dead-address-in-an-outage.md). The epoch of a kill accepted 5 false claims of 404, which is over 1%, where calm ones accepted 3 or 4. |

Seed 7 also showed an error of the checker, which said that two nodes without a quorum had sealed an epoch. A second machine was running on neither side of the partition, so they could hear of the majority's seal.
That check now ends where such a machine starts. A second model reviewed the change.

## The check of b5767b7d

Each part ran once, on cores of its own. Other work ran at idle priority on some of them. **It did not pass.**

| Part | Cores | Result |
|---|---|---|
| The outside check, seed 2, which had failed | 4 | Passed: 338 epochs, 191 faults and 358,294 answers. |
| Seed 8, which was new | 4 | Passed: 333 epochs, 183 faults and 431,209 answers. |
| `full-everything` | 22 | Passed, after 21 minutes of play and under 3 of checking. Whole epochs verified 98.05 to 98.53%, and complete ones accepted 0.33 to 0.58%. The slowest verdict with a quorum took 8.4 s. |
| The campaign's 24 runs, `liars-everything`, `liars-upgrade` and `few-side_by_side`, with seed 1 | About 2 each | 24 passed. **`third-partitions`, `third-odd_partitions` and `third-wild_clocks` [failed](bugs/faults-sway-a-small-hostile-network.md).** |
| `run --relays 9000 --nodes 20 --family spread --seed 2 --epochs 3 --term-epochs 2 --epoch-seconds 120 --lose 0.25 --lose-at 0.98` | 7 | Passed, with 75 seats lost. It verified 96.98 to 97.27%, accepted none of 1,406, and served each verdict within 1.3 s. |
| The simulator, seeds 400000 to 400559 | 4 | Passed. The sweeps with 4, 64 and 256 seats were not run. |
| `spec/check --deep` | | Passed on 8c80c6f7, with the same models. A model that works on the protocol ran it. |

Meanwhile d50b9929 changed the rule, to mend a wrong verdict that [separate machines](separate-machines.md) had shown. Only the outside check's seed 2 was started on that code, with `liars-lost_disks`, `-bad_disks`, `-slow_disks` and `-wild_clocks`. **Failed:** in `disks`, [one node stayed behind](bugs/a-node-stays-behind-after-a-partition.md) after a partition, which ended that scenario early. The other four scenarios and the four runs passed.

## Parts of the history check on 6a7f4dfe

Six runs, three at a time on four cores of a machine with a load near 200, all failed. Seals took up to 53 s, and three runs never reached their end.
Three of them were then run one at a time, and sealed within 3 s. Two passed, and [`third-odd_partitions` failed](bugs/faults-sway-a-small-hostile-network.md). `liars-power_cuts`, `liars-recovery` and `third-partitions` were not run again.

## A rehearsal on a05650f5

The machine had a load of 50 to 100 from other work.

| Part | Result |
|---|---|
| The simulator, seeds 1 to 540 | Passed. 19 ended paused. |
| The 66 scripts of earlier finds | Passed |
| `liars-recovery` | Passed |
| `liars-upgrade`, `few-side_by_side` | **Failed** at their first upgrade, since [the lab refused the release's plan](bugs/lab-cannot-resume-last-release.md). With that mended the second passed. The first **failed** in one epoch, which verified 90.8% where it needed 91.4, and in which nodes skipped probes and timed others in haste. |
| `liars-power_cuts`, `third-partitions` | **Failed.** In each, one report that was sent 1.2 s before the close was refused. Load is the likely cause, but that was not shown. |
| `third-odd_partitions` | **Failed,** which led to [one cause of its old failure](bugs/faults-sway-a-small-hostile-network.md). |

## The check of 205456d5

A model that wrote none of the product made it on 205456d5, on one machine of 32 cores. The programs have not changed since, but for one name. Each part ran once, and as a whole it **did not pass**.
No part found a fork, a second verdict or a lost `saved`. The parts that keep real time ran side by side, beside work at low priority, so some nodes were short of CPU.

| Run | Result |
|---|---|
| 9,000 relays with every attack and fault | **Failed** before its last step: the scenario still expected nodes to believe a cut directory, and has since been corrected. The epochs until then kept every promise. Whole ones verified at least 97.5%, none accepted over 0.6%, and all nodes agreed within 20 s of each healing. |
| [The outside check](../tests/outside/README.md), with the switch from 6fb40cba | **Failed.** Of 161 calm epochs, 43 were incomplete and 34 late. One alarm for a second machine was missed, and one committee seated dead relays. Its test of itself caught 29 of 31 planted violations, and then crashed. |
| Four runs of the history check's campaign | `third-odd_partitions` passed. **Three failed** on accuracy: `third-wild_clocks`, with [26% colluders](bugs/faults-sway-a-small-hostile-network.md), and both runs beside the last release, whose nodes said that they were short of CPU. |
| The simulator: 540 seeds, and 12 with hourly epochs | **Two failed** Recovery. By reading, both ended in [the known pause](bugs/lost-tickets-pause-small-networks.md), and the checker miscounted the lost seats. |
| The models, with the deep ones | Passed |

It left out the rest of the campaign, and the large losses. The real-time parts ran together on 22, 5 and 5 cores. Simulations and two sanitizers' builds ran at low priority on the same cores, and the load reached 380. That was a mistake, since it leaves the cause of their failures open.

- **Seed 500204.** Two of four seats lost their stores, and one was later rolled back to an image from after that loss. `Checker::on_rollback` takes every image to bring the tickets back, so it counted one lost seat and did not excuse the pause.
- **Seed 500249.** One node was restored and another took in a seated relay, in epoch 0. The checker keeps the blank ticket by host, and so took the second for its holder. Both causes are by reading, and neither was mended.
- **The two releases.** Only nodes of the last release said that they were short of CPU. This build's probes have real-time priority, and shared their cores.
- **The outside check** had seed 41, and the simulator seeds from 500001.
- **`full-everything`** stopped at its cut directory, which nodes [now refuse](bugs/short-directory-unverifies.md), as their logs show. The scenario demanded that they read it, and now demands that they keep the whole one.

## The upgrade from 0.4.0 to 0.5.0

Both releases run version 4, and the check had gone stale. It could not start, it demanded positions that are no longer shown, and only some hosts ever went back to the release.
Its test of itself always altered epoch 2. By reading, that crashed it on 205456d5, where many epochs were incomplete. It now finds a complete one.
A model that wrote none of the product mended these, and added `old-genesis`, exports through keepers and across releases, the stated network size, and a list's expiry.

Each run had seed 1, a build with `-O1`, and two cores of a machine with a load of 65 to 100. Checkers and one other run shared those at times, so no timing is from quiet cores.
No run showed a fork, a second verdict or a lost `saved`. All nodes agreed within 7 s of each healing.

| Commit | Scenario | Epochs | Faults | Seconds | Result |
|---|---|---|---|---|---|
| 9084fea0 | `switch` | 64 | 51 | 406 | **Failed** by the check's own error: its new auditor asked a follower that had no public listener. Nothing else was violated. It was not run again. |
| d4aa520a | `back-and-forth` | 65 | 119 | 735 | Passed |
| d4aa520a | `old-genesis` | 29 | 47 | 302 | Passed |
| d4aa520a | `old-genesis`, with fewer faults | 40 | 37 | 328 | **Failed,** since an archive node that had lost its disk served no verdicts of version 3. The manual says so, and the checker now excuses just those. The same record then passed. |
| d4aa520a | `everything` | 68 | 62 | 475 | Passed. All 33 plants were caught. |
| d4aa520a | `disks` | 105 | 39 | 712 | Passed |

The first storms of `old-genesis` and `back-and-forth`, at two faults an epoch, left no quorum for much of the time, and so sealed few epochs beside the release. They now have 1.3. `back-and-forth` was not run again at that rate.
All 24 plants of details were caught in its record. In that of `everything` one is not, since its promise is checked only where the directory never changes.
The other scenarios were not run, nor was the history check, whose `liars-upgrade` no longer waits for a notice unless this build has newer rules.

## Version 5 and the restart

A model that wrote none of the product added three scenarios, and taught the checker and `examples/verify.py` the gaps in a log. Each run had seed 1 and a build of 5edbe367 with `-O1`. Three to six ran at once, on five cores of a machine with a load of 60 to 140.
No run showed a fork, a second verdict or a lost `saved`. All nodes agreed within 11 s of each healing. The rule's weights and the restart have changed since.

| Scenario | Epochs | Faults | Restarts, orphans | Result |
|---|---|---|---|---|
| `switch`, from 0.4.0 and version 4 | 63 | 52 | | Passed |
| `everything` | 68 | 61 | | Passed. All 33 plants were caught. |
| `lost-provider` | 39 | 3 | | Passed |
| `restart` | 49 | 8 | 1, 0 | Every survivor had a verdict 1.35 to 1.41 epochs after the command. **One violation,** by the check's own error: it asked for the round trips of an evicted relay. |
| `restart-returns` | 111 | 18 | 5, 3 | **Failed,** on `explain` and `status`. Of 11 plants 10 were caught. The other altered nothing, and was caught once it did. |
| `restart-crashes` | 88 | 54 | 3, 2 | **Failed,** on `explain` and `held`. |
| The history check's `liars-crashes` | 23 | | | Passed |

- **`explain`** listed an orphan's finding in the relay's past, where `history` calls that epoch skipped. That is mended.
- **`status`** exited with 0 once, in the instant between sealing an old epoch and opening the next, which was overdue. It now goes by the next close, which the sealed block names.
- **`held`** had no verdict for 0.3 s. A new store had skipped to an orphan, learnt of the restart, and had yet to fetch the base. An orphan may not be served as the newest, so the check now excuses just that. Another model judged that **too loose**: it also excuses an old store that has lost its earlier verdicts. That is not mended.
- Only one orphan held a client's saved report, so the cut now waits for one. The later faults of `restart` lasted no time, and now last.

After those mends, the first six scenarios ran again with seed 1 on 98ab1d30, side by side and beside a CI run. All passed: 439 epochs and 10 restarts. A verdict came 1.44 to 1.49 epochs after the command, and all 44 plants were caught.

### Trying to fork it

The code was read against the model: tickets and restored disks, the first state of version 5, records on records and on orphans, departed keys, the order of syncs and sends, the scopes of signatures, and the client's trust in a former committee. That found no fork.
`restart-returns` puts every endorser back on a backup and lets the old committee return, which sealed nothing more. Two other faults were found by reading, and then shown in the simulator:

- The only node with an epoch's seal gave receipts and died, and the survivors called those reports `skipped`. They now answer from the final block.
- [Lost disks stop the log for good](bugs/lost-disks-without-seats-stop-the-log.md), though no seat lost one.

A report that a program signs outside its node can pledge, whatever the node has endorsed. formats.md now forbids that, but no node refuses one.

### Where the manual was not enough

`verify.py` followed real restarts at its first try. It cannot follow one from the last epoch of version 4, since that electorate is defined only in the source, and it fails closed there.
The manual left open whether candidates are cut before or after the shuffle, and its steps overshot the receipt of an orphan that began a term by a record. Both are now said.

## Serving on the seal, and the smaller gate

A model that wrote none of the product added four scenarios, and a client that asks for tables just after each close. The builds had `-O1`. Two or three scenarios shared as many cores, on a machine with a load of 50 to 160.
No run showed a fork, a second verdict, a table that went back or a lost `saved`.

| Commit | Scenarios | Result |
|---|---|---|
| 8dc37a4c | `restart-at-switch`; the 13 scripts of 0.4.0's faults | Passed |
| 8dc37a4c | `on-the-seal`, before nodes served on the seal | Failed as it must: no node started with only a table. |
| d02b1afe | `on-the-seal`, `restart-on-the-seal` | Passed, with 43 starts that had a table and not its epoch |
| f4541659 | `switch`, `everything`, `machines` | Passed. All 61 plants were caught. |
| 935861f1 | `restart-returns` | Passed |
| 935861f1 | `restart-crashes` | **Failed.** Ten kills used up a mirror's monthly cap, since each start was charged an hour. Mended. |
| 935861f1 | `pledges` | **Failed.** [Old disks that returned stopped the log for good](bugs/old-disks-lose-their-tickets-to-their-spares.md). Its other steps then passed by themselves. |
| f5e1d2f7 | `disks`, `thin-lines`, `restart-on-the-seal`, `liars-upgrade` | Passed |
| f5e1d2f7 | `lost-provider` | **Failed** in epochs 1 and 2, from load. Judging took 1.8 s there, and 14 ms when the same build ran again on three cores of its own, which passed. |
| f5e1d2f7 | `on-the-seal`, seed 2 | **Failed: it verified a claim in Sydney from Frankfurt.** With a quarter of the reports missing, three lying founders had too few accusers, and proved each other. Mended. |
| f5e1d2f7 | `liars-everything` | **Failed** by the check's own error, below. |
| ee2312d1 | `liars-everything` | **Failed.** It emptied the stores of 40% of the relays at once, beside the clients' silent 3%, and [the log stopped for good](bugs/lost-disks-without-seats-stop-the-log.md). |
| ee2312d1 | `third-power_cuts` | **Failed.** A draw after an outage seated 98 of its 121 relays, and the 38 silent ones among them stalled the log. |
| ee2312d1 | `restart`, `restart-forgets`; 120 seeds of the simulator, and 100 with restarts | Passed |
| With the rule's mend, and a draft of the log's | `on-the-seal`, seed 2; `liars-everything`, changed as below | Passed. `pledges` **failed** as before on that draft. |
| ec1dd409 | Old disks return, twice | The log went on. |

- **`held`.** The excuse after an orphan now needs a store that began empty and has shown no other verdict. A plant covers the old store that it let through.
- **A cut directory.** The history check took `directory_size` as its sign that nodes had kept the whole file, and version 5 states none there. It now demands that every node says so in its status. Nobody else has checked that change.
- **Spare nodes.** The history check took away all nodes whose seats could be spared. It now also leaves 60% of the relays, as version 5 assumes. That is **less strict** than what 0.4.0 passed, most of all in `liars-recovery`. Nobody else has checked it.
- **A third that stalls.** `third` and `stalling` have 26% and 30% colluders, which is f seats only while every relay has one. They now keep their first committee, and so **no longer cover a handover.** Neither has run since, and nobody else has checked that.
- **`verify.py`** derives the electorate of version 5's first state. It agreed with the node on 400 random rosters.
- **Fifteen minutes** cannot hold the whole check. `full-everything` alone plays for 21 minutes on 22 cores, and the campaign fills 32 cores for 15. So `release-check` has three rounds.

### From the manual alone

The same model installed the C library, the npm package, the crate and the Python package, and picked relays from a running network of 300. It renewed a checkpoint that it had dated back two years, by hosts and by a key, and by hosts also in Chromium through the HTTPS recipe.
It explained an export with no network, read 18 epochs in pandas and DuckDB, changed a fleet of four static nodes while they ran, and ran a mirror into its cap. In 842 runs of `init --fleet` on random inventories, and 301 more that it tried to kill, no key changed.

| What failed | Cause |
|---|---|
| npm's git URL | npm drops the path unless the URL has a whole commit hash. |
| `rust/package` after the C guide | Both used one build folder, with different generators. |
| Either pin, with the static library | It takes neither HTTPS nor a host's name. The guide now says so. |
| Tor's cookie in a folder with an accent | The control port writes C escapes. |

skopeo and umoci took the image. It was not run, since crun refused the machine's cgroups.

## The short round on 4391e975

`tests/outside/release-check BUILD RELEASED_BUILD OUT short` ran once, with seed 1, on 32 cores that did nothing else. It took 15 minutes, and its own load passed 120. **Two of its four parts failed.**
None of the three failures has been traced, and none has an expected failure or a file in `bugs/` yet. The rounds `full` and `rest` have not run.

| Part | Result |
|---|---|
| 14 outside scenarios | Passed. In 16 cases a node had a verdict 1.42 to 1.49 epochs after the restart's command. |
| The models | Passed |
| The sweep: 400 seeds, 150 with restarts, 12 hourly | **Two failed.** With `simulate --seeds 100299` the nodes do not agree two minutes after healing. With `simulate --restarts --seeds 100089` not every node has a complete verdict two epochs after the command. 22 seeds end paused. |
| Four runs of the history campaign | **One failed.** In `liars-upgrade`, epoch 21 verified 90.8% after healing, where the check demands 91.4%. |

No part found a fork, a second verdict or a lost `saved`.

## Before the last check

A model that wrote none of the product rehearsed the rounds that had never run on version 5. Each run had seed 1, and shared four cores with one other, on a machine with a load of 40 to 150. At first compilers ran on those cores too.
No run showed a fork, a second verdict or a lost `saved`. [The eased scenarios](changed-tests.md#the-eased-history-scenarios-judged) were judged as well.

### Why `liars-upgrade` failed

It failed again on d047d060, with 90.3% where it needed 90.9. The check held the one whole epoch of version 5 against the run's own start, which version 4 had judged.

| Of 196 honest relays | Verified |
|---|---|
| Version 4, in whole epochs | 187 to 190 |
| Version 5, after the switch | 176 |
| Version 5 from the launch, in three other runs | 177 to 180 |

Version 5 does not verify a town's only witness, and that world has such relays in Johannesburg, Taipei, Tokyo, Bangkok and more. So **the switch costs a network of 240 relays six points,** which the changelog now says. The manual promises no parity, and the loss is [a known issue](bugs/version-5-refuses-honest-towns.md).
The check now holds such epochs against a launch on version 5. The like figures on a05650f5 came before version 5, so they had another cause.

### The runs

| Commit | Run | Result |
|---|---|---|
| d047d060 | `liars-recovery`, `-membership`, `-catching_up`, `few-side_by_side`, `third-power_cuts`, `seventh-power_cuts` | Passed |
| d047d060 | `liars-upgrade`, with the new check | That check passed. **The run failed** in an epoch of version 4, which lost all 19 relays of the node with 0.4.0. Nodes skipped 4,441 bursts of probes in it, and none in epochs 9 to 12. |
| d047d060 | `third-wild_clocks` | **Failed.** A report that was sent 1.2 s before the close was refused. Its node took 1.4 s to answer at all. |
| e8f336cf | `full-everything` with 1,500 relays and epochs of 40 s | **Failed,** since a test of six cores was wrongly run beside it. Seals took up to 35 s, and the scenario never began its faults. |
| e8f336cf | The same with 1,200 and 30 s | **The log paused,** as below, and the run was stopped. It filled the four cores. |
| c4af5e5f | The same with 600, 64 seats and 20 s | It ran to its end, and **missed only the bound for 9,000 relays.** It verified 93.4% before any fault and 94.0 to 94.2% after, and accepted no false claim. |
| c4af5e5f | That world at 9,000 relays, in the arena, with no evasion or fault | 97.2% verified, and none accepted |
| cb1e1bdb | The 13 scripts of 0.4.0's faults, six at a time, in 236 s | Twelve passed. **That for dead newcomers failed** beside another cluster, with seals of up to 17 s in epochs of 5. Alone it passed, with no incomplete epoch. |

Load is the likely cause of those two failures of the campaign, but neither was run again. Twenty of the 26 runs of `rest` were not rehearsed.

**The pause.** `everything` empties the stores that the committee can spare, in its last epoch. The next committee may need them, so they must catch up and draw tickets before that close.
Here load had put that off until epoch 11. Three nodes took 53 s for eleven epochs, mostly to open their beacons, and had 20. Their 70 seats and the silent ones left 170 of the 171 that it takes.
The manual allows that stall, so the scenario asks for more than is promised. It was left so, since 0.4.0 passed it.

### From the manual alone, again

One script followed the guides in a network namespace, with packages from a fresh clone of 2cda5822 and epochs of 10 s.

| What | Result |
|---|---|
| `make image`, which includes `make static` | 174 s on six cores, with a warm compiler cache. Six static nodes founded a network. |
| The image's contents | Unpacked by skopeo and umoci, and run in namespaces as the tests do: as user 1234, with no capability and a read-only root. It joined, and was verified. No container runtime ran it. |
| `pip wheel .`, and `npm pack` | Each installed outside the clone, and its guide's example picked a relay from that network. npm warns about the package's `prepare` script, which it does not need. |
| [Rolling out](../docs/rollout.md) | A trial at 5% adoption, a real launch with its relays, the alarms, and a checkpoint all worked. The guide lacked two facts, and now has them: a newcomer counts toward adoption only after half a day, and the trial's data folder must go first. |

The arm64 packages and systemd were not tried.

## The last check of 0.5.0

Each round ran once, with seed 1, on one machine of 32 cores. **As a whole it did not pass:** one run failed one promise, and the round `rest` was not run. No part found a fork, a second verdict or a lost `saved`.
The programs of 4df1960b differ from those of d2d42bb1 only in [how a node polls its directory](bugs/a-poll-reads-on-past-the-edition.md).

| Commit | Part | Result |
|---|---|---|
| d2d42bb1 | `full-everything`, with 9,000 relays | **Failed,** as below. Whole epochs verified 98.0 to 98.5%, and no complete one accepted a false claim. All nodes agreed within 25 s of each healing. |
| d2d42bb1 | The sweep: 1,500 seeds, 500 with restarts, 500 with four seats and 12 with 64 | Passed. 93 end paused for lost tickets. |
| d2d42bb1 | `spec/check --deep` | Passed |
| 4df1960b | The 14 outside scenarios, with the switch from 0.4.0 | Passed, and all 73 plants were caught. A verdict came 1.42 to 1.49 epochs after the restart's command. |
| 4df1960b | `liars-everything`, `liars-upgrade`, `third-power_cuts`, `third-partitions` | Passed |
| 4df1960b | The short sweep, and the models | Passed. 25 of 562 seeds end paused. |
| 4df1960b | The 13 scripts of 0.4.0's faults | Passed |

**The failure.** In epoch 1, five working nodes had 45 to 253 of their reports refused for missing the cutoff. That epoch took 23 s to seal, and all 25 nodes said that they were short of CPU.
In that minute we wrongly ran eight other tests on six of the machine's other cores. That is the likely cause, but it was not shown, and the run was not repeated. Nodes were short of CPU in eight other epochs too, which broke no promise.

Most of the sweep's seeds had been used to find and mend bugs, with earlier weights. Only the plain ones from about 100947 were new.

`make demo`'s run verified 94.45% at worst and accepted none, so it misses the aim of 95%.

### arm64, from the manual alone

Another model built the static program, the image and the C library for arm64. Under qemu, the program fetched the same rows as on x86-64, and took over a node's store and sealed the same verdicts. The C example picked a relay, once it was given the cross compiler, which the guide now names. It did not run the image.

### Two readers

Two models that had never seen the project each read the manual alone, and then said correctly how a claim is judged and what is promised. **Both would have stopped in verdict.md,** the first at the proof and the second at split towns. Each part was rewritten after its reader, and nobody new has read the last text.

## Version 6 and the new close

**The question:** do all three rounds of `release-check` pass on the new close and version 6, beside 0.5.0? Earlier failures were put down to load, and that was never shown. So each round gets a rented machine of 32 cores that does nothing else.
A model that wrote none of the product ran them on b8930f57 with seed 1. **All three failed, but none showed a new fault of the nodes.** No run showed a fork, a second verdict or a lost `saved`. The records show version 6, and the switch from 5 beside 0.5.0.

| Round | Part | Result |
|---|---|---|
| `short` | The 14 outside scenarios | **Failed** in two ways. [The checker lacked a clause of version 6](bugs/the-outside-check-lacks-version-6s-complete.md). And eight scenarios lost honest relays in a calm epoch, 65 in all, each in epoch 2, 4 or 5. All 73 plants were caught. |
| | Four runs of the campaign | **`third-power_cuts` failed,** since no epoch was whole. |
| | The sweep and the models | Passed |
| `full` | `full-everything` | Passed. Whole epochs verified 98.05 to 98.73%, and none accepted a false claim. A verdict with a quorum took at most 2.5 s. |
| | The sweep of 2,512 seeds | **Seed 101102 failed** Latest, as it does on 0.5.0. A colluder with one of four seats helped a node to a proof, which the checker allowed until a handover 27 ms old. 2fd26375 mends the checker. |
| | The deep models | Passed |
| `rest` | 26 runs of the campaign | **Four failed.** `third-lost_disks`, `-slow_disks` and `-wild_clocks` waited in vain for a whole epoch. In `liars-recovery` two emptied nodes took 26 s to catch up and had 13, so the log paused for their tickets. |

### The checks starved themselves

Nothing else ran there, and almost no time was stolen. But all clusters close in the same second, and probes run at real-time priority. The `liars` sealed in 0.5 s and began to probe, which left the cores no idle time for nine seconds.
A `third` cluster needs a second, so it stood still at whatever step it had reached, and sealed after 8 to 11 s. The outside scenarios all get their first verdict in one second too. One block was then judged in 2 ms on one node, and in 2.7 s on another.

The controls ran on machines of eight cores, each once unless a number is given. The hosts of some took much of their time back, which is stated as a share of the busy time since each machine's start.

| Code | Run | Cores for each | Result |
|---|---|---|---|
| b8930f57 | The five runs of the campaign that had failed | 4 or more | Passed |
| b8930f57 | The eight outside scenarios that had failed | 2 | Passed |
| 0.5.0 | Two `liars` and two `third`, crowded as in `short` | 2, shared | **Failed** likewise, and worse. 29% was stolen. |
| 9c554523 | Those of `short`, each on cores of its own | 2 | **All four failed.** 43% was stolen, so this does not show that two are too few. |
| 9c554523 | `liars-everything`, `-recovery`, `third-control`, `-power_cuts`, `-lost_disks`, `-slow_disks`, `-wild_clocks` | 4 of its own | Passed |
| 9c554523 | `liars-upgrade` and `third-partitions`, three times | 4 of its own | Passed twice. **Both failed** once, in the same minutes, on a machine with 40% stolen. |
| 9c554523 | The 14 outside scenarios and `back-and-forth` | 2 | **Two failed.** `restart` had a late epoch 2, on cores with no idle time and 29% stolen, and passed with four. `pledges` is below. |

So [each run of the campaign now has four cores of its own](bugs/the-campaign-starves-its-own-clusters.md). No limit, seed or scenario changed. The rounds have not run whole in that form, and their minutes are estimates.
**The outside part of `short` is still overbooked,** with 14 scenarios on 20 cores. With two each, one scenario of 23 was still starved.

### What 9c554523 showed besides

- **`pledges` failed five times of five,** since no orphan named the doubles' tickets. On b8930f57 it passed three times of three, twice on those machines. From 9c0d382a on, members leave out a new store's tickets and reports whenever the pledges are too few without them. So the scenario cannot reach its moment, and must change.
- **The checker's test of itself crashed** on one record, whose last start was that of a second machine. That plant now takes a node that clients ask. On that record it then caught 36 of 37: it missed the misprinted export, and we did not trace why. Another record of the same code gave all 37.

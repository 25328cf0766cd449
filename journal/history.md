# History and alarms

A model designed and measured this. [The manual](../docs/history.md) has today's definitions.

## The problem

A model that tried the work of a network's health team found no list of epochs, no lookup by date and no difference between two verdicts. A node forgot a relay's findings after 48 epochs.
Worse, 90 relays that moved from Iceland to Austria stayed verified under version 2, and nothing drew anyone's eye to them, though their times beat light.
And "since when" was found by [reading every verdict](bugs/first-explain-reads-the-whole-archive.md).

## Where the history lies

| Option | Outcome |
|---|---|
| Read the verdicts when asked | 5.3 ms each at 30,000 relays, so 3.8 s for a month, and only on an archive node |
| A table of the store, written with each seal | Not built. It would put work between the close and the seal, make a fault in it stop the node, and need a migration of its own. |
| One row for each change of a relay | Not built. Archive nodes fetch epochs out of order, and each such insertion must mend both neighbours. |
| **A file of its own, in volumes of 512 epochs** | 1.4 to 2.1 ms for a month, in four runs |

One routine adds whatever the log holds and the index lacks. So an old store, a new epoch, a late fetch and a damaged index are one case, and there is no migration to get wrong.
The price is that each epoch rewrites the open volume, in up to 0.5 s, and that the history lags the seal by seconds.
A volume is spread over 64 shelves, so one relay costs a 64th of it. A whole epoch, as `changes` needs, reads all of them in about 0.1 s.

Round trips have no route. An epoch of 600 relays is already 1.9 MB of CSV, and one of 30,000 would be hundreds. The command downloads the block and checks it instead.

## Alarms

They read claims, findings and reported times, and nothing inside the rule. They depend on a fixed window of three complete epochs, with no state, so a node that starts late gets the same as any other.
A node that lacks a part of the window says so, and does not guess.

Rough worlds slow whole countries by 15 to 90 ms and starve whole halls, every day. So `shifted` does not ask whether times changed, but whether they changed *unevenly*.
Neither it, `beats-light` nor `went-dark` raised a false alarm in any trial, so their thresholds are first guesses, and may be higher than they need be.

### What failed

- **"A country loses its verdicts."** Half of a country's verified relays, unverified for six epochs, raised 4 alarms in three calm weeks of 2,000 relays, and 9 in one week of 9,000.
  They were true: a draft of version 3 did refuse those honest countries. But the alarm measured the rule's errors, and would change with every change to the rule.
  Only relays that are offline or gone count now. The code is in [history/lost-verdicts.patch](history/lost-verdicts.patch), with a higher bar that was never measured.
- **Joins at 20 plus 5% of the place** raised an alarm for 33 honest relays, in two weeks of 3,000. The lab's honest operators bring racks of up to 120, and we calculated about ten such alarms a week at 9,000.
  A count cannot tell those from an attack. So the bar now grows with the network, unless the joins would take over a country. That is less sensitive than the 50 an hour at which Tor's health team is alerted.
- **Listing only the relays that show a sign plainly** listed 87 of the 90 movers under version 2. It listed 84 once both ends' reports counted, which keeps slanderers from framing a town.
  Listing the faint cases too, where most of a place is plain, gives 90.

### The 90 movers, on real nodes

```sh
driftway-lab run --relays 600 --nodes 5 --seats 32 --epochs 8 --epoch-seconds 30 --family late \
    --set aim=flood --set countries=IS --set calm=4 --set start=movers --out out/movers
```

| Run by | The rule | Alarms in eight epochs |
|---|---|---|
| Release 0.3.0, whose store this build then opened | Accepts all 90 | One, in epoch 5, with the 90 |
| This build, under version 3, twice | Accepts none | The same. In the run where they were compared, all five nodes served the same bytes. |

The listing was tuned on that case, so it is no unseen test. `PlayedAlarms.*` keeps it, without packets. `docs/page.png` shows its epoch 5.

### `shifted` on a full line

`driftway-lab run --relays 600 --nodes 5 --seats 16 --epochs 5 --warm-up-seconds 5 --family late-movers` gives one node 120 relays on 10 Mbit/s. Each row is one run.

| Epoch | That node's line | Calm epochs with alarms, of three | Honest relays verified, at worst |
|---|---|---|---|
| 20 s | 10 Mbit/s | 3 | 74% |
| 20 s | As the others' | 0 | 97% |
| 60 s | 10 Mbit/s | 0 | 96% |

So those alarms need both the slow line and very short epochs. Most likely the node's own probes fill the line.

Six calm weeks of 2,000 relays once raised no alarm, and now raise 11 `shifted`. That sign's code is the same, so the lab's worlds or the schedule have changed. We have not found which.

## Not measured

- False alarms on real packets for longer than eight epochs, or above 9,000 relays. The played cases also lack the rounding of one-byte reports.
- Why 13 of the 60 late attacks raised no alarm of their own.
- The time to examine an epoch, to list its groups or to write its round trips, above 600 relays. An archive's first examination draws each epoch's schedule again, and will take hours for a year.
- An operator who sets off an alarm in every epoch makes each node store its ids again. That is bounded only by the 15%.

## Rates under version 4

`driftway-lab alarms` plays [the lab's cases](../docs/lab.md#cases) without packets, and lists their alarms. These seeds were not used to choose the thresholds, but `doubted` was narrowed after a run of the last two rows. For the first row, add `--hosts` and `--rtts` with the RIPE Atlas anchors' files.

| Case | Options | Alarms |
|---|---|---|
| No attacker, 9,000 relays | `--first-seed 910000` with `--set world=rough`, `wild` and `varied`, and `--first-seed 910010 --seeds 3 --epochs 56` with the first two | 2 in 5 weeks, not counting `doubted` or `turnover`. Both were real joins, of 72 and 120 honest relays in one country. |
| No attacker, 2,000 relays | `--relays 2000 --first-seed 910001 --seeds 6 --epochs 56 --set routes=drawn`, in the same three worlds | 17 in 6 weeks. Three were `turnover`, for one country that hovered at the bar. The `rough` world has none. |
| An attack after four calm epochs | `--relays 2000 --first-seed 920000 --seeds 20 --epochs 8 --set calm=4`, with `--family late`, `late-movers` and `late-escorted` | 19, 20 and 17 of the 20 cases raised one that lists mostly colluders. 93% of all listed relays colluded. |

## Costs under version 5

`build/bench/history_bench` gives these for 30,000 relays, on one core of a busy AMD EPYC machine, with the file in the kernel's cache.
In each of its epochs 2% of the relays are offline, 3% change their basis and 0.5% are replaced.

| Work | Cost |
|---|---|
| A relay's month, or a country's | 1.3 to 2.4 ms |
| What changed in an hour; in a month | 0.2 s; 0.5 s |
| Adding an epoch, without its alarms | 0.5 s |
| The file, which is never pruned | 91 MB a year, and for the scores up to 260 MB more |

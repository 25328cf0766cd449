# Judge by two networks, and tighten one

## The problem

[The last refit](rule-5-doubt.md) took the false claims accepted on the second generator from 0.8% to 5.3%. Going back was no plain gain, since each fit had holes of its own.
What matters most is how the rule fares on generators that it has never met. Models made and measured all of this.

Figures are honest verified / false claims accepted, in %, as the mean of each case's worst epoch.

## Results

We ship `9b1559cc`. It was judged once, on seeds from 9900000, which nobody had played.

| Cases | How many | Version 4 | `8e2df2fb` | `9b1559cc` | Aim |
|---|---|---|---|---|---|
| `usual` | 56 | 96.0 / 0.7 | 96.8 / 0.9 | 96.8 / 0.8 | 96.5 / 1 |
| `running` | 36 | 93.0 / 0.5 | 94.1 / 0.0 | 94.1 / 0.0 | 96.5 / 0.5 |
| Wild worlds | 28 | 91.5 / 6.5 | 94.7 / 0.4 | 94.5 / 0.0 | 95 / 1 |
| `hard` and `sly` | 62 | 95.5 / 5.8 | 96.6 / 0.6 | 96.5 / **1.5** | 96 / 4 |
| `lab/holdout` | 34 | 78.7 / 4.1 | 82.4 / 8.1 | 81.3 / 0.6 | 85 / 2 |
| Seven scripted attacks, of which win | | 1 | 0 | 0 | 0 |
| Scenarios that fail, of 329 | | | 94 | **98** | |

**The gain is on the second generator, and we chose by that generator.** We looked at its seeds 6600000, 7700000 and 8800000, and at the names of the cases that failed. We did not read its attacks' code, and no lesson plays it.
So the new seed shows that the gain is no luck of a seed. It does not show that it carries to a third generator. We also chose by the arena's seeds from 3300000, and [a tester's attacks](rule-5-attacked-again.md) on seed 931.

In the arena it is a draw. Single cases decide those means: `ringed-hub` went from 36% accepted to 92%, and `small` from 47% to 45%. `running` still misses, since one `blackout` case has an epoch with nobody verified.

## Two fits

A is `8e2df2fb`. B is `2d0c56ca`, with zeros for the four newer facts. C is `4a234533`, which is B fitted on. [trials.patch](rule-5-two-fits/trials.patch) played each of these.

| Opinion | Seed 7700000 | Seed 8800000 | Its worst case |
|---|---|---|---|
| A | 82.7 / 5.9 | 82.6 / 5.2 | `shuttle`, 34 |
| A, with a bar of 3 in log odds | | 76.8 / 2.0 | `shuttle`, 12 |
| B | 82.1 / 3.9 | 82.0 / 1.1 | `move-away`, 81 |
| C | 83.7 / 10.3 | | `iceland-few-backed`, 98 |
| The mean of A and B | 83.2 / 1.3 | 83.2 / 1.8 | `everything-at-once`, 13 |
| **Three quarters of the lower, and a quarter of the higher** | 82.4 / 0.7 | | `everything-at-once`, 9 |
| The lower | | 81.1 / 0.9 | `everything-at-once`, 9 |
| The mean of A, B and C | 83.6 / 5.5 | | `iceland-few-backed`, 88 |
| The lowest of the three | 80.9 / 0.4 | | `everything-at-once`, 4 |

We had thought that a higher bar was nearly free, since the network costs few of the arena's honest. On slow lines it costs six points. The mean of A and B verifies more than either.
We did not distil the two into one. They differ where no lesson goes, so a pupil would probably not learn the difference.

On the eight hardest cases of three seeds the chosen mix gave 82.0 / 2.4. These additions did not pay for a clause:

| Addition, in log odds | Result |
|---|---|
| A bar lower by 1 | 83.3 / 7.4 |
| Higher by 1.5 for a relay that stands on an earlier proof | 81.8 / 2.2 |
| Higher by 0.5 for each recent refusal | 81.6 / 2.1 |
| Higher by 1.5 if other towns place neither it nor its party | 80.7 / 1.8 |

## More lessons made it worse

The lessons gained five kinds: `ghost-towns`, `provinces`, `shuttles`, `leavers` and `ladders`. The price of a false claim was doubled, and it now rises with its frame's accepted share.

| Fit | Before | After |
|---|---|---|
| A, 4,000 steps, on all cases of two seeds | 82.7 / 5.6 | 83.6 / 9.8 |
| B, about 1,000 steps, on the eight cases, beside A | 82.0 / 2.4 | 81.9 / 8.1 |

Both came to believe `iceland-few-backed` and `move-away` almost whole. Our guess is that the lessons ask a network to save honest towns that look just like an attack, and it learns to tell the two by accidents of the generator.

So `--tighten` asks it to believe each honest relay only as far as it did at the start, and charges it for believing anybody further. Liars keep their true label. That opened no new hole on `lab/holdout`, but each run costs honest relays.

| Beside B | The eight cases, on two seeds | The tester's thin ladder | The arena's 102 cases |
|---|---|---|---|
| A | 82.2 / 2.4 | 72 | 97.0 / 1.0 |
| A, tightened for 1,440 steps | 81.7 / 1.7 | | |
| And for 1,560 more | 80.2 / 1.1 | 5 | 96.8 / 0.4 |
| Halfway between A's weights and those | 81.9 / 1.8 | 38 | |
| **Three quarters of the way** | 81.2 / 1.4 | 12 | |

A alone gives 97.0 / 1.3 in those arena cases. The first ladders of the lessons were too easy, since their hosts were far from the escorts' town and not only from the claim. We mended that after reading the tester's code, so its ladder counts as trained on.

## A starved epoch

In a run of 30,000 relays on overloaded nodes, the honest left 53% of their partners unasked. The epoch was complete, and accepted 2,010 of 4,664 false claims.
The liars reported quick times of their honest neighbours. Where the neighbour had not asked, that word alone made a liar one of the main party. A relay's own report now counts only against it.

| Rule | Accepted |
|---|---|
| A and B | 1,682 |
| With A partly tightened | 1,211 |
| And the networks do not see unconfirmed reports | 133 |
| **Or instead, the proof does not count them** | 4 |
| Both | 0, with 200 fewer of the honest |

With the honest leaving 55, 63 and 71% unasked at random, it accepts 0, 28 and 185, where it accepted 2,304, 3,634 and 4,107. Those were measured with a fit from midway. The shipped weights accept 4 in the run itself, and 265 at 71%. We left the bar for completeness as it was.

## What it costs

- **Time.** Judging 30,000 relays takes about 1.5 times as long. On a busy machine one core took 1.9, 1.4 and 2.1 s, against 1.2, 1.0 and 1.3.
- **Honest relays in small or odd networks.** A made-up study of 200 hosts in ten towns verifies 154, where A verified all. B alone verifies 181, and A and B 184, so most of that is the tightening. We saw its size only after shipping.
- **Scenarios.** Sixteen began to fail, and twelve ceased to. [In six of the sixteen](changed-tests.md#with-two-networks) liars get in. Taking the lower opinion alone mends none of those six.
- **Slandered newcomers.** A tester's `scatter` leaves 85% verified in their first epoch, where it left 94%.

Two networks are no defence against an attacker who tunes against both.

## The shipped file

The second network is B. The first is a quarter of A's weights plus three quarters of A's after three runs of `--tighten --rows 30000 --price 4`, each from the last, on 14 cores and with the anchors' routes.

| `--first-seed` | `--rates` | Steps | Lessons |
|---|---|---|---|
| 2300000000 | 0.0006 0.00005 | 1,440 of 2,400 | With the five new kinds |
| 2400000000 | 0.0005 0.00005 | 360 of 1,800 | And with starved nodes |
| 2500000000 | 0.0004 0.00003 | 1,200 | The same, behind the mended proof |

No graphics card could be had, so `--card` has not run with `--tighten`.

## What is left

1. Lying founders with escorts around a hub, and in towns with few honest witnesses. The proof admits both.
2. The thin ladder and the switch's anchors, in the proof. We thought of asking a wider circle of witnesses when the prover's anchor is wide, but a ladder's own keys would outvote them. Nothing was built.
3. Lessons of honest small networks and badly peered towns, to win back what tightening cost.
4. Why fitting on makes a network credulous. The guess above is untested.

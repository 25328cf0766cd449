# One model of worlds and plots

## The problem

The lab had two vocabularies of attacks: 22 named ones in `lab/world`, for real packets, and the plots of `lab/search`, on
a terrain of its own. The rule was tuned on a third, a fixed list of 126 cases. It held 93% of that list and 31% of the
random cases of an independent arena in Python. Nobody could reproduce that arena's figures from the repository, or run one of
its plots on real nodes. The code of the two vocabularies, and of the earlier long run, is in `arena/`.

## What was built

The Python arena's worlds, network and 14 families, written again in C++. Every random choice has a name and dice of its own,
so `--set` fixes one and leaves the others. That one mechanism gives the wider worlds, the extra families (presets), the attack search
(a climb over settings), the margin check (a ladder over `count`) and the command that reproduces an attack.

| Question | Options | Choice |
|---|---|---|
| Towns, without Tor's 1,729 sites | Commit a table of them; or draw them | Drawn from the 70 countries' rounded shares and hosting towns, and the map's towns by population. Sizes follow the consensus: 66% of its sites have one relay, and 14% five or more, most of those in hosting towns. |
| Deserted towns, without the anchors' | The same | 60 of the map's towns of 300,000 people, over 200 km from any site. The anchors give 48 to 65. |
| Routes | Derived for each pair, as before; or a matrix | A matrix of about 1,000 sites (4 MB), since measured routes need one. Halls, detours and hours are still derived. |
| The best host for each town | A quantile for each of 120 hosts by 500 towns; or first count how many lags beat the best so far | The count, which is exact and vectorises. It matters because every node of a cluster derives the plot. |
| Late attacks on real nodes | Joins and changes through the log; or a fixed roster | A fixed roster, on which they become `movers`. At 128 changes a block, 1,350 joins would take 11 epochs. So newcomers, changers and learners are played only in process. |
| Relays that are down, on real nodes | Silence them in the wire; or leave them up | Up, in both halves of the comparison. A cluster has its own faults. |

## Does it agree with the Python arena?

The rule of 5063d5a in both. The Python figures are those that came with the arena (280 cases). Ours are of 140, seeds 0 to 9, with the anchors' files.

| | Hold | Safe | Verified | Accepted | `calm`: verified | `flood`, `thin`, `late-movers`: safe | `empty`, `mixed`, `small`, `bait`: accepted | Escorted: accepted |
|---|---|---|---|---|---|---|---|---|
| Python | 31% | 65% | 93.4% | 16.5% | 95.0% | 42% | 26% | 29% |
| C++ | 29% | 64% | 93.7% | 17.6% | 94.6% | 43% | 24% | 33% |

The same seed gives other cases in the two, so the Python one stays an independent check. One difference is on purpose: a claim
is never nudged out of its country, which refused some relays for a reason that no rule could change.

## Do real packets agree with it?

Honest relays verified, by epoch, under that rule. No false claim was accepted in either.

| Run | On the nodes | In process |
|---|---|---|
| `spread`, 300 relays, with kills | 88.6, 81.9% | 89.8, 81.5% |
| `late-movers`, 600 relays | 92.3, 90.8, 90.6% | The same counts, though the beacons and position estimates differ |

# Opening version 6

Version 5 is released, so each change to a sealed byte since then belongs to version 6. It has [the mends of the rule](rule-6.md) and [lapsing places](lapsing-places.md). States, blocks and tables keep version 5's form.

## Freezing version 5

| Option | Result |
|---|---|
| One rule, with a switch for each mend | Nothing is written twice. But every mend becomes a clause, and each speed-up or refit risks a released verdict. |
| **A frozen copy in `frozen/rule5`** | It has 2,900 lines, as earlier versions do. `src/rule` holds only today's rule. |

The two share what has no opinion: the vector code in `src/fitted`, and `log/proving_rules.h`, which carries standing to and from the log.
The old vectors use random weights and bypass that code. So `tests/log/released_rules_test.cc` now plays a rough world through it, with the shipped weights and through the switch from version 4. Release 0.5.0 gave its digests.
The attacks' scenarios play versions 4 and 6. Version 5 cannot change, so playing it too would only lengthen CI.

## A network on version 4 goes through version 5

It spends one notice, a week by default, under version 5 and that switch's faults. Version 6 must heal what those did. We looked for a way around, by argument alone.

| Option | Why not |
|---|---|
| Version 4's last block starts version 6 if enough relays signal it | Release 0.5.0 decides the same block, and signs a statement that names version 5. If seats go back to it during that epoch, colluders can complete both seals. That is a fork. |
| A notice for version 6 in place of 5 | The same, a week sooner. |
| A new kind of block that release 0.5.0 refuses | Each block then has one statement, so it is safe. But those nodes stop with no warning, and leaders need a way back to the old kind. That is a second switch to keep for good, for one week of one kind of network. |

## Earlier releases in CI

The last release is 0.5.0, which is tried on both versions 4 and 5. Release 0.4.0 is still built, since only it takes an older network to version 4.

## The whole epoch, beside release 0.5.0

Each commit ran three times in turn, alone on 32 cores. 40166566 has the mends of the proof, the budgets and the leader's drafts.

```sh
build/driftway-lab run --relays 9000 --nodes 24 --uneven --epochs 1 --epoch-seconds 45 --warm-up-seconds 12 \
  --deadline-seconds 45 --family spread --seed 11 --least-verified 0 --most-accepted 1 --out FOLDER
```

| | b1dc2578 | 40166566 |
|---|---|---|
| CPU of the whole run, s | 777, 760, 771 | 789, 814, 819 |
| The median node's peak memory, MB | 95, 95, 95 | 99, 99, 100 |
| Honest verified, % | 96.9, 97.0, 96.4 | 96.6, 95.9, 96.6 |

Neither accepted any of the 1,364 false claims.
Three more runs of each, with seed 12 and epochs of 36 s, gave the wait from the close at 99%: 1.07, 1.17 and 1.14 s before, and 1.24, 1.43 and 1.04 s after. Their CPU did not differ, and both verified 94.7 to 95.1%.
So the mends cost 4 to 7 MB and up to 5% of CPU. The wait may be a little longer, though the ranges overlap.

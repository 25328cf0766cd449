# Clients rely on the verdict from two thirds

**Problem.** An attacker enrols all of its relays at once, and the honest follow slowly. A model that tried release 0.4.0 at 5% adoption got up to 61% of an attacker's claims accepted, with 2% of the directory.

[The manual](../docs/rollout.md) draws its line at two thirds, where an attacker with 10% of the network has the 15% that the promises allow. A lower line would rest on the rule alone, which this table measures under an earlier fit of version 5.

| Adoption | Attacker's share of the network | Of the audit | Honest verified | False claims accepted | Safe |
|---|---|---|---|---|---|
| 5 | 2 | 40 | 89.6 (80) | 1.1 (16.5) | 88 |
| 10 | 2 | 20 | 93.9 (87) | 0.1 (3.5) | 98 |
| 10 | 5 | 50 | 89.5 (56) | 2.3 (51.4) | 81 |
| 20 | 2 | 10 | 95.6 (91) | 0.1 (4.5) | 98 |
| 20 | 5 | 25 | 95.3 (90) | 0.0 (1.3) | 98 |
| 20 | 10 | 50 | 91.2 (58) | 2.2 (38.1) | 86 |
| 35 | 2 | 6 | 96.6 (92) | 0.1 (3.5) | 95 |
| 35 | 5 | 14 | 96.2 (92) | 1.4 (56.5) | 98 |
| 35 | 10 | 29 | 95.3 (88) | 0.3 (6.8) | 95 |
| 70 | 2 | 3 | 96.9 (92) | 0.0 (0.8) | 100 |
| 70 | 5 | 7 | 96.7 (91) | 0.1 (5.7) | 98 |
| 70 | 10 | 14 | 96.5 (93) | 0.0 (0.4) | 100 |
| 100 | 2 | 2 | 97.3 (93) | 0.5 (20.0) | 98 |
| 100 | 5 | 5 | 97.0 (90) | 0.3 (10.9) | 95 |
| 100 | 10 | 10 | 96.9 (92) | 0.3 (10.1) | 98 |

Figures are in %, as the mean of 42 cases and, in brackets, the worst. *Safe* is the share of cases that accept at most 1% of the false claims. Each row plays the `usual` attacks in the [arena](../docs/lab.md#the-arena), on part of a network of 9,000 relays, with every founder trusted. The arena has no log, so it leaves out a captured committee.
No adoption makes every case safe, and [some attacks](../docs/accuracy.md) win at any.

```sh
bench/adoption.sh build/driftway-lab --hosts hosts.csv --rtts rtts.csv
```

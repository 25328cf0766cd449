# The users' routes under load

A model measured whether strangers can take more than a mirror allows: 5 Mbit/s, and a fifth of a core for rationed work. Reading and refusing requests comes on top of that fifth.

`bench/http/route_load.py` had 64 addresses ask a node on one core of a busy machine, with a log of 30,000 relays. Each figure is one run of 25 or 30 s, so it includes the ration's first burst and any first judging.

| Load | % of a core | Mbit/s |
|---|---|---|
| Explanations | 31 | 4.3 |
| Previews | 26 | 1.9 |
| Groups; round trips | 15; 26 | 4.6; 4.1 |
| A relay's history; epochs; changes; alarms | 27; 11; 25; 10 | 1.6; 5.0; 4.2; 2.0 |
| Filters; refresh files | 4; 4 | 5.0; 4.6 |
| Previews of two epochs, with explanations | 21; after the mend 24 | 2.0; 1.7 |
| All routes | 18; after the mend 23 | 4.8; 4.8 |
| **Explanations of two epochs** | **52 and 59; after the mend 51 and 31** | 1.1 to 1.5 |

Memory peaked at 317 MB. The last row was [a bug](bugs/two-epochs-in-turn-pass-the-ration.md). Its 51 was a fresh node's first run, with the one free judging, and its 31 the next.
No longer run was made, and the rule changed in between, so the mend's own gain is not known. It has a price: that load got 2 and 3 answers, for 7 and 40.

Later runs of 120 s each, after all such work had moved to one worker, took 25% of a core for explanations, 28% for those of two epochs, and 26% with previews. That includes refusing about 400 requests a second.
Memory peaked at 296 MB, and the previews added nothing to that.

That node had no peers. So all routes were also loaded for 52 s on one of five live nodes with 20 relays each, at 26% of a core and 4.99 Mbit/s.
Its relays all stayed verified, and all its round trips stayed at the least that a report can state. It voted 10 to 16 ms after the close, for 13 to 17 ms before. Probes and votes were not measured in a large network.

The groups of those 30,000 relays had 56,154 rows. `history groups` joined their two pages, or nine smaller ones, into the very bytes of the unpaged list.

## A fleet's test beside load

All eight tests of `faults.fleet` ran at once on one core, four times, and one of those 32 runs failed. Its nodes were short of CPU and reported no times, so two epochs were incomplete.
`watch` then rightly said that it had no fresh verdict, which the test does not expect. The test reserves eight cores, and was left as it is.

With three busy loops on that core too, the same test failed in every round, for the same cause, and the other seven never did. A session for each node, by which the scheduler shares time, only delayed the failure.
The package's real-time priority could not be tried: the machine would not raise that limit, and a user namespace gives no privilege for it. So this is [the open bug of busy machines](bugs/busy-machines-report-nothing.md).
On two busy cores it also failed once in another way: one machine's 20 relays were unverified for one epoch, with no warning of starvation, and `watch` rightly told of it. Late answers are the likely cause, but the times were not kept.

# A shorter CI

**Problem.** CI took 43 minutes on 32 cores. About 18 of them were compiling and clang-tidy, and every stage waited for the one before.
So most cores were idle during the model checker, the last long test of each sanitizer, and every test that ran alone.

The figures here are CPU seconds from single runs on a busy machine, on release 0.3.0 or just after it.

## What each change gains

| Change | Before | After |
|---|---|---|
| clang-tidy 22 for 19, on a file of the protocol and a test | 23 and 23 s | 8 and 6.5 s. All 463 files take 1,920 s. |
| A folder as one unit, and `-O1 -g1`, on `protocol/epoch` under ASan | 370 s | 70 s |
| A folder as one unit alone, on the same folder without a sanitizer | 112 s | 33 s |
| The model checker beside the builds | 140 s on one core, with 31 idle | No wall time |
| Cores reserved for the tests that time packets, which ran alone | 58 + 84 + 54 s in a row | 84 s, beside the other real-time tests |
| The longest tests first | Under TSan one of several minutes began near the end | It overlaps the rest |

| Stage | CPU seconds |
|---|---|
| TSan, build and timeless tests | 6,800 |
| ASan and UBSan, build and tests | 3,400 + 2,100 |
| Plain build and tests | 3,300 + 550 |
| Linters | 2,000 |
| The last release, vectors, fuzzers' build, wheel, models | 1,100, 930, 790, 390, 130 |

That is 670 s of 32 cores. The real-time tests then wait for about 1,500 s in all, and compute for about 500.
So the first phase is bound by the processor, and only less work will shorten it.

The whole of `.ci/run` took 973 s at 6230927, in a fresh clone on 32 idle cores.
With version 3 and the new commands, the ASan build took 4,100 CPU seconds, the vectors 1,200, and the fuzzers' build over 900.
The TSan build took 1,550, once it left out most suites that have one thread.

## Decisions

**clang-tidy stays file by file.** Its time went into matching system headers, whose findings it then threw away, and version 22 skips them.
Linting a folder as one unit was quicker still (48 s for 375), but several checks look only at the main file, and others misfire.
We planted findings in a source file and its header, among them an unused `using`, alias, constant and function, a repeated include and a redundant `#ifndef`.
Version 19 reported 22, and version 22 all of them but one: an unused forward declaration that has the name of a class in a system header.
It has 21 checks more. One, `bugprone-throwing-static-initialization`, objects to every constant `std::string`, and is off.

**Only the sanitizers' and fuzzers' builds use units.** The plain build is what users get, and it proves that each file has its own includes.
Units have a price: three names clashed in the first half hour of work beside them. One of those was a real fault, two structs called `driftway::Listing` in one program.
`tools/check_units.py` finds a clash in seconds.

**Test files stay separate.** They take half of the ASan build, so units might save another 40 s of wall time. But they reuse names such as `kRelays` freely, and three suites did not compile as units.

**A test is real-time unless its folder is listed as timeless.** A forgotten folder then costs seconds, and no chance failure.

**The sanitizers get whole cores, and the rest is `nice`.** With equal shares each job gets half a core, and the longest test under TSan alone would outlast the phase.

**TSan leaves out suites that provably have one thread.** Most of its time went to simulations, in which it can find no race.
At first we kept them, since a test that gained a thread would have been missed. Then the sources grew by a seventh.
Now each test in such a suite asks glibc at its end whether the process ever had a second thread, and fails if so.

## Tried and dropped

| Idea | Result |
|---|---|
| A precompiled header of the standard library and fmt for clang-tidy 22 | 5.2 s for 5.8, and 1.4 for 1.8. It needs a header for each set of flags. |
| Test files at `-Og` or `-O0` under ASan | They compile in 15 or 16 s for 22, and 34 or 25 for 43. We did not time the tests, which would link unoptimised copies of shared templates. |
| `-O2` under TSan | The build takes 20% longer, and two long tests 12 and 17% less. That is about even. |
| TSan without its record of calls | Only 6% of a simulation's time is there. Most is in the checks of reads and writes. |
| A quicker linker | All links of the ASan build take 170 s together, or 5 s of the machine. |

## From 41 minutes towards 20

By release 0.4.0, CI took 2,442 s. Nearly all of it is bound by the processor. These are CPU seconds of single runs on a busy machine, and they reverse two decisions above.

| Change | Before | After |
|---|---|---|
| Every build compiles a folder as one unit. clang-tidy still shows that each file has its own includes. | 3,300 for 0.4.0's programs | 890 for its `driftway-audit` alone. On another machine, `make` took 97 s for 162. |
| Each suite of tests is one unit too, with a namespace for each file | 1,700 at `-O1` | Not measured alone |
| The vectors compile by folder, and the slow builds repeat them for fewer numbers of threads | 1,850, already by folder | 1,550, with version 5 added |
| The sanitizers skip sweeps of seeds and sizes | 5,850 in a build that counts lines | 2,480 |
| ASan skips version 5's long scenarios | 10,500 | About 700 |
| TSan skips the scenarios of the rule, which have one thread | Over 3,500 | 0 |
| The sanitizers build no benchmarks, which they never ran | Not measured | |

**What the sanitizers lose.** We counted the lines of `src` and `frozen` that the slow suites reach. With the sweeps it was 18,841, and without them 18,825. Of the other 16, 14 are a preview's sampling, whose test was put back.
That count did not cover what was skipped later: version 5's long scenarios, the frozen rules' scenarios, and a week of alarms. The plain build runs them all.

**The result misses 20 minutes.** The whole took 1,268 s on 966c1cc0, with most objects already in ccache: 789 s for the first phase, 29 for the fuzzers, and 444 in real time. No run from an empty cache was finished.
What is left is ASan (7,100 CPU seconds, mostly simulations), clang-tidy (4,300) and the plain build's tests (3,900). Under TSan, eight at a time, the real-time tests outlast the plain build's by two minutes.

| Tried and dropped | Result |
|---|---|
| A precompiled header of the standard library, fmt and Boost for g++ | 6 to 17% less. Most of the parsing is our own headers' templates. |
| `nice` for the plain build and the vectors | They starved behind the sanitizers, and their longest steps then ran alone. |

### The epoch, built by folder

9,000 relays ran on 100 local nodes for one epoch of 60 s (`--uneven --family spread --seed 5`), three times on each commit in turn. The host was short of CPU in all but the last run, so this shows neither a gain nor a loss.

| | 17068b00 | c1614e79 |
|---|---|---|
| The slowest node's wait, s | 25.8, 33.8, 32.5 | 44.3, 33.0, 2.7 |
| The median node's CPU, s | 13.0, 14.8, 15.5 | 13.6, 16.2, 13.9 |
| Honest verified, % | 63, 69, 79 | 68, 72, 79 |
| False claims accepted, % | 1.7, 0, 1.7 | 1.6, 0.9, 0.1 |

All six had one verdict, and missed the bound on accuracy. Why the quiet run did so too is not traced.

## Do the tests of safety fail when they should?

A model that had written none of them removed one check at a time, and ran the unit tests of that part.

| Bugs planted in | Planted | Got through | Since then |
|---|---|---|---|
| Tickets, with those of `lab/sim/plant_bugs.py` | 27 | 3 | Each has a test. |
| Seals and certificates | 10 | 4 | One has a test. Three drop a comparison of the network's id, which the signatures also cover. |
| A client's checks | 15 | 7 | All are caught by `tests/client/forgery_test.cc`. |
| A client's choice of relays | 8 | 0 | |

No check was wrong. But two tests had passed for the wrong reason, since a second defence refused the same input.

## Release 0.5.0

| Commit | Compiler cache | Beside it | Seconds |
|---|---|---|---|
| 67acfb65 | Empty for the sanitizers | Other work, at first | 1,891. One test failed, on [a real bug](bugs/a-poll-reads-on-past-the-edition.md). |
| 4df1960b | Warm | A sweep on six cores, for nine minutes | 1,248 |

Both miss 20 minutes. Starting the studies' long tests first took TSan's real-time stage from 683 s to 342, though the first run was also on a busier host.

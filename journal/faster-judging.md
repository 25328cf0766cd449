# Judge faster, with the same bytes

## The problem

[On 500 machines](where-the-time-goes.md) one judging was 2.3 s of a spoiled epoch's limit of 3.2, and each of its seconds cost about three of the wait.
The colluders can always send their reports at the close, and they are a sixth of everybody's partners. So no part of an earlier judging can be kept, and the judging itself must be quick.

## The method

One thread judged the second epoch of 30,000 relays five times, on a busy Xeon with AVX-512, built with `-O3`. Times are processor time by function, from `perf`, and vary by a tenth from run to run.
Every step kept the hash of the findings and standings. `bench/audit` has the same job as `verdict5/30000`.

## What each change gains

| Change | Before, ms | After | Why it was slow |
|---|---:|---:|---|
| Layers take 16 relays at once, in a layout with no sum across lanes, and relays are taken town by town | 560 | 320 | Each of 384 rows a round ended in a horizontal sum, and 72 KB of weights came from the second cache for every relay. |
| Each relay's partners are also kept in order of distance, and what a pair asks of its partner lies in 8 bytes | 510 | 290 | Ten passes tested each pair's distance, which no processor predicts, and then read a subject of 196 bytes at random. |
| A panel's and the strangers' places in the list of partners are found once | 100 | 40 | There were 80 binary searches for each relay. |
| The 32 quickest sightings are ranked by counting | 105 | 50 | It sorted 80 keys to keep 32. |
| Other towns' votes are counted in the roster's order | 140 | 110 | By party, each relay's pairs were a miss in the cache. |
| **The whole** | **1,400 to 1,600** | **1,040** | |

We first kept each place in one byte, which broke studies whose trusted witnesses give a host over 255 partners. The figures are from before it became two. Only such a study may pass 160, since the network's counts would overflow with any weights but its zeros.

## What gained nothing

- **Speeches in one array of their own** did not beat speeches beside the states: 211 to 241 ms against 217. We kept it, since the states then need no copy of their inputs.
- **Large pages** (`glibc.malloc.hugetlb=1`) gained 7% of the whole. They would cost a node memory, and are left to the operator.
- **Wider vectors for the jury that rules out places** gained nothing: 67 ms against 66.
- **A search of places without branches** gained 10 ms, which is not worth a change to code that frozen rules share.

## What stands in the way

The aim is 700 ms. Nothing that is left takes over a fifth.

| Part | ms | Its floor |
|---|---:|---|
| Counting over the pairs, in five rounds | 210 | It reads 192 bytes at random for each of 12 million pairs. Half of its time is spent waiting for the third cache, since the speeches take 5.8 MB. Fewer rounds or narrower speeches need another fit. |
| The layers | 100 | 5.4 billion products, at 32 a cycle, take 60 ms. |
| Each relay's estimate and countries | 200 | They decide `other-country`, so they cannot wait until after the seal. |
| The proof, twice, and the votes of other towns, three times | 300 | About 10 cycles a pair and pass would be 100 ms. |
| Inputs, distances and standings | 200 | Distances and the order of partners could be found before the close, for 50 ms and 8 MB kept. |

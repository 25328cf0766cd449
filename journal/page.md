# Explanations and the page

Figures are from a lab network of 9,000 relays (`driftway-lab run --relays 9000 --nodes 16 --colluders 0.15 --attack blend`),
on an AMD EPYC virtual machine whose 32 cores had a load average of 130 to 400. Only the chosen options were built.

## Where an explanation comes from

A relay's score cannot be worked out from its own 80 round trips: each witness counts by how far the whole network believes it.

| Option | For | Against |
|---|---|---|
| Redo the vote in the command or the browser | No work for the node | A second copy of the rule, which would drift, and the whole 2.8 MB block for one relay |
| Store every witness's voice with the verdict | No second judging | A new table for every node to write, keep and fetch when it skips, though most are never asked |
| **Judge the epoch again when first asked** | The rule needed only to hand out its voices and one tally | The first request waits |

The first request took 0.5 s of CPU and 18 MB, with two epochs of history. In a running cluster on the loaded machine it took
4.8 s, and the listener's one thread answers nobody else meanwhile. That is why the page is not on the public listener by
default. Each later relay took 0.8 ms of CPU, and 26 KB. We asked for all 9,000: each finding was the sealed one, and each
hardest rival had exactly the sealed score.

The latest epoch is judged outside the ration for old epochs. Inside it, one judging would leave every reader with 429 for
seconds after each verdict. Someone who keeps asking for old epochs can still use up the ration for all public explanations, though not for
the latest verdict's files.

The sentences are made on the node, so the command and the page cannot disagree. In return the command prints a stranger's
text, and strips control characters from it.

## What reading real explanations changed

- "Against" beside a round trip in the usual range looked like a mistake. It means "slow enough to have come from the rival",
  and the sentence now says so.
- A lonely relay had one far witness with 100% of almost no weight, quoted as if it had decided the case. No witness is
  quoted now for `too-few-witnesses` or `contested`.
- Naming the first four of 32 open rivals gave four neighbouring compass points. It now names the countries.
- We expected a stopped relay to be `offline` in the browser test. With 4 s epochs its questions have not timed out when the
  report is due, so it is "not asked". That case had advice about address families, and now has its own.

## The page

| Choice | Instead of | Why |
|---|---|---|
| A route with eight columns, 692 KB | `verdict.json`, 3,320 KB | The node does not compress, and phones read it. |
| SVG, with claims gathered on the screen | A canvas of 9,000 points | The world is 136 marks. Hundreds of relays claim one point, where only the last one drawn would show. |
| The commonest status at the place, the others on its rim | Three marks in a row | Tried first: the row moved Frankfurt's marks onto London's and Warsaw's. |
| d3-geo and d3-zoom, 103 KB with our code | Our own projections and gestures | Clipping at the antimeridian and the antipode, and pinching, are their job. |
| Borders at 1:110 million, then 1:50 million on zooming | One file | 108 KB for the first view, and Malta when it matters. |
| A relay's map centred on its claim, with true distances | The world map, zoomed | The rule's rivals are then circles. |
| Trusted Types with no policy | Escaping | The browser refuses every string as markup, so one forgotten id cannot become a script. |

In headless Chromium over loopback, in three visits, the map had its marks after 0.7 to 0.8 s. At the median, a keystroke in the
search took 22 to 47 ms of script and layout, and a step of the map 7 to 9 ms. Painting is not included, and no real phone was tried.

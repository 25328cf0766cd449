# Colluders who report no answer from newcomers keep nearly half of them out

Status: open

- **Found by a model.** Of 9,000 relays on real routes, 15% collude, are at their claims, and leave every joiner out of their reports. 0.5% of the honest are replaced in each epoch.
  After 60 epochs, 46% of the joiners were refused, and 87.8% of the honest verified. With true reports it is 99.5%.
- **First cause.** A pair's past was the least time of either end. So a joiner's own true report gave it a past with each slanderer, whose silence then counted as a broken pair, a move, and shunning. That went on after it had a seat.
- **Second cause.** The slanderers object to their town's newcomers, who then need the vote of other towns and of outsiders. Many in Warsaw, Berlin and North America cannot get it.
  One such town gives the same reports as one in which the objectors are the only honest witnesses.

| Tried | Honest verified in epoch 60, and in the worst | Kept |
|---|---|---|
| Nothing | 87.8%, 87.8% | |
| A past counts against a relay only once its partner has reported something like it ([patch](one-sided-past.patch)). | 92.8%, 92.7% | No. A standing grows from 174 to 190 bytes, and the arena's `late-denial-0` gave 89.7%. Both break a test's bound. |
| Where over 30% of the roster back newcomers in doubt, other towns' vote is enough ([patch](false-silence-keeps-newcomers-out.patch)). | 89.4%, 89.1% | No. Slander at a few hubs would let escorts in the next town prove a liar. |
| Both | 94.1%, 93.6% | No |

Two more were run for 40 epochs. Keeping the slower report as the past, where the two differ by 12 ms, gave 94.7% against 89.6%, but a liar could then shed its past by report alone.
Dropping so wide a doubt altogether on top of that gave 93.2%, since the slander of seated joiners then put whole towns in doubt.

Slanderers who tell the truth once about each pair should escape the first mend, and those who only slander near partners should not. Neither was measured.

- **Test.** `Newcomers.ThatOnlyTheirTownCanPlaceAreNotKeptOutByASeventhOfIt` is expected to fail.

# Relays that the directory drops

## The problem

An unlisted relay stays in the roster for a day, so that a bad directory can be mended. An operator can use that day: it lists one set of relays, then another, and owns both.
Version 2 answered with *arrears*, a counter that rose by four and fell by one, and with two thresholds that guessed whether a drop was a swap. Nobody could say in a sentence what they did.

Its pool for the committee had a second fault. It took every relay that had reported in the last three blocks, so relays that had been dead for two hours still got seats for a day.

## What version 3 does

The state keeps one bit a relay for each of the last 34 closes. [protocol.md](../docs/protocol.md#relays-that-the-directory-drops) has the four rules that read them, and `src/roster/listing.cc` the code.

Both bounds follow by counting. Witnesses are those of one directory, so colluders have 15% of them.
Twelve directories hold 12 × 15 of the colluders' listings, and each steady relay uses 11. So they have at most 16.4 steady relays beside 85 honest ones, which is 16.1%.

## Options

The figures here are computed. Only the first row's loser was built.

| Question | Option | Outcome |
|---|---|---|
| Who is evicted | Unlisted at 24 of the last 32 closes | An old test caught it. Two sets that alternate were never evicted, so colluders kept 26% of the roster, by which neighbours and keepers are drawn. |
| | Not steady for a day | Chosen. A newcomer goes at its second unlisted close. At first it had the day too, but a block takes joins of a sixteenth of the roster, so ids that were listed once could have outnumbered the rest. |
| Who is a witness | Listed at 11 of the last 12, as first designed | A town whose provider is down for two hours would have no witnesses for 11 more. It also needs a second row of bits, for directories that were cut short. |
| | Listed at the last close | Chosen. A relay that is wrongly dropped for one close is no witness for one epoch, which version 2 let pass. The rule's own probation already holds newcomers back. |
| The pool's floor | Three quarters of the roster | Swapped ids swell the roster, and the floor then takes them in. |
| | Three quarters of the steady | A directory that is cut short for two closes leaves only its first rows steady. An operator can choose ids that sort first. |
| | Three quarters of the most that were steady at once in the last day | Chosen. |
| Who is alive | Reported in the last three blocks | A quarter that died two hours before the draw keeps a quarter of the seats. |
| | Reported in the last block | Chosen. An empty epoch just before the draw now brings the pool to its floor, where a capture has a chance of 1.4 × 10⁻⁷. |
| | Reported in the term's last block | Unsafe. The beacon is known by then, so colluders could flood just the honest relays that it had drawn. |

## What remains

A close that drops over a fifth of the listed relays is let pass once. If that is a real ban, the banned witness for one more epoch. If colluders swap sets at such a close, both of their sets do.

An operator that lists a new set every 11 epochs keeps two more sets in the roster, and so has 36% of it. Those neither witness, nor get seats, nor have a say on new rules.
Under version 3 they are still drawn as neighbours and keepers, and count in whether an epoch is complete. Version 2 allowed about as many. [Version 4 mends that](bugs/dropped-ids-swell-the-roster.md).

# `--not-in` drops every relay that only its own town vouches for

Status: open

- **It came with** [the mend for lists that omitted the true country](countries-can-omit-the-true-one.md), which was the worse fault.
- **Cause.** Such a relay's `countries` is empty, which rules out none. For Iceland the times really leave Britain and Germany possible, but they do rule out Asia and America.
- **Tried.** Listing what far witnesses leave possible gave over 60 countries that differed from row to row. By reading, it is not safe either: colluders in small towns can be over 30% of those witnesses, and a relay's ten strangers are too few to decide.
- **Tried next,** with [a patch](not-in-drops-remote-countries.patch): to list what its strangers in other towns leave possible, since colluders have only their share of those. The quickest few can be left out, in case they collude.
  These are the relays that only their own town vouches for, 15% of the honest, in two `calm` worlds of 9,000 from seed 5100000, from their ninth epoch. Some really are in the United States.

  | Quickest strangers left out | 0 | 1 | 2 | 3 |
  |---|---|---|---|---|
  | Pass `--not-in CN`, by one hour's verdict | 27% | 14% | 6% | 3% |
  | Pass `--not-in US`, by one hour's verdict | 12% | 8% | 4% | 3% |
  | The same, with the table's doubts | 6% | 3% | 2% | 1% |
  | Their list changes in an hour | 82% | 75% | 65% | 52% |

  No list omitted a liar's true country, in 6,761 rows of verified liars from four seeds each of `empty`, `late-empty`, `abandoned` and `escorted`. But those liars did not adapt. Three colluders among ten strangers, which happens in 18% of the draws, can rule out a place that few others could speak on.
  It is not kept. It helps few, and an hourly update would carry about 1,100 changed lists of some 100 countries.
- **Why the client cannot mend it.** To take such a relay's `within_km` at its word would offer each of those 6,761 rows, wherever its host is. The table has nothing else on them.
- **Left to try.** More strangers for such relays, drawn from the nearest hub abroad, and one coarse list for a whole town. That changes the schedule. Iceland would still fail `@five-eyes`, since Britain stays possible.
- **Test.** `Locate.RulesOutFarCountriesForARemoteTown`

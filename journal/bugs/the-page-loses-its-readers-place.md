# The page loses its reader's place, and misleads in a stall

Status: fixed

- **Found by** a model that used the page in Chromium, beside a lab network of 400 relays.

| What showed | Cause | Fix |
|---|---|---|
| After a new epoch, Enter opened another row's "Changes". | The focus went to the first link with the same text. | It goes to the link that leads to the same place, or to none. |
| In a stall, epochs that nobody had sealed were "not kept here", with advice to ask an archive. | A node that is behind counts epochs by its clock. | Those are "not sealed here yet". |
| Search found nothing for "own town only". | It knew the verdict's words for the basis, and not the column's. | It knows both. |
| A country's card blanked at each epoch. | The card was made anew. | It stays, and asks again. |
| "What that proves" closed at each epoch. | It is gone during each check of a seal. | It comes back as it was left. |
| A phone hid the time needed, and cut off "Changes". The example of pings was cut off. | Widths | "Needed" takes the place of "Distance" there, a range of epochs may wrap, and the box is wider. |

One sentence also said "None of the 1 witnesses".

- **Tests.** `web/test/reading.ts`, `web/test/seal.test.ts`, and `ALoneWitnessIsSpokenOfInTheSingular` in `tests/explain/proving_test.cc`.

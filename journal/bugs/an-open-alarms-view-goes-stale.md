# An open Alarms view said "No alarm" during an attack

Status: fixed

- **Found by** a model, in a browser. A view that had failed kept its error too, and the overview's banner could hide a new, large alarm.
- **Cause.** Each view asked once, and the banner went by country code.
- **Fix.** Every list of the past goes through `web/src/later.ts`, which tries again and follows the node. The view and the banner say when the node cannot tell. The banner names the newest and largest first.
  The same change mends the smaller faults that were found with it: a preview that outlived its place or verdict, or hid its addresses on a phone; Back and a new epoch losing the reader's place; a link with `@eu` that the overview refused; and misleading words for one epoch as both ends, an incomplete epoch's groups, an ignored country and a mistyped field.
- **Cost.** An open view asks up to eight times an epoch, and again when its close is due.
- **Tests.** `web/test/watching.ts` and `web/test/preview.ts`

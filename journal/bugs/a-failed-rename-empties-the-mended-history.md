# One failed rename emptied a history that had just been mended

Status: fixed

- **Found by** a model that tested the operators' tools, with a flipped bit and then one EIO.
- **What happened.** The node had made a whole copy of its damaged history, and a `rename` failed. Its next try deleted that copy and put an empty one in place, so every epoch that the log had dropped was lost.
- **Cause.** It had closed the old file before the renames, and nothing told a finished copy from a half-made one. A kill between the renames did the same.
- **Fix.** A finished copy first gets the suffix `.mended`, while the old file is still open. Whoever next opens the history puts such a copy in place, also after a restart.
- **Test.** `IndexFileTest.LosesNothingIfItsCopyCannotBePutInPlaceAtFirst`.

# A few bytes named many changes

Status: fixed

- **Found** by a model that tested the new lists on real nodes, before any release had them. A stranger's message of 71 bytes cost the protocol's thread 341 µs, and could be repeated for ever.
- **Cause.** One run of a tight set can stand for 43,000 names. A packed list was read with its message, before its sender was looked at.
- **Fix.** The list stays bytes until it is known to come from a seat, and to be needed. A false one then closes the link.
- **Test.** `ListsTest.APackedOneIsNotReadUnlessItIsNeeded`.

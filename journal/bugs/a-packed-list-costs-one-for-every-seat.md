# A packed list cost a whole list for every seat that it named

Status: fixed

- **Found** by a model that read the new lists, before any release had them.
- **How it showed.** We computed it, and did not run it at full size. At 30,000 relays a catalogue may hold 22,500 names, so a list of a few bytes unpacks to 360 KB. Each of 38 colluding seats could name all 256 seats as its signers, and wait for one catalogue. Its arrival would make a member build 3.5 GB of lists before it checked a signature.
- **Cause.** A sender could name any signer, and the waiting senders did not share the count of seats that already had a list.
- **Fix.** A packed list counts only for the seats that its link has proved, and each seat's is unpacked once in an epoch. A tester read that a node which takes no more lists would otherwise unpack them without end.
- **Tests.** `ListsTest.APackedOneIsUnpackedOnlyForItsSendersSeats` and `ASeatsPackedOneIsReadOnlyOnce`.

# A restart over the close cost a node with an outside prober its tickets

Status: fixed

- **Found by** a model, by reading. Another showed on real nodes that a crash of several could then pause the log.
- **Cause.** A store counts as present in an epoch if its journal has a report. A node without a seat kept only those that it had signed.
- **Fix.** It also keeps any that it sees for its own relays before the close.
- **Test.** `Tickets.StayWithANodeWithAnOutsideProberThatIsOffOverTheClose`.

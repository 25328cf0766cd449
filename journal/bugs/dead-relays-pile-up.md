# Steady relays whose nodes have stopped count for as long as they are listed

Status: open

- **Found by** a model, as the rest of [silent newcomers](silent-newcomers-stop-the-log.md).
- **How it shows.** Once they are over a quarter of the roster, they get seats and hold up a switch of rules. At half, no epoch is complete and the log stalls. If 1% a day stop and are replaced, that takes about four months.
- **Until it is mended,** maintainers must unlist relays that have long been silent.
- **Why members cannot leave them out too.** Colluders could change their ids during an outage, and push out 15% of the honest each time. It takes a count that the log has agreed on, which version 4's state lacks.
- **The mend** is [designed and tested](../attendance.md), and waits for version 5.
- **Test.** `DeadRelays.ThatStayListedGetNoSeats`, which is expected to fail.

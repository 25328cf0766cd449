# Steady relays whose nodes had stopped counted for as long as they were listed

Status: fixed

- **Found by** a model, as the rest of [silent newcomers](silent-newcomers-stop-the-log.md).
- **How it showed.** Once they were over a quarter of the roster, they got seats and held up a switch of rules. At half, no epoch was complete and the log stalled. If 1% a day stop and are replaced, that takes about four months.
- **Why members could not leave them out.** Colluders could change their ids during an outage, and push out 15% of the honest each time. It takes a count that the log has agreed on, which version 4's state lacks.
- **Fix.** Version 5 keeps [attendance](../attendance.md). A network that is still on version 4 needs its maintainers to unlist relays that have long been silent.
- **Tests.** `DeadRelays.ThatStayListedGetNoSeats`, and `Version5.OutlivesRelaysThatDieAndStayListed`, which also shows version 4 failing.

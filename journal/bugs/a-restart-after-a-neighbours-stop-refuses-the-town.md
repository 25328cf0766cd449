# A stop and a restart in one hour cost a remote town its verdicts

Status: fixed

- **Found by a model.** One machine stopped, a neighbour restarted later in the hour, and much of their town was contested for that epoch.
- **Cause.** The restarted relays found the stopped ones silent, and objected to the whole group.
- **Fix.** If over four fifths of an objection are silences of relays without a report, only the accused are in doubt. Movers gain nothing by it that going offline did not give them.
- **Left.** Two relays that really are slow toward their town [still get it refused](colluders-get-towns-refused.md).
- **Test.** `Restart.AfterANeighboursStopCostsTheRestOfTheTownNothing`

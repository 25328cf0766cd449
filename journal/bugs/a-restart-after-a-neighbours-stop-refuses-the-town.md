# A few bad pairs still cost a remote town its verdicts

Status: open

- **Found by a model.** One machine stops, a neighbour restarts later in the hour, and much of their town is contested for that epoch. The same takes only two movers, or two seats at an unverified new address.
- **Cause.** The restarted relays find the stopped ones silent, and object to the whole group.
- **Tried.** Nothing was built. Ignoring silence from relays without a report would let escorted movers dodge by filing none.
- **Test.** `Restart.AfterANeighboursStopCostsTheRestOfTheTownNothing`

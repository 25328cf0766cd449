# Founders at a hub take a town whose routes abroad are slow

Status: open
Known issue: Far liars take a town from its honest witnesses | They are founders or movers, and its routes abroad are far slower than usual | TwoWorlds.FarDissentersOrATownWhoseCableIsVerySlow

- **Found by** a model that attacked rule version 2. On the anchors' real times, 30 liars took each of seven cities from 20 honest witnesses.
- **Cause.** Dissenters who lag behind a side are not counted, and a whole town can lag behind a hub.
- **Mended.** Against a side with no credit, a cohort must lag twice as much. The finder's script passes. That costs 0.2 points verified, and 0.7 of `thin`.
- **Left.** A town that lags even more gives the reports of far liars who dispute an honest one.
- **Tests.** `Dissent.OfATownWithSlowRoutesAbroadHoldsAgainstFoundersAtAHub` holds the gain, and `TwoWorlds.FarDissentersOrATownWhoseCableIsVerySlow` shows the rest. `Limits.ATownWhoseWitnessesAreDismissedBeforeTheyHaveCredit` shows it [after a day](one-sleeper-keeps-a-dismissed-town.md).

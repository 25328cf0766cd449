# One liar who had slept kept a town whose witnesses were dismissed

Status: fixed

- **Found by** a model that tested the mend for [squatters](contradicted-squatters-are-never-dismissed.md). A founder in London woke late in Reykjavik's 26 hours of slow routes, and was verified for good.
- **Cause.** The dismissed did not dissent, and could not return while their town had any witness.
- **Fix.** Those who had credit stand in against sides without it, and only a proven witness stops their return. They return once under 15% of their pairs with other towns are late.
- **Cost.** Liars who really were in a town, and then become late, keep a witness without credit refused there for as long as they stay up.
- **Left.** Witnesses who had no credit when the fault began are dismissed for good, and liars can then take their town, as part of [slow routes abroad](real-routes-dismiss-a-towns-dissent.md). The script that found it shows that with `--liars 4`. The reports are those of honest witnesses among far squatters.
- **Test.** `Dismissal.OfATownDoesNotLeaveItToALiarWhoSlept`.

# A thin first epoch admits lying founders

Status: open

- **Found by** a model, on [real processes](../large-losses.md). With 40% lost, 29% of false claims were accepted and 65% of the honest verified, also after all had returned.
  [On 500 machines](../separate-machines.md), a quarter died halfway through the first epoch, and 17.8% were accepted.
- **Mended in part,** in three steps.
  - A thin epoch gives no seats, so the honest can dissent when they return (`ThinLaunch.LeavesAFloodNothingOnceTheMissingAreBack`).
  - Missing founders dissent from a side if they are twice as many as it. Before, they had to outnumber its whole cohort (`ThinLaunch.DoesNotHandTheTownsOfTheMissingToAFewLiarsEach`).
  - Relays that answer but file no report never join two cohorts. Liars boasted of quick pairs with them. Each such tie was faint, but thousands together merged liars with the honest.
    In the machines' world that took 17.8% to about 4% (`Launch.ThatLosesAQuarterOfItsReportsJoinsNoLiarsToTheHonest`).
- **Left.** Those 4%, where the world gives 0.7% with no loss.
- **Tried.** Not letting a good time with such a relay excuse its cohort made it worse, at 8.7%.
- **Tests.** The one above, and `Launch.ThatLosesTwoFifthsInItsFirstEpochAdmitsNoLiars`. That one's world accepts 2.0% with the loss and 2.9% without, so it does not isolate the fault.
- **Tried under version 4.** Three ways to make towns wait for their missing founders. One is kept: a remote town without seats [waits](a-thin-launch-waits-for-good.md) (`FloodsOfFounders.GainNothingWhileTheirTownsHonestFoundersAreMissing`). Its honest survivors wait too.

# Asking for more proof refused honest regions, and let three kinds of movers pass

Status: fixed

A model found these by attacking the first form of [the signs](../rule-4.md#the-third-signs-that-add-up). None was released.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 300 relays stopped in North America, and 71 of the other 1,387 were verified. | Every town there was in doubt, so none could prove another. | A town that others vouch for as a whole is not in doubt for its missing. | `Outage.OfAFewInTownsThatVouchForEachOtherCostsTheRestNothing` |
| One provider lost its peering, and 31 of New York's 248 were verified. | A break of 20 ms called for outsiders. | That takes 30 ms. | `Peering.ThatOneProviderLosesCostsNothingWhereTheNextTownVouches` |
| Colluders 2,515 km from a town voided its reports, or gave it a queue, and 100 movers passed. | Rings go by the towns' centres, so they picked it often, and yet counted as its far world. | The far world begins at 2,600 km. | `Boasters.AtTheEdgeOfItsRegionDoNotVoidATownsReports` |
| Five movers filed no report, and friends abroad proved them. | Only a cohort's members got two points for a break. | Every seat does, and three if two thirds of its town find it slow. | `Movers.AreRefusedThoughTheyFileNothingOrTheHonestAreFramed` |
| Friends abroad reported the honest slow, and 80 movers passed, as under version 3. | The honest had left, and so broke no pair. | Others' reports alone do not take a seat's word away. Friends who really delay their answers were not tried. | The same |

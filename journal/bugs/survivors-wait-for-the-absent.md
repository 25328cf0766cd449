# A town's survivors stay refused while most of its witnesses are away

Status: fixed

- **Found by** a model that checked which tests had been given easier workloads.
- **Cause.** The absent count for 16 to 24 epochs against a side without credit. That is the price of keeping out [liars who slept](sleepers-pass-in-an-outages-second-hour.md).
- **Tried.** Forgetting the absent once the side has been refused is what let those liars in. Their standings and reports are the same as the survivors'.
- **Test.** `Outage.OfAnHourDoesNotKeepTheLivingRefused`, which is the first workload of `Outage.OfLongStandingDoesNotKeepTheLivingRefused`.

## Under version 3

The above is about version 2, whose tests are gone.
It is gone. The survivors keep their seats through a bad hour, which tells them from liars who slept. `Outage.OfMostOfATownDoesNotKeepTheLivingRefused` shows it.

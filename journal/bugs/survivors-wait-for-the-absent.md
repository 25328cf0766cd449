# A town's survivors stay refused while most of its witnesses are away

Status: open
Known issue: Honest relays stay `contested` for up to a day | They have no credit, and most witnesses of their town have just gone | Outage.OfAnHourDoesNotKeepTheLivingRefused

- **Found by** a model that checked which tests had been given easier workloads.
- **Cause.** The absent count for 16 to 24 epochs against a side without credit. That is the price of keeping out [liars who slept](sleepers-pass-in-an-outages-second-hour.md).
- **Tried.** Forgetting the absent once the side has been refused is what let those liars in. Their standings and reports are the same as the survivors'.
- **Test.** `Outage.OfAnHourDoesNotKeepTheLivingRefused`, which is the first workload of `Outage.OfLongStandingDoesNotKeepTheLivingRefused`.

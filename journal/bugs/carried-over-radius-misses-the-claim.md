# A relay was carried over though its times placed it in another country

Status: fixed

- **Found by** a model that tested the rule's last mends. A steady relay moved from Toronto to Chicago, and was verified for that epoch, with `US` alone as its `countries`. Version 1 does so too.
- **Cause.** Any inconclusive epoch of a steady relay was forgiven, whatever its region.
- **Fix.** It is forgiven only if its radius reaches its claim, and its country is possible. Congestion only widens a region.
- **Cost.** A relay whose cable beats the model may not be forgiven a congested hour.
- **Test.** `CarriedOver.IsNotARelayWhoseTimesPlaceItElsewhere`.
  It fails without both conditions, but passes with either alone.

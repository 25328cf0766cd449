# `radius_km` can exclude where an honest host is

Status: fixed

- **Found by** a model that attacked rule version 2. On real times, one anchor of 535, in Auckland, was placed in Sydney with a radius of 1,859 km, and is 2,156 km away. The last release gives the same row.
- **Cause.** A witness's disc ends halfway between the model's fastest curve and light in fibre, and a straight cable beats that.
- **Mended** for verified relays, whose radius now reaches their claim. No anchor is left outside. `StraightCable.LeavesAVerifiedClaimInsideItsRadius` shows it. An unverified claim is no evidence, so there the bug stays.
- **Tried.** Discs that end at the speed of light also leave no anchor outside. But the median radius grows from 345 to 469 km, and 114 anchors are held to one country where 144 were, so more liars next door would pass.

## Under version 3

The above is about version 2, whose tests are gone.
It is mended: the radius of a relay that is merely in doubt reaches its claim, unless light rules the claim out (`Radius.CoversAnUnverifiedHostWhoseCableBeatsTheModel`).

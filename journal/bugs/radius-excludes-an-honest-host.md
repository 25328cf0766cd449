# `radius_km` can exclude where an honest host is

Status: open
Known issue: `radius_km` excludes where an honest relay is | Its route to far witnesses beats the model's fastest | `Limits.AnHonestHostWhoseCableBeatsTheModel`

- **Found by** a model that attacked rule version 2. On real times, one anchor of 535, in Auckland, is placed in Sydney with a radius of 1,859 km, and is 2,156 km away. The last release gives the same row.
- **Cause.** A witness's disc follows the model's fastest curve, and a straight cable beats that.
- **Tried.** Only the manual was changed, which hid it.

# A roster that the format allows could exhaust a node's memory without a word

Status: fixed

- **Found by** a model that measured large nodes. 250,000 relays are allowed, and need about 1.5 GB.
- **Cause.** Nothing compared the roster with the memory. The limit was also read only from version 2 of control groups.
- **Fix.** A node has a trouble once the roster needs three quarters of its memory, and does not start if memory and swap cannot hold it. A running node is not stopped on an estimate, since all small machines would stop in the same epoch.
- **Tests.** `Memory.ARosterThatOutgrowsItIsFirstATroubleAndThenRefused` and `MemoryLimit.IsTheLeastOfTheGroupsAboveTheProcess`. A real node of 30,000 relays that was shown a limit of 150 MB refused with that message, having used 106 MB. No kernel enforced that limit.

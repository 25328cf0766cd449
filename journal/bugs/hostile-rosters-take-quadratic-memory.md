# Hostile rosters take quadratic memory

Status: fixed

- **Found by** a model that tried to break each sentence of the rule's bound. With 30,000 relays, a process that draws and judges one epoch peaks at 111 MB. With 15% in cohorts of two it takes 512 MB, and with 15% in towns of their own 333 MB.
- **Cause.** Each side lists every neighbour that it has not met. And each town has an urn of all other towns, which the test does not cover.
- **Mended.** A side lists only as many as can matter, and the farthest ring is drawn from one urn for all towns.

# Questions about two epochs in turn get past the ration

Status: fixed

- **Found by** a model, by reading and [under load](../route-load.md).
- **Cause.** Judging the latest epoch again was always free, and a question about another epoch pushed it out.
- **Mended.** It is free only once, and after five idle minutes again. Later it became [never free](one-client-takes-the-whole-ration.md).

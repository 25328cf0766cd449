# A lost probe doubled a slow home's dissent

Status: fixed

- **Found by a model** that traced honest founders who were refused with no attacker.
- **Cause.** The depth of a rift was that of the dissenter's worst pair, so one lost probe made it as deep as can be. Strays with deep rifts count double.
- **Fix.** A stray's rift against founders is that of its best pair.
- **Cost.** None seen.
- **Test.** `Founders.AreNotRefusedForTheProbesThatSlowHomesLose`

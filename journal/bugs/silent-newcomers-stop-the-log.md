# Newcomers who enrolled and went silent stopped every verdict, and then the log

Status: fixed

- **Found by** a model, on real nodes. 56 relays joined 40, and their nodes stopped while the directory went on listing them. Every epoch was incomplete, and after 11 closes they got seats.
- **Cause.** Version 4 counts every listed relay toward completeness and the pool.
- **Fix.** That rule is frozen, but each member chooses whom its list calls listed. It now leaves out a relay that is not yet steady and shows no life, and the log evicts it. In the same run one epoch was incomplete, and two were when 400 joined 304 with 256 seats. It takes effect once under a third of the seats run 0.4.0 or collude.
- **Cost.** Honest newcomers who are cut off for three of their first ten epochs begin again, and colluders who joined with them are steady first. Cutting them off before they enrol always had that effect.
- **Left.** [Relays that stop later](dead-relays-pile-up.md).
- **Tests.** `SilentNewcomers`. Four tests of `AddARelay` needed a dead newcomer to get a seat, and now bring that about with epochs in which few report.

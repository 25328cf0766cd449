# Colluders can call a dead relay alive

Status: fixed

- **Found by** a model that read a record of `liars-recovery` on 92df7b7e. Relays that never ran were not `offline` in about one epoch in eight. In one case 14 of 74 partners reported an answer, and the relay filed no report.
- **Cause.** A relay is up if about a third of its five strangers say so. Its silence toward the honest then counts as slow times, so being down is charged to it, and its operator is told the wrong reason.
- **Mended.** A relay that files no report is up only if half of its partners get an answer.

# A host that most partners skipped stays unverified

Status: open
Known issue: An honest host is unverified | Most of its partners did not time it, as in a study with `--any-pairs` | Limits.AHostThatMostPartnersSkipped

- **Found by** a model that tested the clients, with `judge --any-pairs`.
- **Cause.** A relay must not choose its witnesses, so being skipped far more than others counts as silence.
- **Tried.** Trusting its own rows [let liars in](any-pairs-verifies-own-word.md). Excusing the skips once three witnesses have asked verifies this host, and also a far one that only its friends timed, whose reports are the same. Asking for eight verifies neither, and colluders can be eight too.
- **Tests.** `Limits.AHostThatMostPartnersSkipped`. `Limits.AFarHostThatOnlyItsFriendsTimed` is the other world, and fails under that attempt.

# Three hosts of one operator could forge the renewal of an old checkpoint

Status: fixed

- **Found by** a model that listed what the manual warned of.
- **Cause.** Whoever has an old committee's keys can sign a second history, and only the hosts that the user named were asked. Nothing shows who runs a host.
- **Fix.** `checkpoint` also asks up to 48 mirrors that the old file names. It fails if one has signed handovers to another committee, or shows that the vouched one left office over a day before its date.
  One honest mirror is enough, so the forger's share of them does not matter. Without a quorum's keys, no mirror can stop a true renewal.
- **Cost.** Those mirrors see the request, and dead ones delay it by up to about a minute. Whoever has old keys and one mirror can stop renewals through three hosts. One's own node still serves.
- **Tests.** The four of `ForgedRenewalTest`. One shows [what is left](old-checkpoints-rest-on-hosts.md).

# One accuser gets a tiny network rejected

Status: fixed

- **Found by** a model that tried to break each sentence of the rule's bound. Four of five honest relays were `contradicted`.
- **Cause.** 15% of six is rounded down to nobody, so one stranger is more than can collude. One in six is outside the theorem's assumption, but one mistake in a small study is plain use.
- **Mended.** The number of colluders is rounded up.

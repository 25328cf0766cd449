# One accuser gets a tiny network rejected

Status: open
Known issue: Honest relays are `rejected` | The roster has under seven relays, and one has a wrong claim | Rejected.IsNotSaidOnTheWordOfOneMisplacedRelayInATinyNetwork

- **Found by** a model that tried to break each sentence of the rule's bound. Four of five honest relays were `contradicted`.
- **Cause.** 15% of six is rounded down to nobody, so one stranger is more than can collude. One in six is outside the theorem's assumption, but one mistake in a small study is plain use.

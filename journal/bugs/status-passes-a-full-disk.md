# `status` passed a full disk, and nothing said that priority was denied

Status: fixed

- **Found by** a model. A small node can go on for a while in the pages that its store has freed.
- **Fix.** Under 10 MB of room is one of the node's troubles, so `status`, `doctor` and the alert all have it. Both commands also say when the probe thread was denied real-time priority. That does not fail them, since a quiet machine does without.
- **Tests.** Two of `ResourcesTest`.

# A clone votes beside an original that it could reach

Status: open
Known issue: A seat may vote twice, which counts against f | An image of a node's whole disk starts without `--recover` while the node still runs | TakeIn.ACloneOfARunningNodeDoesNotVoteBesideIt

- **Found by** a model that checked the proof of [the limit](cloned-node-votes-until-noticed.md) under which this had been filed. That proof needs the original to be out of reach. The usual accident is that both machines are up.
- **Cause.** A node goes by signatures that it did not make, and the first of those may be a vote that it has already contradicted.
- **A way to mend it,** not built. A node that starts could call the roll for its own seats. An answer to its fresh nonce, signed with its own key, shows a second process, and no colluder can forge one. Silence would prove nothing, so the limit stays.

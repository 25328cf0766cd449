# A disk that came back voted again with a key that another disk had enrolled anew

Status: fixed

- **Found by** a model that tested the core, on real nodes, and by the one that fixed [its neighbour](returned-disk-skips-past-the-sign.md). A relay had left and kept its seat. The node was recovered on another disk and enrolled it again, and in the next epoch the first disk was back.
- **Cause.** An enrolment frees a key without a nonce, but only a nonce or a later report counted as a sign of another node.
- **Fix.** A final block that enrols a free key from outside the roster, with a salt that is not this node's, holds the key back.
- **Cost.** A node that draws a new nonce between asking for such an enrolment and its block abstains with that key for an epoch.
- **Tests.** `Quarantine.ADiskThatComesBackAbstainsWithAKeyThatAnotherHasEnrolledAgain`, and the script that found it.

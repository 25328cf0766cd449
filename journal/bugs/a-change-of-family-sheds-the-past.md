# An hour with another address family sheds a past

Status: fixed

- **Found by** a model that tried to break each sentence of the rule's bound.
- **Cause.** A kept pair that cannot be scheduled is forgotten, at both ends. A seat with no pair to compare then counts as steady, though it had moved.
- **First mend.** A refused mover kept its slots. But one that changes its family in the epoch of its move is never refused.
- **Mended.** A seat with a new address stays moved while its kept pairs cannot be timed.

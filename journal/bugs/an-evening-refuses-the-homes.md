# An evening of 10 ms refuses half of the homes

Status: open

- **Found by a model,** with no attacker. The lines of a fifth of Europe's relays added 10 ms for three hours, and 91 to 92.5% of the network were verified.
- **Cause.** A pair of two such lines gains 20 ms, as a move of 1,000 km would.
- **Tried, as [a patch](quick-spells-and-evenings.patch).** Whether a relay has left is judged without what its partner's line adds to all of that partner's pairs. On two of those seeds 96.3 and 97.1% are verified, and a seventh of the homes still lose those hours.
  It was not kept, since `preview` is then right for under nine joins in ten in wild worlds.
- **Test.** `SmallChangesAreNoMove.WhenManyHomesHaveAnEvening` is expected to fail.

# A preview is wrong for over one join in ten in wild worlds

Status: open

- **Found by** `Joins.HaveThePreviewedStatusInWildWorlds`: 213 of 240 joins had the previewed status, and 177 the basis. A model sorted the 27 misses.
- **Cause.** In six, the joiner's provider has a distant carrier, which no question says. Seven more are over 100 km from any witness, where borrowed routes are too quick. Most others are close votes.
- **Tried.** [Two changes](../preview.md#the-misses-in-wild-worlds), of which neither helped. Only pings from the machine itself could show its carrier.

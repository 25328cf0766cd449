# A preview is wrong for over one join in ten in some wild worlds

Status: open

- **Found by** `Joins.HaveThePreviewedStatusInWildWorlds`: 212 of 240 joins had the previewed status, and 174 the basis. Always saying `verified` gets 204. Other seeds give 91 to 92%.
- **Cause.** A model sorted the misses. The joiner's provider has a distant carrier, or its town has few witnesses, or a dispute there begins or ends within the hour.
- **Tried.** [Five other guesses](../preview.md#the-misses-in-wild-worlds), of which none gained more than a point. With `--ping`, other seeds give 93 to 94%. These give at least 90% under the final rule, though only 214 of 240 under one of its drafts (`Joins.HaveThePreviewedStatusInWildWorldsAfterAPing`). The other figures here are from before its last mends.

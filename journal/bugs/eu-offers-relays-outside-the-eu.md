# `--country @eu` offered relays in Greenland and Curaçao

Status: fixed

- **Found by** a model. Standard error called them Denmark's and the Netherlands'.
- **Cause.** A group was a list of codes, and each code covered all its territories.
- **Fix.** `@eu` and `@eea` have only the territories that are in the Union. A claim of Denmark at a point in Greenland is left out too. `--not-in` still rules out a state with all its territories, since the evidence names them together.
- **Test.** `ChoiceTest.TheUnionHasOnlyItsOwnTerritories`.

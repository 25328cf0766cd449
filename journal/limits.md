# Limits that we accept

[The guarantees](../docs/guarantees.md#limits) list cases in which a node or a client does worse than one would wish. In each, it sees just what it would see in another case, where the same behaviour is right, or a better one would cost more than a volunteer has.
So we pinned each with a test that shows the limit, and did not file it as a bug to mend.

## Nodes

| Limit | Why it remains | Test |
|---|---|---|
| An image of a whole disk counts as a colluder. | It looks like a node that lost power, which must vote. | `TakeIn.ACloneVotesWhereANodeThatLostPowerMust` |
| An old disk returns just as a quorum decides. | The others cannot know that its new disk is about to go. | `AnOldDisk.ThatComesBackTooLateLeavesItsSeatWithTheNewOne` |
| An orphan's reports are `skipped` elsewhere. | Nobody else can tell that the epoch was decided. | `Restart.KeepsWhatWasSaved…` |
| An old block goes with its last keeper. | Five years of blocks do not fit a volunteer's disk. | `Retention.AnOldBlockGoesWithItsLastKeeper` |
| Mended clocks make an epoch late. | They look just like right clocks that step forward. | `Cutoff.ClocksThatWereAllSlow…` |
| In a stall, nodes serve `held`. | The silent could be sealing epochs elsewhere. | `CatchingUp.HalfOfTheSeatsVouchForNoLatest…` |
| A flood from P providers leaves a node without relays lasting links to 32 of every P nodes. | Only its address tells it from the flood. | `FloodTest.WithEverNewProviders…` |
| Sixty new addresses hold up an `export` for many minutes, and 200 for up to 45 in a simulation. To fill the clients' lane takes over 16,000 providers. | They look like auditors until they have taken more. | `SharedLine.NewAddressesKeepOutTheirLike…` |

## Clients

| Limit | Why no client can do better | Test |
|---|---|---|
| `--country` offers a relay across the border. | The same rows appear when that relay is honest, and colluders have faked the town whose relays it hides. | `ChoiceTest.CannotTellAnHonestTownFromAFakedOneBesideALooseProof` |
| Mirrors see nearly every client. | A late verdict looks like mirrors that withhold it, so a client must ask on, or trust its own few. | `Mirrors.WithAFairShareOfTheDrawStillSeeNearlyEveryClientInADay` |
| Renewal needs one honest party. | Whoever has the old keys can sign a whole second history, and nothing in it tells it from the true one. | `ForgedRenewalTest.PassesIfNoHonestPartyCanBeReached` |
| Each block of a machine gets a share. | Its operator reports any times between its own relays, and can delay each address apart. So it can give just the times of as many machines in one town, and any rule that merged them would merge those too. | `Weights.GiveEachBlockOneShareInEitherFamily` |
| Clients wait 56 minutes after a stall. | Mirrors of 4 Mbit/s need 51 for those bytes. | The benchmark `client_crowd stall` |

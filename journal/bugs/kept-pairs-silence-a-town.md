# Colluders silenced a town's honest witnesses through pairs that they had kept

Status: fixed

- **Found by a model.** Colluders in five large cities went offline whenever their panel had one of the five honest seats of Athens, which freezes it. Later they answered those 40 ms late, and 15 movers from Athens stayed verified.
- **Cause.** The count of relays that a seat finds slower took such pairs for an even sample of their towns.
- **Fix.** Pairs that only the partner's panel has cannot outvote the seat's own, in one town or in all the slower ones together. No mover is verified on the same two seeds.
- **Tried.** Leaving such pairs out left too few to expose those who slander a region.
- **Cost.** None that was measured.
- **Test.** `FaultsAdmitNobody.ThatColludersFeignOnPairsThatTheyHaveKept` failed on all eight seeds.

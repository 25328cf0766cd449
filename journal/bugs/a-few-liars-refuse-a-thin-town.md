# A few liars can get a thin town refused

Status: open

- **Found by a model,** as the price of [making a town's few locals count](../rule-6.md).
- **How it shows.** One to three founders claim a remote town of up to 90 honest witnesses from a far host, or leave it, or slander it. If other towns cannot tell, the honest are `contested` for as long as that lasts, and for up to a day more if the liars then fall silent.
  So can a fault with no attacker, in which a few relays become slow with their own town alone. If 1% of all relays get such a detour of 25 ms, 97.4% of the others keep their proofs, where 98.3% had them. Colluders who ignore every relay of many small countries leave 88 to 91% of the network verified, where version 5 left 96%.
- **Cause.** It is the twin of a town whose one to three honest witnesses are outnumbered by liars on a far host. Version 5 believed the majority in both worlds, and accepted 40% of such liars. Version 6 refuses in both.
- **Tried.** Believing the side that other towns place as a group let slandering escorts carry in a quarter of their movers. The objector must already have its town's times with the rest of the world, and be no more changed than its town.
- **Mended in part.** Those detours used to leave 93.3%. A juror who has lost its town now weighs less when the large towns have many such relays. `TorLike.CommonDetoursCostMiddlingTownsFewProofs` shows it.
  Colluders could [feign such detours](feigned-detours-silence-a-towns-locals.md), so a town with a rift keeps at least 90. Detours of 0.3% still cost a point, and a cut between 5% of the near providers 3 to 8.
- **Since [the rift](../rule-6-rifts.md),** one juror who is still quick with a third of its town weighs 90 to 250 witnesses, so a few can get a large remote town refused too. Movers who pad their delays do that as a side effect.
  So do faults, as a model showed. If 1% of the relays reach half of their town by a detour, 91 to 97% of the others are verified, where 97% were. If whole hosts lose their town, 89 to 96% are.
  Those are the times of a few locals among movers and their friends. A weight of 250 at any rate of such faults cost up to four points more, which `Detours.ThatAreCommonAndPartialDoNotRefuseALargeRemoteTown` shows.
  `Detours.ThatAreRareAndPartialDoNotRefuseARemoteTown` is expected to fail.
- **Tests.** `tests/attacks/version6/known_bugs_test.cc` lists them under this name, and `tests/lab_arena/version6_test.cc` has `thin` and `shunning`.

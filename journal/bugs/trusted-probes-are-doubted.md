# A study with `--trusted` misplaces or refuses honest targets

Status: fixed

The rule is built for witnesses who may lie, and a study hands it trusted probes. Four results were wrong for that reason. All were found by a model that used only the manual, or by the existing tests.

| Result | Cause | Fix |
|---|---|---|
| A target 0.6 ms from Reykjavik's only probe was placed in London. | The estimate lets no one witness outweigh the others, and a straight cable made all the far ones quick. | The probe's made-up neighbour repeats its ping, unless another ping shows the probe to be misplaced. |
| A target with no claim was placed 2,400 km off, at a misplaced probe. | It is tried at its quickest probe's place, from which the true times beat light. | The next probe's place is used if that conflicts with clearly fewer pings. |
| 18 of 80 honest targets were `contested`. | Four probes had only timeouts. The made-up neighbour made each look alive, so it objected to its town. | A host that pinged several others and got no reply is ignored. |
| `explain` showed a rejected target's own times, which nobody had measured. | They are made up so that the rule places the target. | They are left out of the explanation. |

The tests are in `tests/study/atlas_test.py`.

Real data is hardly affected. Five random sets of 268 or 40 RIPE Atlas anchors were trusted, and the rest located. Of 571 targets within 1 ms of a trusted anchor, 570 were placed within 100 km of it before, and all are now.
Of all 2,173, those within 100 km of their stated place went from 1,022 to 1,019.

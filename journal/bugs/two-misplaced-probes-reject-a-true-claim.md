# Two misplaced probes get a true claim rejected

Status: fixed

- **Found by** a model. With one target, two probes that were listed far from where they are outvoted 46 right ones.
- **Cause.** An accuser was doubted only if it also accused other targets, so a finding depended on what else was in the file.
- **Mended.** While the accusers are no more than may be misplaced, each is held against the other pings to the same host. Accusers must also be over one in 200 of the witnesses.
- **A regression,** found by another model: an anycast claim was then verified against all three probes of a far town. A town whose probes agree is now believed (`test_the_few_probes_of_one_town_get_an_anycast_claim_rejected`).
- **Test.** `Study.Atlas`: `test_a_few_misplaced_probes_get_no_lone_target_rejected`.
- **Options.** Each anchor of the 2023 mesh was judged alone, with all others trusted.

  | | Rejected of 544 unsuspected | Of 14 suspected |
  |---|---|---|
  | Before | 7 | 5 |
  | Held against the other pings | 4 | 5 |
  | And over one in 200 | 0 | 4 |
  | And a town whose probes agree is believed | 0 | 5 |

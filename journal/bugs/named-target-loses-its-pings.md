# A target that is named by its host name loses its pings

Status: fixed

- **Found by** a model. If a trusted probe had its address, as every anchor does, its false claim was merely unverified, with no notice.
- **Cause.** Any known address went before the name. Names also had to agree in letter case.
- **Mended.** A host of `--roster` goes first, names are compared in lower case, and pings that reach no judged host are counted.
- **Test.** `Study.Atlas`: `test_a_named_target_keeps_its_pings_at_a_probes_address_and_in_any_letter_case`.

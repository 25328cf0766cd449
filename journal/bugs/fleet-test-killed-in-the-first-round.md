# A fleet's test failed by chance, also on idle cores

Status: fixed

- **Found by** a model that repeated `faults.fleet.one_message_names_a_dead_machines_relays_and_one_its_return`. `watch` gave the reason `inconclusive`, where the test demands `offline`.
- **Cause.** The test killed its machine about half a second into an epoch, in the first round of probes. Three kills there, after 400, 700 and 1,000 answers, made its relays `offline`, verified and `inconclusive`. Each is a fair finding for a relay that answered only some partners.
- **Fix.** The test kills it once all reports are in, and before the next epoch opens. Its assertions are the same.
- **Not this bug.** With six clusters on two cores the test fails, since [its nodes are short of CPU](busy-machines-report-nothing.md). After the fix it passed four runs of six on two cores that compilers shared. In the other two, living relays lost their verdicts, probably for that cause. It reserves eight cores.

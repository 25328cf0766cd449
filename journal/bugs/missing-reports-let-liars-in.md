# Honest relays that file nothing let liars in

Status: fixed

- **Known from the project's own records.** With 30% filing nothing, up to 2.6% of false claims were accepted.
- **Cause.** A witness with no report did not dissent, nor did one that had not asked the liars.
- **Fix.** Dissent needs no pair, and an absent dissenter goes on counting. With 30% mute from the third epoch, `spread` accepts 0.3%, against 0.9, on eight seeds. A witness that has never been heard still counts for nothing.
- **Tests.** The tests of [outages](an-outage-opens-a-town.md) and [dodging](mute-liars-escape-dissent.md). Starved clusters were not run.

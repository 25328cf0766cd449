# Movers who first slow their answers leave without a trace

Status: open
Known issue: Liars stay verified after they move away | For a day or two before, they answered their town late | Patient.MoversGainNothingByRehearsingTheirNewTimes

- **Found by** a model that attacked version 3 of the rule.
- **Cause.** A pair's past lasts about twelve epochs, so padded times become the standard. The move is then no news, and seats get the benefit of an old quarrel however many dissent. This is the arena's `shedding`.
- **Tests.** `Patient.MoversGainNothingByRehearsingTheirNewTimes`.

# Successors in small towns were refused

Status: fixed

- **Found by a model,** with no attacker. In towns of two to six, relays were replaced one at a time. A quarter of the successors in data centres were verified, and six countries were lost.
- **Cause.** The fitted part learnt that a non-founder in a small place lies, since a few lying founders can carry in a crowd with just the same times.
- **Tried, and undone.** Showing it every witness with a tight anchor as a founder. Three lying founders then carried in 200 of 200 far newcomers.
- **Fix.** The two worlds differ only in number. So a town of up to 16 witnesses remembers how many founders it had, up to eight, and its oldest other witnesses fill the places that are vacant. Only those are shown as founders. Nine in ten are now verified, and no country is lost.
- **Cost.** Five bytes a relay. A successor waits until a founder has left. A colluder can be the heir of an honest founder, if the proof has admitted it. By moving a town's centre about, lying founders could leave places in up to five towns around them, which we did not play.
- **Tests.** `Turnover.LeavesASmallTownVerifiedThoughNoFounderIsLeft` and `Turnover.GivesATownNoMoreHeirsThanItHadFounders`.

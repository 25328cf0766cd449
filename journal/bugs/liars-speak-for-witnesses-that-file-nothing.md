# Liars speak for witnesses that file nothing

Status: fixed

- **Found by** the history check on 92df7b7e, in `liars-wide_area`. A model read the record. Three nodes were killed between probing and reporting, and that epoch accepted 11% of the false claims. Two were in London, and had been refused in every epoch before.
- **Cause.** A pair with one report counts at that report's time. So the liars' word alone seems to make them quick with the honest, who then do not dissent. Those are up, so they are not missed either.
- **Mended.** A witness without a report is no longer joined to relays that were refused more than it was.

# Colluders who claimed the country next door silenced a town's witnesses

Status: fixed

- **Found by a model.** 24 earned seats in Rome as `VA`, left for Ashburn and added 20 ms. All stayed verified, and carried 324 newcomers in.
- **Cause.** That passed for a fault of their country, so every pair with the honest of Rome was set aside as one abroad.
- **Fix.** No pair within 50 km is set aside. With 100 km, real faults cost two wild cases 15 and 21 points. So beyond 50 km this is still [a whole country that moves](alike-worlds-are-judged-unsafely.md).
- **Cost.** A real fault can refuse a town that lies on a border. One of 24 wild cases lost four points in one epoch.
- **Test.** `FaultsAdmitNobody.ThatMoversFeignUnderTheFlagOfTheCountryNextDoor`

# A slower provider got its town refused in every other hour

Status: fixed

- **Found by a model.** All 60 of a town came and went without end.
- **Cause.** The whole cohort was charged for its movers, and refused seats could not refute a fault.
- **Fix, in version 4.** Movers answer alone if others have plainly stayed. Refused seats can refute a fault.
- **Test.** `HarmIsInProportion.ToOneProvidersSlowRoutesAbroad`

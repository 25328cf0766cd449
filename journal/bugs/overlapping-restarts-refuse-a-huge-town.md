# Overlapping restarts got all of a town of 2,000 refused

Status: fixed

- **Found by a model** on real nodes, and reduced in a made-up network: silence between a tenth of a town's machines left none of its founders verified, and a third of its seats.
- **Cause.** A relay in doubt needed other towns, even where its own was far larger than the colluders can be.
- **Fix.** Such a town places a relay if more of those whom it drew there find it quick than could be colluders, at odds of 200 to 1.
- **Left.** That proves nothing in a town of about a fifth of the roster or less, or where silence [splits a town into small cohorts](even-split-takes-half-offline.md). Those are back in the next epoch.
- **Test.** `HarmIsInProportion.ToOverlappingRestartsInATownThatIsTooLargeToCollude`

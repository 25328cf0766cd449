# Contradicted liars kept their standing, and shut the honest out of a town

Status: fixed

- **Found by** a model that tested the mend for [a day's detour](a-days-detour-loses-a-country.md), which caused it. No release had this. 60 in Singapore claimed Dublin, whose one witness and six joiners were never verified.
- **Cause.** A cohort with dissent under its allowance was never dismissed.
- **Fix.** Every witness is dismissed after 24 such epochs. Those of such a cohort who had credit get their standing back only if they become punctual while no witness of their town is proven.
- **Cost.** A town is served again one epoch later after a long fault. Squatters who once were there [can still keep a lone witness refused](one-sleeper-keeps-a-dismissed-town.md).
- **Test.** `Dismissal.OfSquattersGivesTheirTownToItsOnlyWitnessForGood`.

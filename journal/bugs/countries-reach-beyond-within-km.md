# `countries` reaches beyond `within_km`

Status: open
Known issue: A verified row lists a country that its `within_km` rules out | Plain use, for about 0.4% of the rows | Arena.ListsNoCountryBeyondWithinKm

- **Found by** a model that tried to break each sentence of the rule's bound. A relay in Lithuania, within 1,000 km of its claim, could also be in Bulgaria. That errs on the safe side.
- **Cause.** The list is cut to `within_km` only if the radius is cut too.

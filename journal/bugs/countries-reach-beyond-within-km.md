# `countries` reaches beyond `within_km`

Status: fixed

- **Found by** a model that tried to break each sentence of the rule's bound. A relay in Lithuania, within 1,000 km of its claim, could also be in Bulgaria. That errs on the safe side.
- **Cause.** The list is cut to `within_km` only if the radius is cut too.
- **Mended.** It is cut whenever the circle reaches beyond `within_km`.

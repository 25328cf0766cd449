# One or two mistaken claims got a country refused during its fault

Status: fixed

- **Found by a model** that traced calm wild worlds. Three of twelve lost a country of 100 to 500 relays for as long as its routes abroad were slow.
- **Cause.** A relay that claims Amsterdam from 580 km away is spared by the fault, and finds all of Amsterdam slower. It was taken for an honest witness whom movers had left behind.
- **Fix.** A spared witness is not heard if no pair with its town has ever been within 3.5 ms of its line.
- **Cost.** Movers who have always padded their answers to a town's only honest witness can silence it by feigning a fault. Mistaken relays that share a place are still heard.
- **Test.** `HarmIsInProportion.ToAFewMistakenClaimsDuringACountrysFault`

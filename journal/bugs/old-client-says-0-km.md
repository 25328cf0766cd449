# Under rule version 2, a client of 0.2.0 said "within 0 km" of relays that have no proof

Status: fixed

- **Found by** a model that tested the clients, on a network that it upgraded by the changelog. The notice of 0.2.0's `fetch --country` was wrong, and a C program that compares `within_km` with a limit would take such a relay.
- **Cause.** Version 2 can verify a relay with no proof of its own, and gave it `within_km` 0. 0.2.0 takes that for a distance, and its C header allows 0 only for the unverified.
- **Fix.** Version 2 seals 20,015 km for such a relay, which is true of any place. Rows still leave the field empty. The explanation's `has_proof` now needs a `basis` too: it was true of such a relay if one witness backed it.
- **Cost.** In a country where no relay has a proof, 0.2.0 offers only those whose times rule out every other country, if there are any. This release offers them all.
- **Tests.** The `Proof` tests of fields_test.cc, `Choice.RanksAllWithoutAProofAlike` and `AccountWords.ABackerAloneIsNoProof`.

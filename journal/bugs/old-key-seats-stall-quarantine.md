# Seats whose relays had left the roster could not declare a quarantine

Status: fixed

- **Known from** the project's own records, and shown by a model that worked from other projects' reports. Two of four members changed keys and then used `--recover`. Each took the other three for a quorum, and the log stopped.
- **Cause.** A nonce needs a slot in the roster.
- **Fix.** Such a seat declares itself to the other members by a signed answer to the census (`src/protocol/epoch/census.h`).
- **Cost.** With no other relay to sign a nonce it still abstains, or only copies, until its term ends. Nodes of b1e7676 do not hear the declaration.
- **Tests.** `Quarantine.SeatsWhoseRelaysHaveLeftCanDeclareIt` fails without the declaration. The script that found it passes.

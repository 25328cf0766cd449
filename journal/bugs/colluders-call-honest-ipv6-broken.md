# Colluders got a far IPv6 address listed by making the honest look broken

Status: fixed

- **Found by** a model that tested the mend for [broken IPv6](few-broken-ipv6-strip-everyones.md), which caused it. No release had this. On real nodes, ten colluders beside six honest witnesses had far addresses listed.
- **Cause.** A witness lost its say on IPv6 if most of its partners were silent there, and colluders can be most.
- **Fix.** It loses that only if no partner at all answers it over IPv6. Honest witnesses who are many enough to matter are paired with each other.
- **Cost.** A witness whose only partners with IPv6 collude still loses its say. Broken relays that answer each other, as on one machine, are heeded again, and can have their neighbours' IPv6 addresses withheld.
- **Test.** `Vouching.HeedsWitnessesWhomOnlyColludersLeaveUnanswered`.

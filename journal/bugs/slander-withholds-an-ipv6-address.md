# Colluders can get a relay's IPv6 address withheld

Status: open

- **Found by a model,** as the cost of [an earlier mend](few-broken-ipv6-strip-everyones.md). The relay stays verified, with its IPv4 address.
- **Cause.** Both addresses are offered only if the vote over IPv6 is three quarters of that over IPv4. Neighbours weigh most in it, and colluders can all have IPv6.
- **Mended in part.** A jury can now place both addresses: half of all jurors must, and three quarters of those with both families. Colluders cannot stack a jury by crowding one town.

| Who calls Frankfurt's IPv6 silent | Honest relays with IPv6 | Addresses offered with no slander | Before | Now |
|---|---|---|---|---|
| Two thirds of the town | All | 49 | 0 | 48 |
| The same | Three quarters | 37 | 0 | 20 |
| The same | Half | 25 | 0 | 0 |
| A seventh of every town, with hardly any juries | Three quarters | 39 | 25 | 25 |

- **What is left.** Places without a jury, and networks in which colluders are a quarter of all who have IPv6. A lower bar was not tried: colluders can be three eighths of a jury's pool, and would pass a far address.
- **Tests.** `SecondAddress.ThatItsJuryPlacesIsNotWithheldOnItsTownsWord` fails without the mend. `SecondAddress.IsNotWithheldOnTheWordOfScatteredColluders` is expected to fail.

# By listing IPv6 addresses, an operator made one /24 count several times

Status: fixed

- **Cause.** [A mirror counted in the more crowded of its two blocks](unproven-ipv4-buys-mirror-weight.md) alone. So the mirrors of one /24 could join several crowded /48s, and have a part of each one's share beside their own.
- **Fix.** A mirror draws on the shares of both its blocks, and each block's share is divided by max-min fairness. No block then has more than one share.
- **Not built.** Joining blocks that share a mirror into one group lets an operator merge honest blocks by naming addresses in them. A weight of one over the larger crowd lets one /24 halve the share of every /48 that it names.
- **Tests.** `Mirrors.InOneAddressBlockShareOneWeightWhateverTheirOtherBlocks` and `InOneAddressBlockCountOnceThoughTheirOtherBlocksAreMoreCrowded` fail without the fix. `TakeNoMoreFromOthersThanTheirOwnShareByNamingTheirBlocks` holds off the two other designs.

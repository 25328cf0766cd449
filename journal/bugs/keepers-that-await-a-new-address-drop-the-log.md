# Keepers whose new addresses were not yet listed dropped the old blocks on each other's word

Status: fixed

- **Found by** a model that tested the operator's tools. Sixteen nodes changed their addresses by the recipe, and afterwards none had the old blocks.
- **Cause.** A node worked out its share from its settings, and others from the roster. So each took itself for no keeper and all the others for keepers. And "I hold it" counted as a confirmation even from a node that was about to drop it.
- **Fix.** A node's share comes from the roster's entries for its keys. And it tells the asker its shares, outside which it confirms nothing, so no other disagreement can have this effect.
- **Tests.** `Addresses.KeepersWhoseNewAddressesAreNotYetListedKeepTheirShares`. The script that found it passes.

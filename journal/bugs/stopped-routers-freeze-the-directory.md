# An operator with over a tenth of the relays could stop all editions of the directory

Status: fixed

- **Found by** a model, by reading. Once it had stopped its Tor routers, no ban, move or new key got through until each maintainer gave `--force`.
- **Cause.** Every later list was compared with the same last edition, and lacked over a tenth of it.
- **Fix.** A list may lack a tenth for each hour since that edition's, up to 20%. So 15% hold up one edition.
- **Cost.** A filtered list that kept 80% was believed after two hours, [until that was mended](a-filtered-source-is-believed-in-time.md).
- **Test.** `DraftFromTor.ColludersWhoStopTheirRoutersHoldUpOneEditionAndAFilteredListAll`.

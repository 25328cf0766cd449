# A dead address was verified on times that its own node made up

Status: fixed

- **Found by** a model that tested the mend for [broken IPv6](broken-ipv6-spoils-ipv4.md), which caused it. It took siblings that were over a third of its witnesses.
- **Cause.** Silence between two relays of one node was taken for a NAT that does not loop back, even if one of them had no answer from anybody.
- **Fix.** Both must have answers from outside the node.
- **Cost.** None.
- **Tests.** `Nat.IsNoExcuseForASiblingThatNobodyAnswers` fails without the fix.

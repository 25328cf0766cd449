# Movers and their witnesses clear each other

Status: fixed
- **Found by** a model that tried to break each sentence of the rule's bound. Twenty relays left Seville for Frankfurt, with no preparation, and stayed verified for a day. All of Madrid's twenty witnesses found them later.
- **Cause.** Both ends of the slower pairs are suspected in the first round. The second hardly hears suspects, and so clears both. With 40 movers it blamed Madrid instead.

## The mend

A cohort of which ten, and over a quarter, have moved is charged as if all had. Both towns are then refused, since either could have moved. [Its cost](../rule-3-last-mends.md) is recorded with the others.

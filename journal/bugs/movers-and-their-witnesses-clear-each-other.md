# Movers and their witnesses clear each other

Status: open
Known issue: Liars stay verified after they move away | Their town has no honest witness, and the nearest town has not many more relays than they | Memory.ExposesMoversWhoAreAsManyAsTheirWitnesses

- **Found by** a model that tried to break each sentence of the rule's bound. Twenty relays left Seville for Frankfurt, with no preparation, and stayed verified for a day. All of Madrid's twenty witnesses found them later.
- **Cause.** Both ends of the slower pairs are suspected in the first round. The second hardly hears suspects, and so clears both. With 40 movers it blamed Madrid instead.

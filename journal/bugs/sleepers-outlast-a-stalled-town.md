# Sleepers outlast a town that their friends stall

Status: fixed

- **Found by** a model that tried to break each sentence of the rule's bound. Twenty honest witnesses were dismissed, and 60 of 60 newcomers passed from another continent.
- **Cause.** A day of refusal costs a seat, and a day offline does not. Only a seat can dissent from a seat, so the sleepers return unopposed. Their town then has a verified seat, which gets the rest dismissed.
- **Mended.** A seat that has not been verified for a day is open to any dissent, and holds no town.

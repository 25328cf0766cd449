# A newcomer waits offline for a lucky panel

Status: fixed
- **Found by** a model that tried to break each sentence of the rule's bound. With a quarter of the town colluding, none of ten liars passed in 30 epochs if they always answered. If they chose their epochs, three passed, and two became witnesses.
- **Cause.** An offline epoch redraws a newcomer's panel, and does not count in the mean of its votes. A verified epoch then keeps the lucky panel. A new key or claim also starts the mean afresh.

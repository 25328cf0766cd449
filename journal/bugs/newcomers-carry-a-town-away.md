# Newcomers on one machine carry a town across a continent

Status: fixed

- **Found by** a model that tried to break each sentence of the rule's bound. Four relays at a time, all in Cologne, got seats 1,580 km away in Spain, in 170 epochs.
- **Cause.** Only a town's first witness must be surrounded. But towns are drawn anew in each epoch, so a town follows its last seat, and that seat vouches for the next.
- **Why it matters.** It needs no standing from the launch, and the seats then verify any number of newcomers from anywhere.
- **First mend.** A seat that is not surrounded must be within 100 km of its root, where its chain of seats began. But three such seats can surround a fourth, which is then a new root.
- **Mended.** Only witnesses without a root can surround a newcomer.

# 5 ms more on a town's routes refused all of it for good

Status: fixed

- **Found by a model.** At most 2 of 609 relays in Berlin were verified in 38 epochs, with no attacker.
- **Cause.** A shallow mover counted as an arrival. So towns nearby were heard on routes that had always been bad, and their objection was presumed right.
- **Fix.** Only a seat that has left is an arrival. Against any other, a town over 100 km off is heard only on kept pairs that have changed.
- **Test.** `SmallChangesAreNoMove.OfAllOfATownsRoutes`

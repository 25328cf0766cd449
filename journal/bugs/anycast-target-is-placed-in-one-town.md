# An anycast target is placed in one town

Status: fixed

- **Found by** a model. A target that answered within a millisecond on four continents got a radius of 56 km.
- **Cause.** Conflicts between pings served only to pass one probe over.
- **Mended.** Pings that conflict are paired off. With more such pairs than misplaced probes explain, the target is named, and gets no place. None of the 558 real anchors is taken for one.
- **Test.** `Study.Atlas`: `test_an_anycast_target_is_given_no_place`.

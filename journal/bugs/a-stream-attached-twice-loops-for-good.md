# The follower attached a stream again and again

Status: fixed

- **Found by** a model that tested a follower behind its own Tor, with 50 ms to the guard. Release 0.5.0 has it too.
- **How it showed.** 36 of 1,939 streams never connected, and their exits opened 134,000 connections to the site.
- **Cause.** A stream that came while the follower set options was attached twice: from Tor's list of streams, and for its event. Tor starts such a stream over, with a new event, and the control port is quicker than any circuit.
- **Fix.** The follower remembers which streams it has attached, and attaches one again only if Tor lists it without a circuit.
- **A first fix** asked for that list at every event. A second tester showed that Tor then passed 22 streams a second once 200 were open.
- **Test.** `faults.tor.a_stream_that_comes_as_the_follower_sets_options_connects_once`.

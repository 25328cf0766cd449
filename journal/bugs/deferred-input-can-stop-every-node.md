# A peer's input that threw later would have stopped every node

Status: fixed

- **Found by** a model, by reading. No input that throws is known.
- **Cause.** Only `Invalid` closed a link, and only while the message was first handled. Held requests, pushed outlines, dealings and openings were used outside that.
- **Fix.** Work for a link goes through `Peers::on_behalf_of`. `objection_to` also refuses input that trips a defect, and the fuzzers fail on that warning. A failing disk or a lack of memory still stops the node.
  The `peer` fuzzer still does not use up the ration, so only the test below reaches held requests.
- **Tests.** `Ration.AHeldRequestThatThrowsClosesItsLinkAndOnlyTheMachinesOwnFaultStopsTheNode`

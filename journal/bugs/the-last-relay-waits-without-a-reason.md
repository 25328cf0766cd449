# A network's last relay waited to leave, and was not told why

Status: fixed

- **Found by** a model, on a real node. `status` said "leaving, but keep it running: it is still enrolled" without end.
- **Cause.** The roster keeps its last relay, since every committee is drawn from it, and a log without seats could never take a join.
- **Fix.** `status` says that it is the last, that it can leave once another has joined, and that stopping it ends the log.
- **Test.** `Retention.TheLastRelayIsToldWhyItCannotLeave`.

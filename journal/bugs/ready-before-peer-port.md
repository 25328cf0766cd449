# The node told systemd that it was ready before it bound its peer port

Status: fixed

- **Found by** a model that tested the node from outside. With the port taken, it sent `READY=1` and then exited.
- **Fix.** The driver announces readiness once the links have started.
- **Test.** `faults.health.readiness_is_not_announced_without_the_peer_port`.

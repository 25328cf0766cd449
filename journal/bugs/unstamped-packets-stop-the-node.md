# Under gVisor the first probe stopped the node

Status: fixed

- **Found by** a model, with Debian 12's `runsc`. The node ended with "bad optional access".
- **Cause.** That kernel takes `SO_TIMESTAMPNS`, and stamps no packet.
- **Fix.** Such a packet gets the time at which it was read, which can only lengthen a round trip. `status` and `doctor` say so. Four nodes under `runsc` then verified their relays.
- **Test.** `Datagrams.WithoutAStampGetTheTimeAtWhichTheyAreRead`.

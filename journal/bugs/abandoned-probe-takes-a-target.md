# An abandoned probe took over the target that has its old address

Status: fixed

- **Found by** a model that tested the researchers' tools.
- **How it showed.** The target's row had the probe's id, and was rejected at the probe's old place.
- **Cause.** A probe's status was never read.
- **Fix.** The addresses of probes that are abandoned or written off, and of decommissioned anchors, name nobody.
- **Cost.** To judge such a probe from old pings, use a list of that time.
- **Tests.** `AtlasProbes.ThatAreGoneOrBehindANatKeepNoAddress`.

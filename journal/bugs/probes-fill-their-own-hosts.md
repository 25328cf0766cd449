# Probes queued on their own hosts, and complete epochs verified a fifth of the honest

Status: fixed

- **Found by** a model, on 156 machines of one core whose packets went through a tunnel on that core.
- **How it showed.** Six complete epochs verified 90, 91, 80, 36, 45 and 19%. The median minimum was 4 to 12 ms late, and no node warned.
- **Cause.** A node kept its pace whatever became of its packets. Its probes and its partners' nearly filled the tunnel, so every sample waited there. The probe thread runs before the tunnel, so it was never late itself, and the node did not call itself starved. A thin line does the same to a large node that starts late.
- **Fix.** A node watches its strangers' answers. If they queue and it asks often enough to be the cause, it goes on at a third of its pace. If even their quickest answers waited, it reports no times and warns. [saturated-hosts.md](../saturated-hosts.md) has the runs, and why it grew.
- **Cost.** A node that has slowed down takes about 7 samples in place of 12, also when the queue was not of its making. A node whose times are spoiled testifies to nothing, and many such make an epoch incomplete.
- **Left.** [A queue that never shortens](a-steady-queue-looks-like-distance.md).
- **Tests.** `Queueing.*` and `ProbeTasks.*`. Six of the former fail without the fix, and the others guard against partners who would abuse it.

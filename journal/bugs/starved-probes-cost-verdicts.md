# A node that is short of time or CPU leaves honest relays unverified

Status: open
Known issue: Partners go unasked, or look far away, so honest relays lose that hour's verdict | A node restarts late in the epoch, lacks CPU, or hosts more than `probes_per_second` covers | `LateStart.LeavesEveryPartnerATime`

- **Known from** the project's own records ([starved-probes.md](../starved-probes.md)): mass restarts with no spare cores verified 58 to 69%.
- **Cause.** A time needs 12 turns, a relay asks at most 400 questions a second, and an answer that waits for CPU cannot be told from a far one.
- **Tried.** Overtime and later dealing reduced it. A build that takes 6 turns for a time in place of 12 was then run against this one: 900 relays on 12 nodes and two shared cores, 16 s epochs, one run for each of three seeds.
  At worst it verified 96.2, 93.5 and 86.7%, against 94.2%, 91.8% and two incomplete epochs. It accepted 5.1, 0 and 0%, against 4.4 and 1.4%. The machine's other load varied widely between the runs.
- **Not kept.** Six turns for all would lengthen the times of every healthy node, and the test's late start leaves time for under five. The runs do suggest the next step, which was not built: fewer turns for all partners, only on a node that cannot give all of them 12.
  Taking a short series only if its quickest answers agree would let a partner make itself "not asked".

# A node that is short of time or CPU leaves honest relays unverified

Status: open
Known issue: Partners go unasked, or look far away, so honest relays lose that hour's verdict | A node restarts late in the epoch, lacks CPU, or hosts more than `probes_per_second` covers | `LateStart.LeavesEveryPartnerATime`

- **Known from** the project's own records ([starved-probes.md](../starved-probes.md)): mass restarts with no spare cores verified 58 to 69%.
- **Cause.** A time needs 12 turns, a relay asks at most 400 questions a second, and an answer that waits for CPU cannot be told from a far one.
- **Tried.** Overtime and later dealing reduced it. Nothing new has been tried since. Reporting fewer turns would remove the cliff, but such times are too long more often, and count against the partner.

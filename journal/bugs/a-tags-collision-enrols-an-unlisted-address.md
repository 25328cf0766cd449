# A collision of tags could enrol an address that the directory lacks

Status: fixed

- **Known** from [the project's own records](../version-3.md). No collision was computed.
- **Cause.** Lists named a change by eight bytes. With 2³² hashes an operator finds two entries with one tag, and has the directory list one. A colluding leader then logs the other.
- **Fix.** Under version 4 a tag has 16 bytes. It is salted by the beacon, so the search would take 2⁶⁴ hashes within an epoch. Version 3 is frozen, and keeps the fault until its network switches.
- **Cost.** A name takes 17 or 18 bytes, and took 12. With longer tags, two of the longest lists would not fit a message.
- **Test.** `DueChanges.ACollisionInEightBytesEnrolsNothingThatTheDirectoryLacks`, whose lists name the first eight bytes as a collision would.

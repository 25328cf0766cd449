# A few dozen addresses can make a mirror answer 503 to all

Status: open
Known issue: A mirror refuses downloads, and clients must go to another | A dozen or more addresses keep downloading from it | `SendTurns.LeaveRoomForAnUpdateBesideFortyAddressesThatNeverStop`

- **Known from** the project's own records ([http.md](../http.md)). Sources share `http_mbit` in turns, and a download that would wait over 0.3 s is sent elsewhere.
- **Tried.** Turns by source, and refusing long downloads first. Neither tells a new client from an attacker that reconnects. Serving the sources that have had least first has not been built.

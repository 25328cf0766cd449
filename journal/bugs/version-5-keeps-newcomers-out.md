# Under version 5, honest newcomers can be kept out of a town with few witnesses

Status: open

- **Found by** playing [the scenarios of version 4](../rule-5-scenarios.md) against version 5.
- **Cause.** A newcomer needs a pair with a witness nearby, and each witness has room for only so many. Where its town's witnesses disagree about it, the fitted part takes it for an escorted liar.
- **Scattered keys.** [15% who each claim a town of their own](../rule-5-attacked-again.md), and call newcomers slow, keep a tenth of them out at first. Version 4 loses a twentieth.
- **Tried.** Training on launches with few founders, on fleets that join at once, and on false silence toward newcomers.
- **Tests.** `tests/attacks/version5/known_bugs_test.cc` lists them under this name.

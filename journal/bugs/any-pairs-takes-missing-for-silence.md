# `judge --any-pairs` rejected honest hosts of a mesh that gives each pair once

Status: fixed

- **Found by** a model that tested the clients. The anchors' upper triangle verified 122 hosts, where both directions verify 503.
- **Cause.** Each row made a "not asked" the other way, and the rule takes so many of those for silence.
- **Fix.** A pair's one time counts both ways, with a notice. A host that nobody timed gets nothing on its own word.
- **Test.** `Study.Commands`.
- **Not covered.** In a mesh that gives most pairs twice, a host that over half of its partners did not time can still be `unverified`, as on a node. Trusting its own rows there [let liars in](any-pairs-verifies-own-word.md).

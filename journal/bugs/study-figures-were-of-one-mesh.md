# The figures for studies were those of one mesh

Status: fixed

- **What happened.** Found by a model. The manual said that `judge --any-pairs` verifies 502 of 544 anchors. Other snapshots of the anchors gave 74 to 82% under version 2.
- **Fix.** Studies use version 3, and the manual names its one mesh and says that others can give less. The other snapshots were not judged again.

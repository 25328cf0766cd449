# A node can keep `export` downloading without end

Status: fixed

- **Found by** a model that read `export` for other costs that a source chooses. A node that named epoch four billion got request after request for made-up handovers, which were all kept.
- **Cause.** The handovers were checked only once they had all been loaded.
- **Fix.** `export` first follows genuine handovers to the epoch that the node names. No handover may have more seats than a committee can.
- **Cost.** It downloads and checks the handovers twice.
- **Tests.** `export_does_not_follow_a_log_that_a_node_makes_up` in `tests/faults/bad_mirrors_test.py`, which fails on b1e7676.

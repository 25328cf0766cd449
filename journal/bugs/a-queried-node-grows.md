# A node that was queried without pause grew from 9 to 19 MB

Status: limit

- **Found by** a model, over 1,055 epochs.
- **Cause.** It is no leak. Each HTTP listener caches answers about old epochs, up to 16 MiB by its own count. The manual now says so.
- **Measured** on real nodes, with 40 relays and epochs of 2 s, once each. A node that was asked for five files of each old epoch grew to 32 MB by epoch 500, and had 30 MB at epoch 900. One that was asked only for the newest epoch, one that was asked for its status and metrics, and idle ones all stayed under 12 MB for 1,300 epochs.

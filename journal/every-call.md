# What each route and command costs

These are milliseconds of CPU, for the node and the command together, from single runs on a busy machine, with a quicker rule.

```sh
build/bench/month_log 30000 LOG --last-epoch 4 && bench/node/every_call.py build LOG
```

| Call | 1,000 relays | 30,000 | 100,000 |
|---|---|---|---|
| `refresh/1` | 4 | 10 | 60 |
| `verdict.json` | 10 | 120 | 380 |
| An old epoch's first explanation | 150 | 1,700 | 5,300 |
| `fetch` | 23 | 100 | 300 |
| A choice in the library | 0.2 | 3 | 7 |
| `judge` | 150 | 2,000 | 7,200 |
| `export` or `recompute` of an epoch | 1,100 | 3,700 | 10,000 |

# Junk from a node or a site fills a command's memory

Status: fixed

- **Found by** a model. A file of requests that was 30 MB of commas took `directory` to 570 MB. Reading the other inputs then showed the same in a node's JSON, the files of `export`, Tor's consensus and Onionoo's document. A made-up span delta could keep a client's decoder busy for seconds.
- **Cause.** Each reader made an object for every cell, value, word or complaint, with no bound but the input's size.
- **Mended.** Each has [a budget](../budgets.md). `init --restore` checks the hashes of the genesis and the state before it decodes them.
- **Cost.** A list of over about 2 million values must be asked for in parts, also from one's own node. A file of over 50,000 requests must be split.
- **Test.** The three tables of `faults.budgets`, and `ContextCoder.ReadsNoMoreBitsThanItWasAllowed`.

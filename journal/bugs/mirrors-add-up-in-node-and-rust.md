# Lying mirrors added up in Node and Rust

Status: fixed

- **Found by** a model that tested [the shared budget](a-mirrors-files-add-up.md). Six mirrors each sent 60 MiB at once. Rust peaked at 319 MB and Node at 366 MB, where `fetch` took 210 MB.
- **Cause.** The core checks the shared budget when it is told of progress. The packages told it once a second, or at a download's end. Node also doubled one buffer as it grew.
- **Fix.** A download wakes the core at each block. In Rust it then waits until the core has looked. Node keeps blocks, and joins them only in the core's memory.
- **Tests.** `quick mirrors share one budget`, in javascript/test and rust/tests.

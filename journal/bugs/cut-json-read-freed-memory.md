# A JSON file that was cut short made a study read freed memory

Status: fixed

- **Found by** ASan, before the reader was released.
- **Cause.** The parser kept half a record in a buffer, and the error freed that buffer before the parser.
- **Fix.** The buffer outlives the parser.
- **Test.** `Study.Atlas`, under `make sanitize`.

# One request could abort a node that was built with assertions

Status: fixed

- **Found by** a model, with the new `http_stream` fuzzer. Release builds and the package have no such assertion, and read the request rightly.
- **Cause.** Beast 1.81 asserts that it has five bytes when it looks at a last chunk again. With no chunk before it, four can have arrived.
- **Fix.** The one file that parses requests is compiled without Boost's assertions. So compiled, it passed 1.2 million more inputs under ASan and UBSan.
- **Test.** That request is in the fuzzer's seeds, and the fuzzers are built with assertions.

# `--proxy http://HOST:PORT` speaks SOCKS5

Status: fixed

- **Found by** a model that compared the code with its libraries' documented behaviour. It never worked.
- **Cause.** The type that was meant for a proxy without a scheme also applies to `http://`.
- **Fix.** A proxy without a scheme gets `socks5h://`, and no type is set.
- **Cost.** A SOCKS proxy that was given as `http://` must be given as `socks5h://`.
- **Tests.** `an_http_proxy_is_spoken_to_in_http` in `tests/faults/bad_mirrors_test.py`. It fails on b1e7676, and the script that found it now passes.

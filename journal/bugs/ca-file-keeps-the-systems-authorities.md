# `--ca-file` still trusts the system's authorities

Status: fixed

- **Found by** a model. With another file named, a mirror whose issuer was in `/etc/ssl/certs` was accepted. So it was with `SSL_CERT_FILE`.
- **Cause.** libcurl keeps the folder of authorities that it was built with, beside the file that it is given.
- **Mended.** That folder is cleared, for the mirror and for the proxy.
- **Cost.** Whoever named a file with only a private authority, and also uses public sites, must add the system's bundle to it.
- **Test.** `faults.defaults.a_file_of_authorities_replaces_the_systems`.

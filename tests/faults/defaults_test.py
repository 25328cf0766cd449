"""The habits of libraries and of the system change no answer."""

import json
import shutil
import ssl
import time
import unittest
from urllib.parse import urlencode

from known_bugs import promise
from mirrors import MirrorsTest
from network import PATIENCE_S, libc, need, run

CLONE_NEWNS = 0x20000


class DefaultsTest(MirrorsTest):
    def certificate(self, name):
        key, certificate = self.folder / f"{name}.key", self.folder / f"{name}.pem"
        subject = ["-subj", f"/CN={name}", "-addext", "subjectAltName=IP:127.0.0.1"]
        self.set_clock(-3600)
        request = ["req", "-x509", "-newkey", "ed25519", "-nodes", "-keyout", key, "-out", certificate, *subject]
        run("openssl", *request, env=self.environment)
        self.set_clock(2)
        return certificate, key

    def test_a_file_of_authorities_replaces_the_systems(self):
        (known, key), (other, _) = self.certificate("known"), self.certificate("other")
        authorities = self.folder / "authorities"
        authorities.mkdir()
        shutil.copy(known, authorities / "ca-certificates.crt")
        run("openssl", "rehash", authorities)
        self.assertEqual(libc.unshare(CLONE_NEWNS), 0)
        run("mount", "--bind", authorities, "/etc/ssl/certs")

        url = self.mirror(self.last).replace("http", "https")
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(known, key)
        accept = self.server.get_request

        def accept_tls():
            connection, address = accept()
            connection.settimeout(PATIENCE_S)
            return tls.wrap_socket(connection, server_side=True), address

        self.server.get_request = accept_tls
        self.assertEqual(self.shown("--no-state", "--from", url, "--ca-file", known), self.last)
        promise(self.shown("--no-state", "--from", url, "--ca-file", other) is None, "--ca-file was not enough")
        promise(self.shown("--no-state", "--from", url, SSL_CERT_FILE=str(other)) is None, "nor was SSL_CERT_FILE")

    def test_an_edition_is_readable_in_a_zone_that_counts_leap_seconds(self):
        rows, key, out = self.folder / "rows.csv", self.folder / "key", self.folder / "edition.csv"
        rows.write_text(f"id,key,address\nr,{'a' * 64},192.0.2.1\n")
        self.audit("keygen", key)
        for _ in range(2):  # The second run reads the first one's.
            signing = ["--genesis", self.genesis, "--key", key, "--out", out]
            done = self.audit("directory", "--directory", rows, *signing, TZ="right/UTC")
            promise(done.returncode == 0, done.stderr)

    def test_a_plus_sign_in_a_query_is_a_space_and_may_begin_an_offset(self):
        def epochs_from(query):
            return json.loads(self.file(f"/v1/history/epochs.json?{query}") or "{}").get("first_epoch")

        def at(pattern, hours_ahead=0):
            return time.strftime(pattern, time.gmtime(self.closed_at + 3600 * hours_ahead))

        first = need(lambda: epochs_from(f"from={at('%FT%TZ')}"), "the history")
        self.assertEqual(epochs_from(f"from={at('%FT%T+01:00', 1)}"), first)
        promise(epochs_from(urlencode({"from": at("%F %T")})) == first, "a space was not read")


if __name__ == "__main__":
    unittest.main()

"""What an app's maker relies on: the static library, checkpoints that renew themselves, and picks by weight."""

import csv
import json
import os
import re
import shutil
import ssl
import sys
import time
import unittest
from datetime import datetime
from pathlib import Path

from mirrors import DAY_S, MirrorsTest
from network import PATIENCE_S, PROGRAM, PROGRAMS, ROOT, NetworkTest, attempt, run


def statically_linked(test: NetworkTest, source: Path) -> Path:
    """From a copy of the installed library, as far from the checkout as its users are."""
    prefix, program = test.folder / "prefix", test.folder / source.stem
    shutil.copytree(PROGRAMS / "static", prefix, dirs_exist_ok=True)
    found = os.environ | {"PKG_CONFIG_LIBDIR": str(prefix / "lib/pkgconfig")}
    run("cc", source, *run("pkg-config", "--cflags", "--libs", "driftway-audit", env=found).split(), "-o", program)
    return program


class LiveNetworkTest(NetworkTest):
    def test_the_static_library_picks_a_relay_with_only_the_runtimes(self):
        example = statically_linked(self, ROOT / "examples/pick_relay.c")
        needed = set(re.findall(r"NEEDED +lib(\S+)\.so", run("objdump", "-p", example)))
        self.assertLessEqual(needed, {"c", "m", "stdc++", "gcc_s"})
        symbols = run("nm", "--extern-only", "--defined-only", "-j", self.folder / "prefix/lib/libdriftway-audit.a")
        self.assertEqual([name for name in symbols.split() if not name.startswith("driftway")], [])
        run(statically_linked(self, ROOT / "tests/vectors/client/run.c"), cwd=ROOT / "tests/vectors/client")

        self.launch(4)
        listed = run(PROGRAM, "fetch", "--checkpoint", self.genesis, "--country", "DE", "--format", "ids").split()
        with self.genesis.open("rb") as genesis:
            self.assertIn(run(example, "DE", stdin=genesis).split()[0], listed)
        with self.genesis.open("rb") as genesis:
            self.assertIn("country leaves no relay", attempt(example, "IS", stdin=genesis).stderr)


class AppsTest(MirrorsTest):
    def test_the_static_librarys_http_gets_past_bad_mirrors_and_never_goes_around_a_proxy(self):
        example, asked = statically_linked(self, ROOT / "examples/verified_relays.c"), []

        def endless(head, piece):
            def answer(exchange):
                exchange.wfile.write(b"HTTP/1.1 200 OK\r\n" + head)
                while True:
                    exchange.wfile.write(piece)

            return self.serve(answer)

        def chunked(exchange):
            body = self.file(exchange.path.replace("latest", str(self.last)))
            head = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"
            return exchange.wfile.write(head + b"%x\r\n%s\r\n0\r\n\r\n" % (len(body), body))

        elsewhere = self.mirror(self.last, asked.append)
        bad = {
            "refused": "127.0.0.1:1",
            "no TLS": "https://127.0.0.1:1",
            "by address": "mirror.test:80",
            "header limit": endless(b"", b"X: y\r\n" * 1000),
            "body limit|longer than": endless(b"\r\n", bytes(1 << 16)),
            "answered 302": self.serve(lambda exchange: exchange.reply(b"", f"Location: {elsewhere}", status=302)),
        }
        for cause, url in bad.items():
            self.assertRegex(attempt(example, self.genesis, "DE", url, env=self.environment).stderr, cause)
        far = self.serve(asked.append, "10.0.0.1")  # Loopback is exempt.
        proxied = attempt(example, self.genesis, "DE", far, env=self.environment | {"ALL_PROXY": "127.0.0.1:9"})
        self.assertEqual(("Nothing was sent" in proxied.stderr, asked), (True, []))

        silent = self.serve(lambda _: time.sleep(PATIENCE_S))
        shown = run(example, self.genesis, "DE", *bad.values(), silent, self.serve(chunked), env=self.environment)
        listed = self.audit("fetch", "--checkpoint", self.genesis, "--from", self.honest, "--country", "DE")
        rows = list(csv.DictReader(listed.stdout.splitlines()))
        self.assertTrue(rows)
        self.assertEqual([line.split("\t")[0] for line in shown.splitlines()], [row["id"] for row in rows])

    def test_python_agrees_with_the_vectors(self):
        run("cmake", "--install", PROGRAMS, "--component", "python", "--prefix", self.folder / "site")
        environment = self.environment | {"PYTHONPATH": str(self.folder / "site")}
        run(sys.executable, "-B", ROOT / "tests/python/vectors.py", env=environment)

    def test_each_format_gives_a_block_one_share(self):
        fetch = ["fetch", "--checkpoint", self.genesis, "--from", self.honest, "--format"]
        rows = list(csv.DictReader(self.audit(*fetch, "csv").stdout.splitlines()))
        blocks = [row["address"].rpartition(".")[0] for row in rows]
        self.assertLess(len(set(blocks)), len(rows))
        weights = [1 / blocks.count(block) for block in blocks]
        self.assertEqual([float(row["weight"]) for row in rows], weights)
        self.assertEqual([row["weight"] for row in json.loads(self.audit(*fetch, "json").stdout)["relays"]], weights)
        features = json.loads(self.audit(*fetch, "geojson").stdout)["features"]
        self.assertEqual([each["properties"]["weight"] for each in features], weights)

    def test_an_expired_verdict_is_used_only_by_choice_with_its_age_and_for_a_day(self):
        out = self.folder / "list.json"
        fetch = ["fetch", "--checkpoint", self.genesis, "--from", self.honest, "--format", "json"]
        self.audit(*fetch, "--no-state", "--out", out)
        valid_s = datetime.fromisoformat(json.loads(out.read_text())["valid_until"]).timestamp() - self.closed_at
        self.set_clock(valid_s + 7200)
        self.assertIsNone(self.shown("--from", self.honest))
        self.assertIsNone(self.shown("--from", self.honest, "--allow-expired", 1))
        done = self.audit(*fetch, "--allow-expired", 2, "--out", out)
        self.assertIn("which expired 120 minutes ago", done.stderr)
        self.assertEqual(json.loads(out.read_text())["expired_for_s"], 7200)
        self.assertIsNone(self.shown("--from", self.honest))
        self.assertEqual(self.shown("--from", self.mirror(self.last - 1), "--allow-expired", 2), self.last)
        self.set_clock(valid_s + DAY_S + 1)
        self.assertIsNone(self.shown("--from", self.honest, "--allow-expired", 24))
        for hours in ("25", "", "-1", "1.5"):
            self.assertGreaterEqual(self.audit(*fetch, "--allow-expired", hours).returncode, 100)

    def pinned(self, *pins: object) -> Path:
        """A checkpoint of two years ago."""
        path = self.folder / f"pinned-{len(list(self.folder.glob('pinned-*')))}"
        make = ["checkpoint", "--genesis", self.genesis, "--node", self.honest, "--out", path, *pins]
        self.assertEqual(self.audit(*make).returncode, 0)
        old, file = self.checkpoint_of(1, days_old=730).read_bytes(), path.read_bytes()
        path.write_bytes(file[: file.index(old[:8])] + old)
        return path

    def https_mirrors(self, hosts: list[str]) -> list[str]:
        key, certificate = self.folder / "key", self.folder / "certificate"
        names = ["-subj", "/CN=mirror", "-addext", "subjectAltName=" + ",".join(f"IP:{host}" for host in hosts)]
        self.set_clock(-3600)
        made = ["req", "-x509", "-newkey", "ed25519", "-nodes", "-keyout", key, "-out", certificate, *names]
        run("openssl", *made, env=self.environment)
        self.set_clock(2)
        self.environment["SSL_CERT_FILE"] = str(certificate)
        tls, urls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), []
        tls.load_cert_chain(certificate, key)
        for host in hosts:
            urls.append(
                self.serve(
                    lambda exchange: exchange.reply(self.file(exchange.path.replace("latest", str(self.last)))), host
                ).replace("http", "https")
            )

            def accept_tls(accept=self.server.get_request):
                connection, address = accept()
                connection.settimeout(PATIENCE_S)
                return tls.wrap_socket(connection, server_side=True), address

            self.server.get_request = accept_tls
        return urls

    def test_a_checkpoint_of_two_years_ago_renews_itself_from_its_hosts(self):
        hosts, gone = self.https_mirrors(["127.0.0.2", "127.0.0.3"]), "https://127.0.0.4:1"
        self.assertIsNone(self.shown("--from", *hosts, checkpoint=self.pinned()))
        self.assertIsNone(self.shown("--from", self.honest, checkpoint=self.pinned("--renew-from", gone, hosts[0])))
        old = self.pinned("--renew-from", gone, *hosts, "--mirror", hosts[0])
        self.assertIsNone(self.shown(checkpoint=old, SSL_CERT_FILE=""))
        first, second = (self.audit("fetch", "--checkpoint", old) for _ in range(2))
        self.assertEqual([(done.returncode, "renewed" in done.stderr) for done in (first, second)], [(0, 1), (0, 0)])

        make = ["checkpoint", "--genesis", self.genesis, "--node", self.honest, "--out", self.folder / "refused"]
        young = self.folder / "young"
        self.audit(*make[:-1], young, "--mirror", hosts[0])
        self.assertIn(
            "relay-0", run(sys.executable, ROOT / "examples/verify.py", young, self.honest, env=self.environment)
        )
        self.assertIn("https://", self.audit(*make, "--renew-from", self.honest).stderr)
        self.assertIn("same domain", self.audit(*make, "--renew-from", hosts[0], hosts[0] + "/x").stderr)
        self.assertFalse((self.folder / "refused").exists())

    def test_a_checkpoint_of_two_years_ago_renews_itself_from_its_vendors_key(self):
        signed = self.folder / "signed"
        site = self.serve(lambda exchange: exchange.reply(signed.read_bytes())) + "/checkpoint.signed"
        keys = {name: re.findall("[0-9a-f]{64}", run(PROGRAM, "keygen", self.folder / name))[0] for name in "ab"}
        old = self.pinned("--renew-from", site, "--renew-key", keys["a"])
        make = ["checkpoint", "--genesis", self.genesis, "--node", self.honest, "--out", signed, "--sign"]
        for name, epoch in (("b", None), ("a", self.last)):
            self.assertIn(keys[name], self.audit(*make, self.folder / name).stderr)
            self.assertEqual(self.shown("--from", self.honest, checkpoint=old), epoch)
        blocked = ["--renew-from", "http://vendor.example/x", "--renew-key", keys["a"], "--mirror", "https://m.example"]
        self.assertIn("for browsers", self.audit(*make[:-1], *blocked).stderr)
        self.assertIn("only serves to renew", self.audit("fetch", "--checkpoint", signed).stderr)


if __name__ == "__main__":
    unittest.main()

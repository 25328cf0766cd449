"""The packages' READMEs against a live network.

PROGRAM is driftway-audit. First run `tools/check-npm out/npm` and `tools/check-crate out/crate`.
"""

import json
import re
import shutil
import socket
import subprocess
import sys
import time
import unittest
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "operator"))
from operators import DOCS, PATIENCE_S, Operator, OperatorTest, run  # noqa: E402

NPM_PROJECT, CRATE_EXAMPLE = DOCS.parent / "out/npm", DOCS.parent / "out/crate"
NAMES = ("ada", "ben", "cy", "dee")
MIRROR_PORT, APP_PORT = 17443, 17444


class Live(OperatorTest):
    def test_each_package_picks_a_relay(self) -> None:
        founders = self.found(*NAMES)
        for founder in founders:
            founder.start("--new")
        node = founders[0]
        node.wait_for("/v1/status", lambda status: (status["last_complete"] or 0) >= 2)
        for name, command in (("node", ["node", NPM_PROJECT / "example.js"]), ("rust", [CRATE_EXAMPLE / "example"])):
            with self.subTest(name):
                folder = self.folder / name
                folder.mkdir()
                shutil.copy(self.genesis, folder / "checkpoint.bin")
                for _ in ("from the genesis", "from the state"):
                    printed = subprocess.check_output(command, cwd=folder, text=True, timeout=PATIENCE_S)
                    picked = founders[NAMES.index(printed.split()[0])]
                    self.assertRegex(printed, rf"\[\W*{re.escape(picked.address)}\W*\]")
                self.assertIn(b"ben", run("fetch", "--state", folder / "driftway.state", "--format", "ids"))
        with self.subTest("browser"):
            self.browse(node)

    def browse(self, node: Operator) -> None:
        mirror, app = (f"https://{node.address}:{port}" for port in (MIRROR_PORT, APP_PORT))
        site = self.folder / "site"
        shutil.copytree(NPM_PROJECT / "node_modules/driftway-audit/dist", site / "dist")
        (site / "index.html").write_text('<!doctype html><link rel="icon" href="data:,">')
        source = ["--genesis", self.genesis, "--node", node.public_url]
        run("checkpoint", *source, "--mirror", mirror, "--out", site / "checkpoint.bin")
        self.start_nginx(node)

        command = ["node", NPM_PROJECT / "in-browser.js", f"{app}/"]
        seen = json.loads(subprocess.check_output(command, timeout=PATIENCE_S))
        self.assertIn(seen["picked"], NAMES)
        self.assertIn(seen["pickedFromState"], NAMES)
        elsewhere = [request for request in seen["requests"] if not request["url"].startswith(f"{app}/")]
        self.assertTrue(elsewhere)
        for request in elsewhere:
            self.assertTrue(request["url"].startswith(f"{mirror}/v1/"), request)
            self.assertFalse({"cookie", "referer", "if-none-match"} & request["headers"].keys(), request)

    def start_nginx(self, node: Operator) -> None:
        """With the manual's mirror, and beside it the app's site, whose cookie a browser would send to that too."""
        key = ["-newkey", "rsa:2048", "-nodes", "-keyout", "privkey.pem", "-out", "fullchain.pem", "-subj", "/CN=test"]
        subprocess.run(["openssl", "req", "-x509", *key], cwd=self.folder, check=True, capture_output=True)
        proxy, *_, for_browsers = re.findall(r"(?s)```\w*\n(.*?)```", (DOCS / "mirrors.md").read_text())
        recipe = proxy.replace("listen 80;", for_browsers)
        for old, new in {
            "/var/cache/nginx": "cache",
            "listen 443": f"listen {node.address}:{MIRROR_PORT}",
            "listen [::]:80;": "",
            "listen [::]:443 ssl;": "",
            "/etc/letsencrypt/live/mirror.example.org/": "",
            "http://127.0.0.1:7401": node.public_url,
        }.items():
            self.assertIn(old, recipe)
            recipe = recipe.replace(old, new)
        temporary = "".join(f"{kind}_temp_path temp;" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        (self.folder / "nginx.conf").write_text(
            f"daemon off; master_process off; user root; pid pid; events {{}} http {{ access_log off; {temporary}"
            f"{recipe} server {{ listen {node.address}:{APP_PORT} ssl; root site; add_header Set-Cookie who=me;"
            "ssl_certificate fullchain.pem; ssl_certificate_key privkey.pem;"
            "types { text/html html; text/javascript js; } } }"
        )
        nginx = self.enterContext(subprocess.Popen(["nginx", "-p", self.folder, "-e", "log", "-c", "nginx.conf"]))
        self.addCleanup(nginx.terminate)
        while nginx.poll() is None:
            with socket.socket() as probe:
                if probe.connect_ex((node.address, APP_PORT)) == 0:
                    return
            time.sleep(0.05)
        self.fail((self.folder / "log").read_text())


if __name__ == "__main__":
    unittest.main()

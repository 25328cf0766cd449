"""docs/auditing.md against a live network: the command `explain`, and the page in a browser (web/test)."""

import http.server
import json
import os
import shutil
import subprocess
import threading
import time
import unittest
from pathlib import Path

from operators import LOCAL_PORT, PUBLIC_PORT, SEED, Operator, OperatorTest, failure, run

BROWSER_TESTS = Path(os.environ["BROWSER_TESTS"])
HOSTILE_ID = '<img src=x onerror="alert(1)"> &amp; #?%41+`'


class Page(OperatorTest):
    def test_a_network_explains_itself(self) -> None:
        ada, ben, *others, absent = self.found("ada", "ben", "cy", HOSTILE_ID, "absent")
        ben.edit("public_page = false", "public_page = true")
        for founder in (ada, ben, *others):
            founder.start("--new")
        ada.wait_for("/v1/epochs/latest/explanation?relay=ben", lambda answer: len(answer["history"]) >= 2)
        ben.wait_for("/v1/status", lambda status: status["last_complete"])
        with self.subTest("explain"):
            self.explain(ada, ben, absent)
        with self.subTest("preview"):
            self.preview(ada)
        with self.subTest("browser"):
            setting = {
                "PUBLIC_PAGE": f"{ben.public_url}/",
                "PAGE": f"http://{ada.address}:{LOCAL_PORT}/",
                "HOSTILE_ID": HOSTILE_ID,
            }
            subprocess.run(["node", BROWSER_TESTS / "page.test.js"], env=os.environ | setting, check=True)

    def test_the_page_checks_the_seal_through_a_mirror_that_lies(self) -> None:
        *founders, _ = self.found("ada", "ben", "cy", "dee", "absent")
        for founder in founders:
            founder.start("--new")
        founders[0].wait_for("/v1/status", lambda status: (status["last_complete"] or 0) >= 4)
        setting = os.environ | {"PAGE": f"http://{founders[0].address}:{LOCAL_PORT}/"}
        subprocess.run(["node", BROWSER_TESTS / "seal.test.js"], env=setting, check=True)

    def preview(self, ada: Operator) -> None:
        ask = ["preview", "--node", ada.public_url, "--lat", "50.1", "--lon", "8.7"]
        bases = [relay["basis"] for relay in ada.json("/v1/epochs/latest/verdict.json")["relays"]]
        self.assertEqual(bases.count("own-town"), 4)  # Too few for a proof, so they hide no newcomer.
        self.assertRegex(
            " ".join(run(*ask).decode().split()),
            r'Germany.*Likely verified.*be own-town.*likely offer.*4 within 100 km.*DE "ben"',
        )
        self.assertEqual(json.loads(run(*ask, "--line", "60", "--format", "json"))["status"], "unverified")
        self.assertRegex(run(*ask, "--format", "csv").decode(), r"(?s)^epoch,.*,DE,50.1,8.7,0.3,verified,.*,ben,DE,0,")
        self.assertRegex(run(*ask[:3], "--lat", "49.6", "--lon", "6.1").decode(), r"LU`\s+would\s+likely\s+offer")
        self.assertIn("is not in Iceland", failure(*ask, "--country", "IS"))

    def explain(self, ada: Operator, ben: Operator, absent: Operator) -> None:
        own = ["--config", ada.config]
        self.assertRegex(run("explain", "ada", *own).decode(), r'(?s)- Verified.*for +DE "ben".*History.*Nothing needs')
        self.assertRegex(run("explain", absent.name, *own).decode(), r"(?s)Unverified.*holds no report.*UDP.*doctor")
        self.assertRegex(run("explain", f"{ben.address}:9001", *own).decode(), r'^Relay "ben"')
        self.assertIn("unverified since epoch 1", " ".join(run("explain", absent.name, *own).decode().split()))
        self.assertIn("Not enrolled", run("explain", "nobody", *own).decode())
        self.assertIn("too few measurements", run("explain", "ada", "--epoch", 0, *own).decode())
        self.assertIn("not final", failure("explain", "ada", "--epoch", 1_000_000, *own))

        answer = json.loads(run("explain", HOSTILE_ID, "--json", "--node", ben.public_url))
        self.assertEqual(answer["finding"]["id"], HOSTILE_ID)
        self.assertIn(b'Relay "ada"', run("explain", "ada", "--node", ada.public_url))
        self.assertEqual(ada.request("/", port=PUBLIC_PORT)[0].status, 404)

    def test_a_new_network_under_an_open_page(self) -> None:
        ada, ben, *_ = self.found("ada", "ben", "cy", "dee")
        for founder in self.operators:
            founder.start("--new")
        ada.wait_for("/v1/status", lambda status: status["last_complete"])
        setting = os.environ | {"PAGE": f"http://{ada.address}:{LOCAL_PORT}/"}
        browser = subprocess.Popen(["node", BROWSER_TESTS / "new_network.test.js"], env=setting, stdout=subprocess.PIPE)
        self.addCleanup(self.enterContext(browser).terminate)
        self.assertEqual(browser.stdout and browser.stdout.readline(), b"open\n")

        for founder in self.operators:
            founder.stop()
        successor = self.folder / "successor.bin"
        timing = ["--epoch-seconds", 4, "--first-close", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())]
        requests = [founder.folder / "request.csv" for founder in (ada, ben)]
        run("genesis", *requests, "--network", "trial", "--seed", SEED, "--out", successor, *timing)
        for survivor in (ada, ben):
            shutil.copy(successor, survivor.folder / "genesis.bin")
            survivor.data.rename(survivor.folder / "old-data")
            survivor.start("--new")
        self.assertEqual(browser.wait(), 0)

    def test_a_strangers_node_cannot_write_to_the_terminal(self) -> None:
        answer = {"id": "x", "epoch": 1, "closed_at_ms": 0, "witnesses": [], "history": [], "advice": []}
        bodies = [json.dumps(answer | {"summary": ["a\x1b[2Jb\x9b2J"]}), "{}"]

        class Stranger(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + bodies.pop(0).encode())

        server = self.enterContext(http.server.HTTPServer(("127.0.0.1", 0), Stranger))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        command = ["explain", "x", "--node", f"http://127.0.0.1:{server.server_port}"]
        self.assertIn("a?[2Jb?2J", run(*command).decode())
        self.assertIn("did not answer as", failure(*command))


if __name__ == "__main__":
    unittest.main()

"""docs/launch.md, docs/operating.md and docs/clients.md, followed with real processes."""

import functools
import http.server
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
import unittest
from typing import Any

from operators import DOCS, PATIENCE_S, Operator, OperatorTest, failure, run


def verified(verdict: Any) -> set[str]:
    return {relay["id"] for relay in verdict["relays"] if relay["status"] == "verified"}


class WalkThrough(OperatorTest):
    def test_a_networks_first_days(self) -> None:
        ada, ben, cy, dee = self.launch()
        self.audit(ada, ben)
        self.fetch_through_a_mirror(ada)
        self.crash_and_return(cy)
        self.recover_from_damage(dee)
        self.join_and_leave(ada)
        self.agree_and_shut_down([ada, ben, cy, dee])

    def launch(self) -> list[Operator]:
        founders = self.found("ada", "ben", "cy", "dee")
        ada = founders[0]
        self.assertIn("--new", failure("node", "--config", ada.config))
        self.assertIn("FAIL  peers", failure("doctor", "--config", ada.config))
        run("node", "--config", ada.config, "--new", "--prepare-only")
        for founder in founders:
            founder.start(*([] if founder is ada else ["--new"]))
        ada.wait_for("/v1/epochs/latest/verdict.json", lambda verdict: len(verified(verdict)) == 4)
        ada.wait_for("/v1/relays", lambda answer: answer["relays"][0]["health"] == "verified")
        # The second term's committee is drawn before anybody has reported, so it has only three of the four.
        ada.wait_for("/v1/status", lambda status: status["epoch"] >= 4)

        self.assertIn("another node is using", failure("node", "--config", ada.config))
        self.assertRegex(run("status", "--config", ada.config).decode(), r'(?s)seats +1; voting.*"ada": verified')
        report = run("doctor", "--config", ada.config, "--node", founders[1].public_url).decode()
        self.assertRegex(report, r'(?s)ok +clock.*ok +ports.*3 of 3 tried.*ok +claim of "ada": verified')
        return founders

    def audit(self, ada: Operator, ben: Operator) -> None:
        for operator in (ada, ben):
            operator.wait_for("/v1/epochs/2", lambda epoch: epoch["final"])
        served = ada.request("/v1/epochs/2/verdict")[1]
        self.assertEqual(run("recompute", "--genesis", self.genesis, "--data", ben.data, "--epoch", 2), served)

        drawn = ada.json("/v1/epochs/2/partners?relay=ben")
        self.assertEqual(drawn["relay"], 1)
        self.assertEqual(
            [f"{each['id']},{each['key']},{each['address']}" for each in drawn["partners"]],
            [each.directory_row for each in self.operators if each is not ben],
        )
        self.assertEqual(ada.json("/v1/epochs/2/partners?relay=nobody")["error"]["field"], "relay")

        export = self.folder / "epoch.bin"
        run("export", "--genesis", self.genesis, "--node", ben.public_url, "--epoch", 2, "--out", export)
        check = ["recompute", "--genesis", self.genesis, "--file", export]
        self.assertEqual(run(*check), served)
        self.assertEqual(run(*check, "--format", "csv"), ada.request("/v1/epochs/2/verdict.csv")[1])
        self.assertIn("it holds epoch 2", failure(*check, "--epoch", 1))
        altered = bytearray(export.read_bytes())
        altered[-1] ^= 1
        export.write_bytes(altered)
        self.assertIn("fails the check", failure(*check))

    def fetch_through_a_mirror(self, operator: Operator) -> None:
        root = self.folder / "mirror"
        root.mkdir()
        handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=str(root))
        server = self.enterContext(http.server.HTTPServer(("127.0.0.1", 0), handler))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        (recipe,) = re.findall(r"(?s)# Mirrors.*?```sh\n(.*?)```", (DOCS / "mirrors.md").read_text())
        subprocess.run(["sh", "-ec", recipe], cwd=root, env=os.environ | {"node": operator.public_url}, check=True)

        mirror = f"http://127.0.0.1:{server.server_port}"
        fetch = ["fetch", "--checkpoint", self.genesis, "--no-state", "--all", "--from", mirror]
        self.assertIn(b"\nada,", run(*fetch, "--country", "DE"))
        self.assertIn("--not-in leaves no relay", failure(*fetch, "--not-in", "DE"))
        for file in (root / "v1/epochs/latest/refresh/new", root / "v1/epochs/latest/bundle"):
            altered = bytearray(file.read_bytes())
            altered[100] ^= 1
            file.write_bytes(altered)
        self.assertIn("passed over", failure(*fetch))
        self.assertIn(b"\nada,", run(*fetch, "--from", operator.public_url))

    def crash_and_return(self, operator: Operator) -> None:
        operator.stop(signal.SIGKILL)
        copy = shutil.copytree(operator.data, self.folder / "copy")
        run("recompute", "--genesis", self.genesis, "--data", copy, "--epoch", 0)
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
            systemd.bind(str(self.folder / "notify"))
            systemd.settimeout(PATIENCE_S)
            operator.start(NOTIFY_SOCKET=systemd.getsockname())
            self.assertEqual(systemd.recv(100), b"READY=1")
        self.assertEqual(operator.request("/v1/status")[0].status, 200)
        operator.wait_for("/v1/status", lambda status: status["voting"])

    def recover_from_damage(self, operator: Operator) -> None:
        self.assertEqual(operator.stop(), 0)
        with (operator.data / "log.sqlite").open("r+b") as store:
            store.write(b"a bad sector")
        self.assertIn("--recover", failure("node", "--config", operator.config))
        self.assertIn("FAIL  store", failure("doctor", "--config", operator.config))
        operator.start("--recover")
        self.assertFalse(operator.wait_for("/v1/status", lambda status: status["caught_up"])["voting"])
        self.assertTrue((operator.data / "damaged-1/log.sqlite").read_bytes().startswith(b"a bad sector"))
        operator.wait_for("/v1/status", lambda status: status["voting"])

    def join_and_leave(self, witness: Operator) -> None:
        eve = self.enlist("eve")
        eve.start("--new")
        witness.wait_for("/v1/epochs/latest/verdict.json", lambda verdict: "eve" in verified(verdict))
        eve.stop()
        eve.edit("leaving = false", "leaving = true")
        eve.start()
        witness.wait_for("/v1/status", lambda status: status["roster_size"] == 4)

    def agree_and_shut_down(self, operators: list[Operator]) -> None:
        last = operators[0].json("/v1/status")["last_complete"]
        for epoch in range(last + 1):
            answers = [each.wait_for(f"/v1/epochs/{epoch}", lambda found: found["final"]) for each in operators]
            self.assertEqual(len({answer["verdict"] for answer in answers}), 1)
        self.assertEqual([operator.stop() for operator in operators], [0] * len(operators))


if __name__ == "__main__":
    unittest.main()

"""Commands that ask a node: a stranger's, one that is behind, and one that runs as another user."""

import csv
import http.server
import json
import os
import subprocess
import threading
import unittest

from operators import LOCAL_PORT, OperatorTest, attempt, failure, run

NOBODY = 65534


class Asking(OperatorTest):
    def test_any_node_explains_and_one_that_is_behind_gives_what_it_holds(self) -> None:
        ada, ben, _ = founders = self.found("ada", "ben", "cy", valid_epochs=1000)
        for founder in founders:
            founder.start("--new")
        for founder in founders:
            founder.wait_for("/v1/status", lambda status: status["last_complete"])
        for source in (["--node", ben.public_url], ["--checkpoint", self.genesis]):
            for name in ("ada", ada.address):
                self.assertEqual(json.loads(run("explain", name, "--json", *source))["finding"]["id"], "ada")
        for name, witnesses in [("ada", ["ben", "cy"]), ("nobody", [""])]:
            table = run("explain", name, "--format", "csv", "--node", ben.public_url).decode()
            rows = list(csv.DictReader(table.splitlines()))
            self.assertEqual(sorted((row["id"], row["witness"]) for row in rows), [(name, each) for each in witnesses])
            self.assertEqual(rows[0]["status"] == "not-enrolled", name == "nobody")

        for founder in founders:
            founder.stop()
        self.assertIn("give --node or --checkpoint", failure("explain", "ada", "--config", ada.config))
        ada.start()
        held = ada.wait_for("/v1/status", lambda status: status["time_ms"] > status["closes_at_ms"])["last_complete"]
        self.assertEqual(ada.request("/v1/epochs/latest/seal")[0].status, 503)
        log = ["--genesis", self.genesis, "--node", ada.public_url]
        for command in (
            ["explain", "ada", "--config", ada.config],
            ["explain", "ada", "--node", ada.public_url],
            ["export", *log, "--out", self.folder / "epoch"],
            ["recompute", *log, "--format", "summary"],
        ):
            with self.subTest(command[0]):
                done = attempt(*command)
                self.assertEqual(done.returncode, 0, done.stderr)
                self.assertIn(b"the newest epoch that it holds", done.stderr)
                self.assertRegex(done.stdout.decode(), rf"epoch +{held}\b")

    def test_nodes_that_are_all_closing_an_epoch_are_waited_for(self) -> None:
        ada, *_ = founders = self.found("ada", "ben", "cy")
        for founder in founders:
            founder.start("--new")
        epoch = ada.wait_for("/v1/status", lambda status: status["last_complete"])["last_complete"]
        refusals: list[bytes] = []

        class Closing(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.wfile.write(refusals.pop() if refusals else b"HTTP/1.0 200 -\r\n\r\n" + ada.request(self.path)[1])

        server = self.enterContext(http.server.HTTPServer(("127.0.0.1", 0), Closing))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        node = f"127.0.0.1:{server.server_port}"
        ada.edit(f"{ada.address}:{LOCAL_PORT}", node)
        for question in (["explain", "ada"], ["preview", "--lat", "50.1", "--lon", "8.7"]):
            for source in (["--config", str(ada.config)], ["--node", node], ["--node", node, "--node", node]):
                with self.subTest(question=question[0], source=source):
                    refusals[:] = [b"HTTP/1.0 503 -\r\nRetry-After: 1\r\n\r\n"] * 3
                    self.assertIn(f"in epoch {epoch}", run(*question, *source, "--epoch", epoch).decode())

    @unittest.skipUnless(os.geteuid() == 0, "it gives a folder to another user")
    def test_doctor_never_advises_shutting_the_nodes_user_out_of_its_key(self) -> None:
        ada, *_ = self.found("ada", "ben", "cy")
        key = ada.folder / "relay.key"

        def doctor() -> str:
            return attempt("doctor", "--config", ada.config).stdout.decode()

        subprocess.run(["setfacl", "-m", f"u:{NOBODY}:r", key], check=True)
        self.assertNotIn("open to users", doctor())
        ada.data.mkdir()
        self.assertIn(f"setfacl -m u:{NOBODY}:- ", doctor())  # The node is root's, so that user is a stranger.
        subprocess.run(["setfacl", "-m", f"u:{NOBODY}:rx", ada.data], check=True)
        self.assertIn(f"setfacl -m u:{NOBODY}:- ", doctor())  # It could only make backups.
        subprocess.run(["setfacl", "-m", f"u:{NOBODY}:rwx", ada.data], check=True)
        self.assertNotIn("open to users", doctor())
        subprocess.run(["setfacl", "-b", ada.data], check=True)
        os.chown(ada.data, NOBODY, NOBODY)
        self.assertNotIn("open to users", doctor())
        subprocess.run(["setfacl", "-m", "u:4321:r,o::r", key], check=True)
        self.assertIn("run setfacl -m o::-,u:4321:- ", doctor())
        subprocess.run(["setfacl", "-m", "o::-,u:4321:-", key], check=True)
        self.assertNotIn("open to users", doctor())


if __name__ == "__main__":
    unittest.main()

"""The program under limits on tasks, behind a cache, and as the source of a static mirror."""

import http.server
import os
import re
import shutil
import stat
import subprocess
import threading
import time
import unittest
from email.utils import formatdate

from operators import DOCS, PATIENCE_S, PROGRAM, OperatorTest, attempt, run

STRANGER = 54_321  # Root is exempt from limits on tasks.


class Surroundings(OperatorTest):
    def serve(self, handler):
        server = self.enterContext(http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}"

    def test_a_node_names_a_limit_on_tasks_and_needs_no_more_once_it_runs(self) -> None:
        (ada,) = self.found("ada")
        program = shutil.copy(PROGRAM, self.folder)
        user = STRANGER if os.geteuid() == 0 else None
        if user:
            subprocess.run(["chown", "-R", str(user), self.folder], check=True)
        node = [program, "node", "--config", ada.config, "--new"]
        refused = subprocess.run(
            ["prlimit", "--nproc=1", *node], user=user, capture_output=True, timeout=PATIENCE_S, check=False
        )
        self.assertIn(b"limit on tasks", refused.stderr)

        with ada.log.open("ab") as log:
            ada.process = subprocess.Popen(node, user=user, stderr=log)
        epoch = ada.wait_for("/v1/status", bool)["epoch"]
        lower = ["prlimit", "--nproc=1", f"--pid={ada.process.pid}"]
        subprocess.run(lower, user=user, check=True)
        ada.wait_for("/v1/status", lambda status: status["epoch"] >= epoch + 2)

    def test_doctor_does_not_take_the_date_of_a_stored_answer_for_the_time(self) -> None:
        (ada,) = self.found("ada")
        asked = set()

        class Cache(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                age_s = 25 if self.path in asked else 0
                asked.add(self.path)
                self.wfile.write(
                    f"HTTP/1.0 200 OK\r\nDate: {formatdate(time.time() - age_s, usegmt=True)}\r\n\r\n".encode()
                )

        cache = self.serve(Cache)
        for _ in range(2):
            self.assertRegex(attempt("doctor", "--config", ada.config, "--node", cache).stdout.decode(), "ok +clock")

    def test_the_recipe_for_a_static_mirror_makes_one_that_another_user_can_serve(self) -> None:
        founders = self.found("ada", "ben", "cy")
        for founder in founders:
            founder.start("--new")
        founders[0].wait_for("/v1/epochs/latest", bool)
        recipe = re.search(r"(?s)static web server.*?```sh\n(.*?)```", (DOCS / "mirrors.md").read_text())[1]
        root = self.folder / "www"
        root.mkdir()
        environment = os.environ | {"node": founders[0].public_url, "no_proxy": "*"}
        subprocess.run(["sh", "-c", recipe], cwd=root, env=environment, umask=0o077, check=True)
        for path in root.rglob("*"):
            needed = stat.S_IROTH | (stat.S_IXOTH if path.is_dir() else 0)
            self.assertEqual(path.stat().st_mode & needed, needed, path)
        mirror = self.serve(lambda *request: http.server.SimpleHTTPRequestHandler(*request, directory=root))
        latest = root / "v1/epochs/latest"
        steps = founders[0].json("/v1/epochs/latest/refresh/none")["error"]["cause"].removeprefix("the steps are ")
        self.assertCountEqual([path.name for path in (latest / "refresh").iterdir()], steps.split(", "))
        for unused in (latest / "refresh", latest / "bundle"):  # Clients of 0.3.0 need the second.
            hidden = unused.rename(root / "hidden")
            run("fetch", "--checkpoint", self.genesis, "--no-state", "--from", mirror)
            hidden.rename(unused)


if __name__ == "__main__":
    unittest.main()

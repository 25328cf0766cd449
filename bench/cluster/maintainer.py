"""The directory's maintainer in a run that was planned with --restart-at. It runs until it is killed.

Usage: maintainer.py PROGRAMS HOME HISTORY, where HOME is the folder that `driftway-lab prepare` made for its own node.

It serves the directory, and at the planned time gives the command of docs/restart.md. If that refuses, it tries again
as a person would, and the history check then fails the run.
"""

import json
import re
import sys
import threading
import time
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import urlsplit

sys.path.append(str(Path(__file__).parents[2] / "lab/history"))
from record import Clients, Record

BETWEEN_TRIES_S = 5


class Site(ThreadingHTTPServer):
    request_queue_size = 1024
    folder: Path


class Visit(BaseHTTPRequestHandler):
    """It takes ranges, since nodes keep asking for an edition's first line."""

    server: Site

    def do_GET(self) -> None:
        file = self.server.folder / Path(self.path).name
        if not file.is_file():
            self.send_error(HTTPStatus.NOT_FOUND)
            return
        start = re.fullmatch(r"bytes=0-(\d+)", self.headers.get("Range", ""))
        with file.open("rb") as content:
            body = content.read(int(start[1]) + 1 if start else -1)
        self.send_response(HTTPStatus.PARTIAL_CONTENT if start else HTTPStatus.OK)
        if start:
            self.send_header("Content-Range", f"bytes 0-{len(body) - 1}/{file.stat().st_size}")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_: object) -> None:
        pass


def main() -> None:
    programs, home, history = map(Path, sys.argv[1:])
    maintainer = json.loads((home / "cast.json").read_text())["maintainer"]
    url = urlsplit(maintainer["url"])
    site = Site((url.hostname, url.port), Visit)
    site.folder = home / "site"
    threading.Thread(target=site.serve_forever).start()

    node = maintainer["node"]
    person = Clients(home, node, programs.resolve(), Record(history, node, digests_only=False))
    plan, published = person.plan, site.folder / "directory.csv.restart"
    time.sleep(max(0, plan["first_close_ms"] / 1000 + plan["loss"]["restart_at"] * plan["epoch_seconds"] - time.time()))
    words = ["--config", home / "node.toml", "--key", home / "directory.key", "--out", published]
    while not published.exists():
        person.run("restart", "driftway-audit", *words)
        time.sleep(BETWEEN_TRIES_S)


if __name__ == "__main__":
    main()

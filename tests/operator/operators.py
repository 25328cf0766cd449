"""Operators who run the real program, each at a loopback address of their own."""

import http.client
import json
import os
import random
import shutil
import subprocess
import tempfile
import time
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import Any

PROGRAM = os.environ["PROGRAM"]
DOCS = Path(__file__).resolve().parents[2] / "docs"
SEED = "5e" * 32
PATIENCE_S = 120
PEER_PORT, PUBLIC_PORT, LOCAL_PORT = 17400, 17401, 17402


def attempt(*arguments: object) -> subprocess.CompletedProcess[bytes]:
    return subprocess.run([PROGRAM, *map(str, arguments)], capture_output=True, timeout=PATIENCE_S, check=False)


def run(*arguments: object) -> bytes:
    done = attempt(*arguments)
    assert done.returncode == 0, (done.stdout + done.stderr).decode()
    return done.stdout


def failure(*arguments: object) -> str:
    done = attempt(*arguments)
    assert done.returncode > 0, f"exit status {done.returncode}: {done.stderr.decode()}"
    return (done.stdout + done.stderr).decode()


class Operator:
    def __init__(self, parent: Path, name: str, *options: object) -> None:
        self.name = name
        self.address = f"127.{random.randrange(128, 256)}.{random.randrange(256)}.{random.randrange(1, 255)}"
        self.folder = parent / f"{name}'s node"
        self.config = self.folder / "node.toml"
        self.data = self.folder / "data"
        self.log = self.folder / "log"
        self.public_url = f"http://{self.address}:{PUBLIC_PORT}"
        self.process: subprocess.Popen[bytes] | None = None
        claim = ["--id", name, "--address", self.address, "--country", "DE", "--lat", "50.11", "--lon", "8.68"]
        ports = ["--port", PEER_PORT, "--public-http-port", PUBLIC_PORT, "--local-http-port", LOCAL_PORT]
        self.directory_row = run("init", "--dir", self.folder, *claim, *ports, *options).decode().splitlines()[1]
        self.edit("127.0.0.1:", f"{self.address}:")

    def edit(self, old: str, new: str) -> None:
        text = self.config.read_text()
        assert old in text
        self.config.write_text(text.replace(old, new))

    def start(self, *options: str, **environment: str) -> None:
        with self.log.open("ab") as log:
            command = [PROGRAM, "node", "--config", str(self.config), *options]
            self.process = subprocess.Popen(command, stderr=log, env=os.environ | environment)

    def stop(self, signal: int = 15) -> int | None:
        if self.process is None:
            return None
        self.process.send_signal(signal)
        return self.process.wait(PATIENCE_S)

    def request(
        self, path: str, method: str = "GET", port: int = LOCAL_PORT, **options: Any
    ) -> tuple[http.client.HTTPResponse, bytes]:
        connection = http.client.HTTPConnection(self.address, port, timeout=PATIENCE_S)
        try:
            connection.request(method, path, **options)
            response = connection.getresponse()
            return response, response.read()
        finally:
            connection.close()

    def json(self, path: str) -> Any:
        return json.loads(self.request(path)[1])

    def wait_for(self, path: str, holds: Callable[[Any], object]) -> Any:
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline and self.process and self.process.poll() is None:
            try:
                answer = self.json(path)
                if "error" not in answer and holds(answer):
                    return answer
            except ConnectionError:
                pass
            time.sleep(0.05)
        raise AssertionError(f"{self.name} never gave the expected {path}:\n{self.log.read_text()}")


class OperatorTest(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.genesis = self.folder / "genesis.bin"
        self.operators: list[Operator] = []

    def enlist(self, name: str, *options: object) -> Operator:
        """Runs init, and hands everyone a directory with the new row in it."""
        operator = Operator(self.folder, name, *options)
        self.addCleanup(operator.stop, 9)
        self.operators.append(operator)
        rows = ["id,key,address", *(each.directory_row for each in self.operators)]
        for each in self.operators:
            (each.folder / "directory.csv").write_text("\n".join(rows) + "\n")
        if self.genesis.exists():
            shutil.copy(self.genesis, operator.folder)
        return operator

    def found(self, *names: str, valid_epochs: int = 6, most_changes: int = 128) -> list[Operator]:
        founders = [self.enlist(name, "--network", "trial") for name in names]
        requests = [founder.folder / "request.csv" for founder in founders]
        timing = ["--epoch-seconds", 4, "--term-epochs", 2, "--valid-epochs", valid_epochs]
        timing += ["--first-close", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())]
        options = ["--most-changes", most_changes, *timing]
        run("genesis", *requests, "--network", "trial", "--seed", SEED, "--out", self.genesis, *options)
        for founder in founders:
            shutil.copy(self.genesis, founder.folder)
        return founders

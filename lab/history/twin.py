"""A run's own log, judged again without its faults. twin.h says how."""

import json
import subprocess
import tempfile
from itertools import count, takewhile
from pathlib import Path
from typing import NamedTuple

from history import Unusable
from ledger import Ledger

Verified = dict[int, set[int]]  # By epoch, the founders that a twin verifies.


class Twin(NamedTuple):
    programs: Path
    home: Path  # Any node's folder.
    own_pairs: bool = False

    def judge(self, ledger: Ledger, first_fault: int, draw: int = 0) -> Verified:
        blocks = {each.epoch: ledger.history.bodies[each.body] for each in ledger.distinct("block")}
        epochs = takewhile(lambda epoch: epoch in blocks and epoch in ledger.statements, count())
        log = [{"block": blocks[epoch].hex(), "beacon": ledger.statements[epoch].beacon.hex()} for epoch in epochs]
        with tempfile.NamedTemporaryFile("w") as file:
            json.dump(log, file)
            file.flush()
            command = [self.programs / "driftway-lab", "twin", "--home", self.home, "--log", file.name]
            command += ["--first-fault", first_fault, "--draw", draw]
            command += ["--own-pairs"] if self.own_pairs else []
            done = subprocess.run(list(map(str, command)), capture_output=True, text=True, check=False)
        if done.returncode:
            raise Unusable(f"the run has no twin: {done.stderr.strip()}")
        return {each["epoch"]: set(each["verified"]) for each in json.loads(done.stdout)}

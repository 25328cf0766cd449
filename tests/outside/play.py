"""play.py SCENARIO SEED FOLDER: runs one scenario, and leaves its record there. `run` gives it its namespaces."""

import os
import sys
import time
from pathlib import Path

from clients import Clients
from nodes import Node, Nodes
from plays import PLAYS


def main(name: str, seed: int, folder: Path) -> None:
    steps, shape = PLAYS[name]
    released = os.environ.get("BRIDGE_PROGRAMS" if name == "old-genesis" else "RELEASED_PROGRAMS")
    os.chdir(folder)
    began = time.time()
    net = Nodes(folder, shape, seed, Path(released) / "driftway-audit" if released else None)
    net.calm.set()
    clients = Clients(net)

    def play() -> None:
        time.sleep(3 * shape.epoch_s)
        for _ in steps(net):
            if not net.settle():
                return

    net.spawn(play).join()
    clients.finish()
    net.on_each(net.nodes, Node.stop)
    net.record.save(folder)
    print(f"It took {time.time() - began:.0f} s.")
    net.doCleanups()


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), Path(sys.argv[3]).resolve())

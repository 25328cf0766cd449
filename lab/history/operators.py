"""What operators do to their nodes' settings and directories, as docs/operating.md tells them to."""

import contextlib
import csv
import json
import math
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import asdict
from typing import Any

import tomllib
from actions import killed
from cluster import Cluster
from history import Change, id_of, number_of
from record import HEALING_S

Table = dict[str, Any]


class Operators:
    """Edits take effect together, in `changing`."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.settings = [tomllib.loads((cluster.home(node) / "node.toml").read_text()) for node in cluster.nodes]
        with (cluster.home(0) / "directory.csv").open() as file:
            self.directory = {row["id"]: row for row in csv.DictReader(file)}
        self.edited: list[tuple[int, Table]] = []
        self.ports_taken: Counter[tuple[int, int]] = Counter()
        ports = [[table["probe_port"] for table in each["relay"]] for each in self.settings]
        self.port_spans = [max(each) - min(each) + 1 for each in ports]

    def founders(self, node: int) -> list[Table]:
        tables = self.settings[node]["relay"]
        return [each for each in tables if number_of(each["id"]) < self.cluster.plan["relays"] and not each["leaving"]]

    def add_beside(self, node: int, founder: Table, relay_id: str) -> Table:
        """With a new key, and a port that the lab's world puts at the founder's place."""
        cluster = self.cluster
        self.ports_taken[node, founder["probe_port"]] += 1
        port = founder["probe_port"] + self.ports_taken[node, founder["probe_port"]] * self.port_spans[node]
        table = founder | {"id": relay_id, "key": f"keys/{relay_id}-{port}.key", "probe_port": port}
        keygen = [cluster.programs / "driftway-audit", "keygen", cluster.home(node) / table["key"]]
        key = subprocess.check_output(keygen, text=True).split()[0]
        self.directory[relay_id] = {"id": relay_id, "key": key, "address": table["address"]}
        self.settings[node]["relay"].append(table)
        self.edited.append((node, table))
        return table

    def join(self, count: int) -> list[tuple[int, Table]]:
        founders = [(node, founder) for node in self.cluster.honest for founder in self.founders(node)]
        chosen = self.cluster.dice.sample(founders, count)
        return [(node, self.add_beside(node, founder, id_of(len(self.directory)))) for node, founder in chosen]

    def edit(self, node: int, table: Table, **values: object) -> None:
        table.update(values)
        self.directory[table["id"]]["address"] = table["address"]
        self.edited.append((node, table))

    def change_key(self, node: int, table: Table) -> None:
        self.add_beside(node, table, table["id"])
        table["leaving"] = True

    def change_address(self, node: int, table: Table) -> None:
        port = self.cluster.plan["first_port"]
        self.settings[node]["peer_listen"] = [f"{address}:{port}" for address in self.cluster.addresses_of([node])]
        self.edit(node, table, address=self.cluster.spare_addresses[node])

    def write_directories(self, rows: int | None = None) -> None:
        """Only the last row has the network's size, so verdicts state it only while nodes hold the whole file."""
        lines = ["id,key,address,network_size"]
        lines += ("{id},{key},{address},".format(**row) for row in self.directory.values())
        lines[-1] += str(len(self.directory))
        for node in self.cluster.nodes:
            draft = self.cluster.home(node) / "directory.new"
            draft.write_text("\n".join(lines[: rows and rows + 1]) + ("\n\n" if rows is None else "\n"))
            draft.rename(draft.with_suffix(".csv"))

    def write_settings(self, node: int) -> None:
        def text_of(table: Table) -> str:
            return "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items() if key != "relay")

        tables = [self.settings[node], *self.settings[node]["relay"]]
        (self.cluster.home(node) / "node.toml").write_text("[[relay]]\n".join(map(text_of, tables)))

    @contextlib.contextmanager
    def changing(self, note: str) -> Iterator[None]:
        """Restarts the nodes that were edited, and lasts until the log must have taken every change."""
        cluster, edited, start, end = self.cluster, self.edited, time.time(), math.inf
        self.edited, nodes = [], sorted({node for node, _ in edited})
        try:
            with cluster.fault("roster", note):
                with killed(cluster, nodes, "restart"):
                    self.write_directories()
                    for node in nodes:
                        self.write_settings(node)
                first = cluster.wait_until("one epoch on all", cluster.open_epoch).number
                yield
                # Each node's nonce may take a place in the queue. The open epoch may be too far gone to take a change.
                blocks = math.ceil((len(edited) + len(cluster.nodes)) / cluster.plan["most_changes"]) + 1
                cluster.await_epoch(first + blocks, HEALING_S + blocks * cluster.length)
                time.sleep(cluster.length / 4)  # For the recorders to have seen the last seal.
                end = time.time()
        finally:
            with (cluster.records / "roster.changes").open("a") as file:
                for node, table in edited:
                    key, enrolled = self.directory[table["id"]]["key"], not table["leaving"]
                    change = Change(
                        number_of(table["id"]), node, key, table["address"], table["lat"], enrolled, start, end
                    )
                    print(json.dumps(asdict(change)), file=file)

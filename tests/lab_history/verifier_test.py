"""Four clients must agree about a live network: examples/verify.py, `fetch`, and the C example built in two ways."""

import contextlib
import csv
import json
import os
import shlex
import subprocess
import sys
import tempfile
import time
import unittest
import urllib.request
from collections import Counter
from functools import partial
from pathlib import Path

import verify
from cluster import Cluster, Shape

BUILD = Path(os.environ["BUILD"])
EXAMPLES = Path(__file__).resolve().parents[2] / "examples"
SHAPE = Shape(3, 48, 2, 8, "--family spread --seats 16 --term-epochs 2")
LAST_EPOCH = 4  # Two handovers after the checkpoint.
MOST_EPOCHS_TRIED = 5
SUBMISSION_MARGIN_MS = 1000  # An eighth of the epoch.
CMAKE_PROJECT = f"""cmake_minimum_required(VERSION 3.25)
project(example C)
find_package(DriftwayAudit REQUIRED)
add_executable(by_cmake "{EXAMPLES}/verified_relays.c")
target_link_libraries(by_cmake DriftwayAudit::client)
"""


def run(*command: object, **environment: str) -> str:
    return subprocess.check_output([str(word) for word in command], text=True, env=os.environ | environment)


def get(url: str, payload: bytes | None = None) -> bytes:
    with urllib.request.urlopen(url, payload, timeout=30) as response:
        return bytes(response.read())


class VerifierTest(unittest.TestCase):
    folder: Path
    url: str
    checkpoint: Path
    twins: list[bytes]

    @classmethod
    def setUpClass(cls) -> None:
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cluster = Cluster(SHAPE, BUILD, cls.folder, seed=1)
        cluster.start(cluster.nodes, "--new")
        cls.addClassCleanup(lambda: cluster.kill(list(cluster.processes)))
        cls.url, cls.checkpoint, home = (
            f"http://{cluster.cast[0]['http']}",
            cls.folder / "checkpoint",
            cls.folder / "node-0",
        )

        cluster.wait_until("a verdict", lambda: cluster.status(0).get("last_complete"))
        run(
            BUILD / "driftway-audit",
            "checkpoint",
            "--genesis",
            home / "genesis",
            "--node",
            cls.url,
            "--out",
            cls.checkpoint,
        )
        epoch = cls.submit_in_time(cluster, home)
        cluster.wait_until("handovers", lambda: cluster.status(0).get("epoch", 0) > max(LAST_EPOCH, epoch))
        cluster.kill(cluster.nodes[1:])  # So that `latest` stays the same for all four clients.

    @classmethod
    def submit_in_time(cls, cluster: Cluster, home: Path) -> int:
        """On a busy machine, signing can outlast the epoch. Only a report that beats the cutoff must be saved."""
        for _ in range(MOST_EPOCHS_TRIED):
            status = cluster.status(0)
            epoch: int = status["epoch"]
            signed = run(BUILD / "driftway-lab", "sign-reports", "--home", home, "--node", cls.url, "--epoch", epoch)
            cls.twins = [bytes.fromhex(each) for each in json.loads(signed)[0]]
            get(f"{cls.url}/v1/reports", cls.twins[0])
            if time.time() * 1000 < status["closes_at_ms"] - SUBMISSION_MARGIN_MS:
                return epoch
            cluster.wait_until("the next epoch", partial(cls.is_past, cluster, epoch))
        raise AssertionError("no report could be signed within its epoch")

    @staticmethod
    def is_past(cluster: Cluster, epoch: int) -> bool:
        return bool(cluster.status(0).get("epoch", 0) > epoch)

    def run_verifier(self, *arguments: object) -> str:
        return run(sys.executable, EXAMPLES / "verify.py", self.checkpoint, self.url, *arguments)

    def download(self, path: str) -> bytes:
        return get(self.url + path)

    def moved(self, epoch: int) -> verify.Checkpoint:
        checkpoint = verify.decode(verify.Checkpoint.read, self.checkpoint.read_bytes())
        return checkpoint.moved_to(
            epoch, lambda start: verify.decode(verify.read_handovers, self.download(f"/v1/handovers?from={start}"))
        )

    def table(self, epoch: int) -> bytes:
        bundle = verify.decode(verify.Bundle, self.download(f"/v1/epochs/{epoch}/bundle"))
        return verify.check_bundle(self.moved(epoch), bundle, bundle.seal.statement.closed_at)

    def receipt(self, report: bytes) -> bytes:
        return bytes.fromhex(json.loads(get(f"{self.url}/v1/reports", report))["receipt"])

    def test_all_clients_print_the_same(self) -> None:
        ours = list(csv.DictReader(self.run_verifier().splitlines()))
        fetch = (BUILD / "driftway-audit", "fetch", "--no-state", "--checkpoint", self.checkpoint, "--from", self.url)

        def fetched(*options: str) -> list[dict[str, str]]:
            """The verdict's own columns. The weight and the expiry are of the list."""
            rows = list(csv.DictReader(run(*fetch, *options).splitlines()))
            self.assertTrue(all(0 < float(row.pop("weight")) <= 1 and row.pop("valid_until") for row in rows))
            return rows

        self.assertEqual(len(ours), SHAPE.relays)
        self.assertEqual(ours, fetched("--all"))
        full = csv.DictReader(self.download("/v1/epochs/latest/verdict.csv").decode().splitlines())
        details = [{name: row[name] for name in ("score", "lat", "lon", "radius_km")} for row in full]
        detailed = [row | more for row, more in zip(ours, details, strict=True)]
        self.assertEqual(detailed, fetched("--all", "--diagnostics"))

        verified = [row for row in ours if row["status"] == "verified"]
        country = Counter(row["claimed_country"] for row in verified).most_common(1)[0][0]
        chosen = fetched("--country", country)
        self.assertTrue(chosen and all(row in verified and row["claimed_country"] == country for row in chosen))
        line = "{id}\t{address}\t{margin}\t{basis}\t{within_km} km\t"
        lines = [line.format_map(row) + ",".join(row["countries"].split()) for row in chosen]
        for program in self.build_c_example():
            self.assertEqual(run(program, self.checkpoint, country, self.url).splitlines(), lines)

    def build_c_example(self) -> list[Path]:
        prefix, project = self.folder / "installed", self.folder / "project"
        run("cmake", "--install", BUILD, "--prefix", prefix)
        project.mkdir()
        (project / "CMakeLists.txt").write_text(CMAKE_PROJECT)
        run("cmake", "-S", project, "-B", project, "-G", "Ninja", f"-DCMAKE_PREFIX_PATH={prefix}")
        run("cmake", "--build", project)
        found = next(prefix.rglob("driftway-audit.pc")).parent
        flags = shlex.split(run("pkg-config", "--cflags", "--libs", "driftway-audit", PKG_CONFIG_PATH=str(found)))
        flags += [f"-Wl,-rpath,{found.parent}", *os.environ["CFLAGS"].split()]
        run(os.environ["CC"], EXAMPLES / "verified_relays.c", *flags, "-o", project / "by_pkg_config")
        return [project / "by_cmake", project / "by_pkg_config"]

    def test_an_update_needs_its_base(self) -> None:
        update = verify.decode(verify.Bundle, self.download(f"/v1/epochs/{LAST_EPOCH}/update"))
        base, verdict = (self.table(epoch) for epoch in (LAST_EPOCH - 1, LAST_EPOCH))
        checkpoint, now_ms = self.moved(LAST_EPOCH), update.seal.statement.closed_at
        self.assertEqual(verify.check_bundle(checkpoint, update, now_ms, base), verdict)
        self.assertRaisesRegex(verify.Invalid, "base", verify.check_bundle, checkpoint, update, now_ms)

    def test_an_altered_or_expired_bundle_is_refused(self) -> None:
        whole, checkpoint = self.download(f"/v1/epochs/{LAST_EPOCH}/bundle"), self.moved(LAST_EPOCH)
        bundle = verify.decode(verify.Bundle, whole)
        statement = bundle.seal.statement
        verdict = verify.check_bundle(checkpoint, bundle, statement.valid_until)
        self.assertRaisesRegex(
            verify.Invalid, "now", verify.check_bundle, checkpoint, bundle, statement.valid_until + 1
        )
        self.assertRaisesRegex(verify.Invalid, "term", verify.check_bundle, self.moved(0), bundle, statement.closed_at)
        for place in range(len(whole)):
            altered = whole[:place] + bytes([whole[place] ^ 1]) + whole[place + 1 :]
            with contextlib.suppress(verify.Invalid):  # A zstd frame has bits that change nothing.
                taken = verify.check_bundle(checkpoint, verify.decode(verify.Bundle, altered), statement.closed_at)
                self.assertTrue(taken == verdict and place >= len(whole) - len(bundle.packed), place)

    def test_receipts(self) -> None:
        report_file, receipt_file = self.folder / "report", self.folder / "receipt"
        for report, fate in zip(self.twins, ("saved", "refused"), strict=True):
            report_file.write_bytes(report)
            receipt_file.write_bytes(self.receipt(report))
            self.assertEqual(self.run_verifier(report_file, receipt_file), fate + "\n")
            next_year = ["faketime", "-f", "+365d", sys.executable, EXAMPLES / "verify.py", self.checkpoint, self.url]
            self.assertEqual(run(*next_year, report_file, receipt_file), fate + "\n")
        whole, checkpoint = self.receipt(self.twins[0]), self.moved(verify.Reader(self.twins[0]).unsigned())
        for place in range(len(whole)):
            altered = whole[:place] + bytes([whole[place] ^ 1]) + whole[place + 1 :]
            with self.assertRaises(verify.Invalid, msg=place):
                verify.check_receipt(checkpoint, verify.decode(verify.Receipt, altered), self.twins[0])


if __name__ == "__main__":
    unittest.main()

"""What `cmake --install --prefix` gives an operator: the unit, the man page and completion."""

import os
import re
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

import tomllib


class Install(unittest.TestCase):
    def test_a_prefix_that_is_given_only_at_install(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory())).resolve()
        build = Path(os.environ["PROGRAM"]).parent
        subprocess.check_output(["cmake", "--install", build, "--prefix", "my prefix"], cwd=folder)
        prefix = folder / "my prefix"
        program = prefix / "bin/driftway-audit"
        old = Path(__file__).resolve().parents[1] / "format1/fixtures"
        recompute = [
            "recompute",
            "--genesis",
            old / "genesis.bin",
            "--file",
            old / "exported.epoch",
            "--format=summary",
        ]
        subprocess.run([program, *recompute], check=True)  # It takes the second program.
        unit = (prefix / "lib/systemd/system/driftway-audit.service").read_text()
        self.assertIn(f'\nExecStart="{program}" node ', unit)
        relay = ["--id", "a", "--address", "192.0.2.1", "--country", "IS", "--lat", "64.1", "--lon", "-21.9"]
        subprocess.run([program, "init", "--dir", folder / "etc", *relay], check=True)
        data = Path("/etc/driftway-audit", tomllib.loads((folder / "etc/node.toml").read_text())["data"])
        self.assertIn(f"\nReadWritePaths=-{data}\n", unit)
        self.assertRegex((prefix / "share/man/man1/driftway-audit.1").read_text(), r"(?s)\.SS fetch.*not\\-in")

        manual = prefix / "share/doc/driftway-audit"
        for page in (manual / "README.md", *manual.glob("docs/*.md")):
            for target in re.findall(r"\]\(([\w./-]+)[#)]", page.read_text()):
                self.assertTrue((page.parent / target).exists(), f"{page.name} links to {target}")

        script = (
            '. "$1"; COMP_WORDS=("$2" fetch --not); COMP_CWORD=2; _driftway_audit "$2" --not; echo "${COMPREPLY[@]}"'
        )
        completion = prefix / "share/bash-completion/completions/driftway-audit"
        self.assertEqual(subprocess.check_output(["bash", "-c", script, "-", completion, program]), b"--not-in\n")

    def test_the_package_starts_no_node_that_was_stopped(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        debian = shutil.copytree(Path(__file__).resolve().parents[2] / "packaging/debian", folder / "debian")
        (debian / "changelog").write_text(
            "driftway-audit (1) bookworm; urgency=low\n\n  * A test.\n\n"
            " -- A <a@b.invalid>  Fri, 01 Jan 2027 00:00:00 +0000\n"
        )
        (debian / "driftway-audit.service").write_text("[Service]\n[Install]\nWantedBy=multi-user.target\n")
        subprocess.run(["make", "-f", "debian/rules", "override_dh_installsystemd"], cwd=folder, check=True)
        script = "".join(part.read_text() for part in debian.rglob("*postinst*"))
        self.assertEqual(re.findall(r"deb-systemd-invoke (\S+)", script), ["try-restart"])


if __name__ == "__main__":
    unittest.main()

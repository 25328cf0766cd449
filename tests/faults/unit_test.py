"""The packaged units, as far as they can be tried where systemd does not run."""

import os
import re
import signal
import unittest

from known_bugs import promise
from network import PROGRAM, ROOT, NetworkTest, attempt, need, run, until

NODE_UNIT = (ROOT / "packaging/driftway-audit.service.in").read_text()
WATCH_UNIT = (ROOT / "packaging/monitoring/driftway-audit-watch.service").read_text()


def calls_in(group: str) -> set[str]:
    members = re.findall(r"(?m)^ +([@\w-]+)$", run("systemd-analyze", "syscall-filter", group))
    return {call for each in members for call in (calls_in(each) if each.startswith("@") else [each])}


class UnitTest(NetworkTest):
    def test_systemd_has_nothing_to_say_about_either_unit(self):
        for name, text in (("node", NODE_UNIT), ("watch", WATCH_UNIT)):
            unit = self.folder / f"{name}.service"
            unit.write_text(re.sub("(@bindir@|/usr/bin)/driftway-audit", str(PROGRAM), text))
            done = attempt("systemd-analyze", "verify", "--man=no", unit)
            promise(done.returncode == 0 and unit.name not in done.stderr, done.stderr)

    def test_a_node_works_without_the_calls_that_its_unit_forbids(self):
        allowed = set()
        for forbids, group in re.findall(r"(?m)^SystemCallFilter=(~?)(.*)", NODE_UNIT):
            allowed = allowed - calls_in(group) if forbids else allowed | calls_in(group)
        node, *_ = self.launch(4, epoch_seconds=4)
        node.stop()
        trace = self.folder / "trace"
        others = "!" + ",".join(f"?{call}" for call in allowed)
        traced = "!" + ",".join(f"?{call}" for call in allowed - {"socket", "mprotect", "openat"})
        node.program = self.folder / "confined"
        strace = f"strace -f --seccomp-bpf -o {trace} -e 'trace={traced}' -e 'inject={others}:error=EPERM'"
        node.program.write_text(f'#!/bin/sh\numask 077\nexec {strace} {PROGRAM} "$@"\n')
        node.program.chmod(0o755)
        node.start()
        self.machine(founder=False)
        self.publish_directory()
        spare = node.data / "last-good-directory.csv"
        promise(until(lambda: "n5r0" in spare.read_text()), "it cannot replace its files")
        epoch = need(lambda: max(node.epoch(), 0), "an answer")
        promise(until(lambda: node.latest() > epoch and node.status().get("voting")), "it does not take part")
        os.kill(int(trace.read_text().split()[0]), signal.SIGTERM)
        promise(node.process.wait() == 0, "it does not end well")

        promise("not permitted" not in node.log.read_text(), "it misses a call")
        calls = trace.read_text()
        families = re.search(r"(?m)^RestrictAddressFamilies=(.*)", NODE_UNIT)[1].split()
        self.assertLessEqual(set(re.findall(r"socket\((\w+)", calls)), set(families))
        self.assertNotIn("PROT_EXEC", calls)
        self.assertEqual(re.findall(r'"/proc/(?!self/|\d|sys/vm/overcommit)[^"]*', calls), [])
        for written in re.findall(r'openat\(AT_FDCWD, "([^"]*)", O_(?:WRONLY|RDWR)', calls):
            promise(written.startswith(str(node.data)), f"it writes {written}")


if __name__ == "__main__":
    unittest.main()

"""This build beside the last release. The tests are skipped unless RELEASED_PROGRAMS names that release's build."""

import itertools
import json
import os
import shutil
import signal
import unittest
from pathlib import Path
from unittest import mock

from known_bugs import promise
from network import PROGRAM, NetworkTest, attempt, need, run, until

RELEASED = Path(os.environ.get("RELEASED_PROGRAMS", "")).resolve() / "driftway-audit"
BRIDGE = Path(os.environ.get("BRIDGE_PROGRAMS", "")).resolve() / "driftway-audit"
BUILDS = (RELEASED, PROGRAM)


def all_reach(nodes, epoch):
    return until(lambda: all(node.latest() >= epoch for node in nodes), 60)


@unittest.skipUnless("RELEASED_PROGRAMS" in os.environ, "it needs a build of the last release")
class TwoReleasesTest(NetworkTest):
    def found(self, builds, *options, release=RELEASED, on_version_4=False):
        """The release makes all settings and the genesis, for the founders and the machines that there are already."""
        with mock.patch("network.PROGRAM", release):
            founders = [self.machine() for _ in builds]
            self.make_genesis("--term-epochs", 3, *options, epoch_seconds=4)
        if on_version_4:
            self.start_on_version_4()
        for node, build in zip(founders, builds, strict=True):
            node.program = build
            node.start("--new")
        need(lambda: all(node.latest() >= 1 for node in founders), "the first verdict")
        return founders

    def check_one_log(self, nodes):
        last = max(node.latest() for node in nodes) + 1
        promise(all_reach(nodes, last), "the log stalled")
        for epoch in range(last + 1):
            told = [node.get(f"/v1/epochs/{epoch}") for node in nodes]
            for field in ("block", "verdict"):
                promise(len({each[field] for each in told if each.get(field)}) <= 1, f"two of epoch {epoch}'s {field}")
        for node in nodes:
            promise("invalid message" not in node.log.read_text(), f"{node.name} closed a link")

    def check_latecomers_learn_from(self, founding, on_version_4=False):
        """Each build has a joiner, a follower that replays and one that skips."""
        with mock.patch("network.PROGRAM", RELEASED):
            late = [self.machine(relays, founder=False) for relays in (1, 1, 0, 0, 0, 0)]
        founders = self.found([founding] * 4, on_version_4=on_version_4)
        need(lambda: founders[0].epoch() >= 5, "some epochs")
        for index, node in enumerate(late):
            node.program = BUILDS[index % 2]
            if index >= 4:
                node.set("recent_epochs", 2)
            node.start("--new")
        promise(all_reach(late, 6), "a latecomer did not catch up")
        promise(all("skipped from" in node.log.read_text() for node in late[4:]), "none skipped")
        gain = "voting" if on_version_4 else "enrolled_relays"  # Later versions give a newcomer no seat for days.
        promise(until(lambda: all(node.status().get(gain) for node in late[:2])), f"a joiner has no {gain}")
        self.check_one_log(self.machines)

    def test_a_network_upgrades_node_by_node_and_a_node_can_go_back(self):
        self.check_upgrade_from(RELEASED)

    def test_a_network_of_version_4_upgrades_node_by_node_and_a_node_can_go_back(self):
        self.check_upgrade_from(RELEASED, on_version_4=True)

    @unittest.skipUnless("BRIDGE_PROGRAMS" in os.environ, "it needs a build of release 0.4.0")
    def test_a_network_of_release_0_4_upgrades_node_by_node_and_a_node_can_go_back(self):
        self.check_upgrade_from(BRIDGE)

    def check_upgrade_from(self, release, on_version_4=False):
        nodes = self.found([release] * 4, release=release, on_version_4=on_version_4)
        old_client = [release, "fetch", "--checkpoint", self.genesis, "--state", self.folder / "client", "--all"]
        for node, build in [*((node, PROGRAM) for node in nodes), (nodes[0], release)]:
            node.stop()
            node.program = build
            node.start()
            promise(until(lambda node=node: node.status().get("voting")), "it lost its vote")
            promise("abstain" not in node.log.read_text(), "the change of build cost a ticket")
            promise(all_reach(nodes, node.epoch()), "the log stalled")
            promise(run(*old_client, "--from", node.url).count("r0,") == 4, "the release's client failed")
        self.check_one_log(nodes)
        for build, node in zip((release, PROGRAM), (nodes[1], nodes[0]), strict=True):
            run(build, "recompute", "--genesis", self.genesis, "--data", node.data, "--format", "summary")

    def upgrade(self, node):
        node.stop()
        node.program = PROGRAM
        node.start()

    def test_the_release_seals_the_switch_to_new_rules_and_goes_on_once_it_is_upgraded(self):
        self.check_switch(RELEASED, 6)

    def test_the_release_helps_a_network_of_version_4_through_both_switches(self):
        self.check_switch(RELEASED, 6, on_version_4=True)

    @unittest.skipUnless("BRIDGE_PROGRAMS" in os.environ, "it needs a build of release 0.4.0")
    def test_release_0_4_seals_the_switch_to_version_5_and_goes_on_once_it_is_upgraded(self):
        self.check_switch(BRIDGE, 5)

    def check_switch(self, release, unknown_rules, on_version_4=False):
        notice = ("--upgrade-notice-epochs", 2)
        *upgraded, straggler = self.found([release] * 6, *notice, release=release, on_version_4=on_version_4)
        first = upgraded[0]

        def fetch_with_the_release(state):
            fetch = ["fetch", "--checkpoint", self.genesis, "--all", "--format", "json", "--from", first.url]
            return json.loads(run(release, *fetch, "--state", self.folder / state))

        fetch_with_the_release("client")
        for node in upgraded:
            self.upgrade(node)
            need(lambda node=node: node.status().get("voting"), "its vote")
        need(lambda: first.status()["upgrade"], "the notice")
        said = first.tool("status").stdout  # The switch may have come meanwhile.
        promise(("starts at epoch" in said) == ("three quarters" in said), f"status hides the condition: {said}")
        for rules in range(first.status()["rules"] + 1, unknown_rules + 1):
            promise(until(lambda rules=rules: first.status()["rules"] == rules, 60), "the rules did not switch")
        starts = first.epoch() // 3 * 3
        promise(until(lambda: "upgrade" in straggler.status()["abstains_because"]), "the release did not halt")
        promise(all_reach(upgraded, starts + 3), "the log stalled")
        sealed = [node.get(f"/v1/epochs/{starts - 1}")["verdict"] for node in (first, straggler)]
        promise(sealed[0] == sealed[1], "the release did not seal the last epoch of its rules")
        promise(straggler.latest() < 0, "the release calls its last verdict the latest")

        for state in ("client", "new-client"):
            table = fetch_with_the_release(state)
            verdict = first.get(f"/v1/epochs/{table['epoch']}/verdict.json")
            rows = [[(row["id"], row["reason"], row["since"]) for row in each["relays"]] for each in (table, verdict)]
            promise(table["epoch"] > starts and rows[0] == rows[1], "the release's client shows another verdict")
            promise(sum(since is not None and since < starts for *_, since in rows[0]) == 5, "the switch cost an epoch")

        self.upgrade(straggler)
        need(lambda: straggler.epoch() == first.epoch() and straggler.status().get("voting"), "its vote")
        promise(until(lambda: all(row["since"] for row in fetch_with_the_release("client")["relays"])), "it is lost")
        self.check_one_log(self.machines)
        run(PROGRAM, "recompute", "--genesis", self.genesis, "--data", straggler.data, "--format", "summary")

    def test_after_the_switch_a_node_of_the_release_halts_however_it_starts_and_loses_nothing(self):
        with mock.patch("network.PROGRAM", RELEASED):
            replaying, skipping = late = [self.machine(0, founder=False) for _ in range(2)]
        founders = self.found([PROGRAM] * 4, "--upgrade-notice-epochs", 1)
        need(lambda: founders[0].epoch() >= 6 and founders[0].status()["rules"] == 6, "epochs of the new rules")
        skipping.set("recent_epochs", 2)
        founders[3].stop()
        for node in (replaying, skipping, founders[3]):
            node.program = RELEASED
            node.start(*(["--new"] if node in late else []))
        promise(all_reach(founders[:3], founders[0].epoch() + 2), "the log stalled")
        for node in (replaying, skipping, founders[3]):
            promise(node.latest() < 0, "the release serves a verdict of rules that it lacks")
            self.upgrade(node)
        promise(all_reach(self.machines, founders[0].epoch()), "a node did not catch up once it was upgraded")
        promise(until(lambda: founders[3].status().get("voting")), "it lost its vote")

    def test_the_releases_client_follows_a_network_of_new_rules_from_a_checkpoint(self):
        node, *_ = self.launch(4, "--term-epochs", 2, epoch_seconds=3)
        checkpoint = self.folder / "checkpoint"
        run(PROGRAM, "checkpoint", "--genesis", self.genesis, "--node", node.url, "--out", checkpoint)
        need(lambda: node.latest() >= 4, "two handovers")
        fetch = ["fetch", "--checkpoint", checkpoint, "--all", "--diagnostics", "--format", "json", "--from", node.url]
        table = json.loads(run(RELEASED, *fetch))
        verdict = node.get(f"/v1/epochs/{table['epoch']}/verdict.json")
        rows = [[(row["id"], row["status"], row["score"]) for row in each["relays"]] for each in (table, verdict)]
        self.assertEqual((len(rows[0]), rows[0]), (4, rows[1]))

    def test_the_clients_of_each_follow_the_nodes_of_both_after_any_gap(self):
        nodes = self.found([RELEASED, PROGRAM, RELEASED, PROGRAM])
        held = 0
        for gap in (0, 1, 1, 1, 2, 7):
            need(lambda wanted=held + gap: all_reach(nodes, wanted), "the next verdicts")
            wanted = held + gap
            for (number, build), node in itertools.product(enumerate(BUILDS), nodes[:2]):
                fetch = [build, "fetch", "--checkpoint", self.genesis, "--all", "--format", "json", "--from", node.url]
                table = json.loads(run(*fetch, "--state", self.folder / f"client-{number}-{node.name}"))
                promise(table["epoch"] >= wanted, f"{build} stayed at epoch {table['epoch']} with {node.program}")
                verdict = node.get(f"/v1/epochs/{table['epoch']}/verdict.json")
                statuses = [[(row["id"], row["reason"]) for row in each["relays"]] for each in (table, verdict)]
                promise(statuses[0] == statuses[1], f"{build} shows another verdict than {node.program}")
                held = max(held, table["epoch"])

    def test_watch_delivers_what_the_release_still_owed_and_repeats_nothing(self):
        self.found([RELEASED] * 4)
        once = ["watch", "nobody", "--checkpoint", self.genesis, "--once", "--hook"]
        told = attempt(RELEASED, *once, "false").stdout
        self.assertIn("lost verification", told)
        mail = self.folder / "mail"
        self.assertEqual(run(PROGRAM, *once, f'echo "$DRIFTWAY_SUBJECT" >> {mail}'), "")
        self.assertEqual(mail.read_text(), "1 relay lost verification (not-enrolled)\n")

    def test_each_continues_the_others_edition_of_the_directory(self):
        listed = self.machine().folder / "directory.csv"
        with mock.patch("network.PROGRAM", RELEASED):
            self.make_genesis()
        run(RELEASED, "keygen", self.folder / "key")
        edition = ["--genesis", self.genesis, "--key", self.folder / "key", "--out", self.folder / "edition.csv"]
        for build in (RELEASED, PROGRAM, RELEASED):
            changes = run(build, "directory", "--directory", listed, *edition).splitlines()[1:]
            self.assertEqual(changes, [f"{self.machines[-1].directory_rows[0]},added"])
            self.machine(founder=False)
            self.publish_directory()

    def test_latecomers_of_both_learn_from_the_release(self):
        self.check_latecomers_learn_from(RELEASED)

    def test_latecomers_of_both_learn_from_this_build(self):
        self.check_latecomers_learn_from(PROGRAM)

    def test_latecomers_of_both_get_seats_from_the_release_on_version_4(self):
        self.check_latecomers_learn_from(RELEASED, on_version_4=True)

    def test_latecomers_of_both_get_seats_from_this_build_on_version_4(self):
        self.check_latecomers_learn_from(PROGRAM, on_version_4=True)

    def test_a_node_that_is_cut_off_or_paused_among_released_ones_serves_no_old_latest(self):
        nodes = self.found([PROGRAM, RELEASED, RELEASED, RELEASED])
        node, other = nodes[:2]
        for is_paused in (False, True):
            node.process.send_signal(signal.SIGSTOP) if is_paused else node.move_to_side(1)
            missed = other.epoch() + 3
            promise(all_reach([other], missed), "the others stalled")
            node.process.send_signal(signal.SIGCONT)
            promise(not until(lambda old=missed: 0 <= node.latest() < old, 3), "it calls an old verdict the latest")
            node.move_to_side(0)
            promise(all_reach([node], missed), "it did not catch up")
        self.check_one_log(nodes)

    def test_a_backup_does_not_vote_whichever_build_ran_before_and_since(self):
        nodes = self.found([RELEASED, RELEASED, PROGRAM, PROGRAM])
        node, backup = nodes[0], self.folder / "backup"

        def run_for_an_epoch(build):
            node.program = build
            node.start(*(["--moved"] if build == RELEASED else []))
            epoch = nodes[1].epoch()
            need(lambda: node.epoch() > epoch and node.status().get("voting"), "its vote")
            node.stop(signal.SIGKILL)

        node.stop()
        for before, since in ((RELEASED, PROGRAM), (PROGRAM, RELEASED), (RELEASED, RELEASED)):
            run_for_an_epoch(before)
            run("cp", "-a", node.data, backup)
            run_for_an_epoch(since)
            run("cp", "-a", f"{backup}/.", node.data)
            shutil.rmtree(backup)
            node.program = PROGRAM
            node.move_to_side(1)
            node.start()
            need(lambda: not node.is_running() or node.epoch() >= 0, "the node to start or stop")
            promise(not node.is_running() or "lost votes" in node.status()["abstains_because"], "the backup may vote")
            node.stop()
            node.move_to_side(0)
            if node.process.returncode != 0:
                need(lambda: node.tool("node", "--recover", "--prepare-only").returncode == 0, "the recovery")
        node.start()
        self.check_one_log(nodes)


if __name__ == "__main__":
    unittest.main()

"""The log names the one store that may vote for a key, whatever becomes of disks and machines."""

import re
import shutil
import signal
import time
import unittest

from known_bugs import promise
from network import NetworkTest, attempt, need, until


def goes_on(nodes, epochs):
    wanted = max(need(lambda: max(node.epoch() for node in nodes) + 1, "an answer") - 1, 0) + epochs
    return until(lambda: all(node.epoch() >= wanted for node in nodes), 60)


def votes(node):
    return node.status().get("voting")


def abstains(node):
    return "lost votes" in node.status().get("abstains_because", "")


def is_alarmed(node):
    return "another node runs the key" in node.tool("status").stderr


def advises_old_disks(done):
    return done.returncode != 0 and "unless their old disks return" in done.stdout + done.stderr


def next_epoch(node):
    """Waits until the node has just entered it."""
    left = node.epoch()
    need(lambda: node.epoch() > left, "the next epoch")
    return node.epoch()


class TicketsTest(NetworkTest):
    def found(self, relays, *options, epoch_seconds=4):
        for count in relays:
            self.machine(count)
        nodes = self.launch(0, "--term-epochs", 100, *options, epoch_seconds=epoch_seconds)
        need(lambda: all(votes(node) for node in nodes), "every vote")
        return nodes

    def second_machine_for(self, first):
        """It has the same settings and keys, and no data. Others cannot dial it."""
        second = self.machine(0)
        shutil.copytree(first.folder, second.folder, dirs_exist_ok=True, ignore=shutil.ignore_patterns("data"))
        second.config.write_text(second.config.read_text().replace(str(first.folder), str(second.folder)))
        with second.inside():
            assert attempt("sysctl", "net.ipv4.ip_nonlocal_bind=1").returncode == 0
        return second

    def test_no_other_store_can_vote_again_in_an_epoch_that_its_keys_have_sealed(self):
        large, other, lagging = self.found((2, 1, 1))
        epoch = next_epoch(lagging)
        lagging.move_to_side(1)
        need(lambda: large.epoch() >= epoch, "the same epoch")
        large.stop()
        for name in ("backup", "recovered-backup", "vouched-backup"):
            shutil.copytree(large.data, large.folder / name)
        large.set("data", "follower")
        settings = large.config.read_text()
        large.config.write_text(settings.split("[[relay]]")[0])
        assert large.tool("node", "--new", "--prepare-only").returncode == 0
        large.config.write_text(settings)
        large.set("data", "data")
        large.start()
        path = f"/v1/epochs/{epoch}"
        need(lambda: other.get(path).get("final"), "the seal")
        large.stop()
        large.move_to_side(1)

        def seals_with(folder, *flags):
            """With the lagging node, these two seats are a quorum."""
            large.set("data", folder)
            large.start(*flags)
            need(lambda: large.epoch() >= epoch, f"{folder} to catch up")
            sealed = until(lambda: lagging.get(path).get("final"), 30 if "--moved" in flags else 8)
            promise(sealed or abstains(large), f"{folder} does not say that it abstains")
            large.stop()
            return sealed

        promise(not seals_with("lost-disk", "--recover"), "a new disk voted")
        promise(not seals_with("second-new", "--new"), "a second store that was called new voted")
        promise(not seals_with("follower"), "a node that took in the keys voted")
        promise(not seals_with("backup"), "a backup voted")
        promise(not seals_with("recovered-backup", "--recover"), "a recovered backup voted")
        assert seals_with("vouched-backup", "--moved"), "even a false --moved sealed nothing, so nothing was shown"

    def test_an_old_disk_that_returns_and_skips_abstains_though_the_other_left_no_report(self):
        node, *others = self.found((1, 1, 1, 1))
        node.stop()
        node.set("data", "spare")
        node.set("recent_epochs", 2)
        node.directory_rows = []  # Version 2 recorded no report of an unlisted relay.
        self.publish_directory()
        node.start("--recover")
        need(lambda: votes(node), "the spare disk's vote")
        node.stop()
        need(lambda: goes_on(others, 4), "epochs to skip")
        node.set("data", "data")
        node.start()
        status = need(lambda: (seen := node.status()).get("caught_up") and seen, "the old disk to catch up")
        assert "skipped from" in node.log.read_text()
        promise(not status["voting"] and "lost votes" in status["abstains_because"], "the old disk may vote")
        promise(until(lambda: votes(node), 30), "it never gets its vote back")

    def test_a_sound_seat_that_was_unlisted_ends_a_stall_after_a_skip(self):
        node, dead, *others = self.found((1, 1, 1, 1))
        node.stop()
        node.set("recent_epochs", 2)
        node.directory_rows = []
        self.publish_directory()
        need(lambda: goes_on(others, 5), "epochs to skip")
        dead.stop()
        node.start()
        promise(goes_on([node, *others], 2), "the log waits for the seat that is down")
        assert "skipped from" in node.log.read_text()
        promise("abstain" not in node.log.read_text(), "the skip cost it a vote")

    def test_a_remount_costs_the_vote_for_two_epochs_at_most(self):
        node, other, *_ = self.found((1, 1, 1, 1), epoch_seconds=6)
        node.stop(signal.SIGKILL)
        shutil.copytree(node.data, node.folder / "remounted")
        node.set("data", "remounted")
        node.start()
        started_in = other.epoch()
        promise(until(lambda: abstains(node), 20), "it does not start, or takes the folder for its own")
        status = need(lambda: (seen := node.status()).get("voting") and seen, "its vote")
        promise(status["epoch"] <= started_in + 2, f"it lost its vote from epoch {started_in} to {status['epoch']}")

    def test_the_death_of_every_process_around_a_close_costs_no_ticket(self):
        nodes = self.found((3, 2, 2))
        for seconds_into_the_epoch in (1, 2.7, 3.8, 4):
            next_epoch(nodes[0])
            time.sleep(seconds_into_the_epoch)
            for node in nodes:
                node.process.kill()
            for node in nodes:
                node.process.wait()
                node.start()
            promise(goes_on(nodes, 1), "the log did not go on")
        promise(not any("abstain" in node.log.read_text() for node in nodes), "a seat lost its vote")

    def check_two_machines(self, make_store):
        first, *others = self.found((1, 1, 1, 1), epoch_seconds=8)
        second = self.second_machine_for(first)
        started_in = next_epoch(first)
        second.start(make_store(first, second))
        promise(until(lambda: abstains(second), 5), "the second machine may vote")
        promise(votes(first), "the first machine lost its vote at once")
        alarmed = set()

        def both_are_alarmed():
            alarmed.update(node for node in (first, second) if is_alarmed(node))
            return len(alarmed) == 2 or others[0].epoch() > started_in + 2

        need(both_are_alarmed, "two epochs")
        promise(len(alarmed) == 2, f"only {[node.name for node in alarmed]} raised the alarm within two epochs")
        second.stop()
        promise(goes_on([first, *others], 2) and until(lambda: votes(first), 20), "the first does not vote again")
        promise("no record of" not in first.log.read_text() + second.log.read_text(), "both signed in one epoch")

    def test_a_second_machine_with_the_key_abstains_and_both_raise_the_alarm(self):
        self.check_two_machines(lambda *_: "--recover")

    def test_an_image_gives_way_to_its_running_original_and_both_raise_the_alarm(self):
        def take_image(first, second):
            first.process.send_signal(signal.SIGSTOP)
            shutil.copytree(first.data, second.data)
            first.process.send_signal(signal.SIGCONT)
            return "--moved"  # Like an image of the whole disk, it then passes for the node's own.

        self.check_two_machines(take_image)

    def test_a_second_machine_keeps_no_cut_off_node_level(self):
        first, cut_off, *others = self.found((1, 1, 1, 1))
        second = self.second_machine_for(first)
        for node in (cut_off, second):
            node.move_to_side(1)
        need(lambda: goes_on([first, *others], 2) and cut_off.latest() < 0, "the cut to be noticed")
        second.start("--recover")
        need(lambda: second.epoch() == cut_off.epoch(), "the second machine to catch up with it")
        promise(not until(lambda: cut_off.latest() >= 0, 15), "it calls an old verdict the latest")

    def test_an_old_disk_that_returns_ends_the_pause_for_good(self):
        large, *others = nodes = self.found((3, 2, 2))
        large.stop()
        unmounted = large.data.rename(large.folder / "unmounted")
        large.start("--recover")
        for command in ("status", "doctor"):
            said = until(lambda command=command: all(advises_old_disks(node.tool(command)) for node in nodes), 60)
            promise(said, f"{command} does not say on every node what to do")
        large.stop()
        shutil.rmtree(large.data)
        unmounted.rename(large.data)
        large.start()
        promise(goes_on(others, 3), "the log paused again")

    def test_incoming_seats_may_all_lose_their_disks_after_they_have_drawn(self):
        nodes = [self.machine() for _ in range(10)]
        self.make_genesis("--seats", 4, "--term-epochs", 2, epoch_seconds=15)
        self.start_on_version_4()  # Under version 5, the loss of six disks in ten stops the log.
        for node in nodes:
            node.start("--new")
        lost = []
        while sum(bool(node.status().get("seats")) for node in lost) < 2:  # Sitting seats may be drawn again.
            need(lambda: all(node.epoch() in range(1, 99, 2) for node in nodes), "the last epoch of a term")
            lost = [node for node in nodes if not node.status()["seats"]]
            time.sleep(max(nodes[0].status()["closes_at_ms"] / 1000 - 4.5 - time.time(), 0))  # Seats draw at 5 s.
            for node in lost:
                node.stop(signal.SIGKILL)
                shutil.rmtree(node.data)
                node.start("--recover")
            promise(goes_on(nodes, 1), "the log paused")
        promise(goes_on(nodes, 1), "the new committee sealed nothing")

    def test_one_large_lost_disk_pauses_the_log_without_a_fork(self):
        large, *_ = nodes = self.found((3, 2, 2))
        large.stop()
        shutil.rmtree(large.data)
        large.start("--recover")
        said = until(lambda: all("paused until" in node.tool("status").stdout for node in nodes), 60)
        promise(said, "not every node names the pause")
        paused = max(node.epoch() for node in nodes)
        promise(not until(lambda: max(node.epoch() for node in nodes) > paused, 10), "seats without tickets sealed")
        promise(len({node.get(f"/v1/epochs/{paused - 1}")["block"] for node in nodes}) == 1, "the log forked")

    def vouch_as_status_says(self, node, *flags):
        advice = need(lambda: re.search(r"`(--lost-before-close) (\d+)`", node.tool("status").stdout), "the advice")
        self.assertIn("another node is using", node.tool("node", *advice.groups(), "--prepare-only").stderr)
        node.stop()
        for wrong, cause in ((-1, "has gone on"), (1, "yet to reach")):
            refused = node.tool("node", advice[1], int(advice[2]) + wrong, "--prepare-only")
            promise(refused.returncode == 1 and cause in refused.stderr, refused.stderr)
        done = node.tool("node", *flags, *advice.groups(), "--prepare-only")
        promise(done.returncode == 0 and "on your word" in done.stderr, done.stderr)
        node.start()

    def lose_disks(self, lost):
        next_epoch(lost[0])
        for node in lost:
            node.stop(signal.SIGKILL)
            shutil.rmtree(node.data)
        for node in lost:
            node.start("--recover")

    def test_the_operators_word_ends_the_pause_for_a_destroyed_disk(self):
        large, *_ = nodes = self.found((3, 2, 2))
        self.lose_disks([large])
        self.vouch_as_status_says(large)
        promise(goes_on(nodes, 4) and until(lambda: votes(large), 20), "the log did not go on for good")

    def test_the_operators_word_ends_the_wait_for_the_pledges_of_destroyed_disks(self):
        for _ in range(10):
            self.machine()
        nodes = self.launch(0, "--term-epochs", 100, "--seats", 4, epoch_seconds=6)
        need(lambda: goes_on(nodes, 2), "two epochs")
        lost = [node for node in nodes if not node.status()["seats"]]
        self.lose_disks(lost)
        for node in lost[:2]:
            self.vouch_as_status_says(node, "--recover")
        promise(goes_on(nodes, 4), "the log did not go on for good")


if __name__ == "__main__":
    unittest.main()

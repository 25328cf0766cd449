import functools
import http.server
import re
import resource
import shutil
import signal
import subprocess
import threading
import unittest

from known_bugs import promise
from network import PROGRAM, NetworkTest, attempt, need, run, until, utc


class RelaunchTest(NetworkTest):
    def relaunch(self, folders, *options, **how):
        files = ["--genesis", self.genesis, "--directory", self.machines[0].folder / "directory.csv"]
        return attempt(PROGRAM, "relaunch", *files, *options, "--data", *folders, **how)

    def test_a_folder_does_not_count_for_a_key_that_went_on_without_it(self):
        moved, behind, *_ = nodes = self.launch(4, epoch_seconds=3)
        moved.stop()
        left_behind = shutil.copytree(moved.data, self.folder / "left-behind")
        moved.start()
        copied_in = need(lambda: max(behind.epoch(), 0), "an answer")
        need(lambda: moved.status().get("voting"), "the node to vote again")
        voting_from = max(copied_in, moved.epoch())
        last = "/v1/epochs/latest"
        need(lambda: behind.latest() > voting_from + 1 and behind.get(last).get("reports") == 4, "the key's report")
        behind.stop()
        stopped_in = moved.epoch()
        need(lambda: moved.epoch() > stopped_in + 1, "epochs that neither folder has")
        for node in nodes:
            node.stop(signal.SIGKILL)

        done = self.relaunch([left_behind, behind.data])
        promise(done.returncode != 0, f"sealed epochs are dropped: {done.stdout}")
        promise("left-behind stops in epoch" in done.stderr, done.stderr)
        promise(self.relaunch([left_behind, behind.data, moved.data]).returncode == 0, "the right folder is refused")

    def test_stale_folders_are_refused_wherever_a_later_seal_can_be_had(self):
        def is_refused(*options):
            done = self.relaunch(stale, *options)
            return done.returncode == 1 and "is final, but these folders stop" in done.stderr

        first, *others = nodes = self.launch(4, "--term-epochs", 2, "--valid-epochs", 1000, epoch_seconds=3)
        for node in nodes:
            node.stop()
        stale = [shutil.copytree(node.data, node.folder / "stale") for node in nodes]
        stopped_in = int(re.search(r"epoch (\d+)", self.relaunch(stale).stdout)[1])
        for node in nodes:
            node.start()
        need(lambda: first.latest() > stopped_in + 2, "another committee's verdict")
        for node in others:
            node.stop()
        promise(is_refused(), "a node of the roster has a later seal")

        state = self.folder / "kept.state"
        run(PROGRAM, "fetch", "--checkpoint", self.genesis, "--state", state, "--from", first.url)
        for path in ("/v1/handovers", "/v1/epochs/latest/refresh/1"):
            file = self.folder / f"mirror{path}"
            file.parent.mkdir(parents=True)
            file.write_bytes(first.request(path.replace("latest", "held"))[1])
        blocks = [bytes.fromhex(first.get(f"/v1/epochs/{epoch}")["block"]) for epoch in range(first.epoch())]
        first.stop()
        promise(not is_refused(), "nothing shows the later seals any more")
        files = functools.partial(http.server.SimpleHTTPRequestHandler, directory=self.folder / "mirror")
        threading.Thread(target=http.server.HTTPServer(("127.0.0.1", 80), files).serve_forever, daemon=True).start()
        promise(is_refused("--from", "http://127.0.0.1"), "a static mirror has a later seal")
        (self.folder / "mirror/v1/handovers-from").mkdir()
        page = (self.folder / "mirror/v1/handovers").rename(self.folder / "mirror/v1/handovers-from/0")
        promise(is_refused("--from", "http://127.0.0.1"), "its further pages of handovers lead to a later seal")
        page.rename(self.folder / "mirror/v1/handovers")
        for file in (self.folder / "mirror/v1/handovers", self.folder / "mirror/v1/epochs/latest/refresh/1"):
            file.write_bytes(re.sub(b"|".join(map(re.escape, blocks)), bytes(32), file.read_bytes()))
        promise(self.relaunch(stale, "--from", "http://127.0.0.1").returncode == 0, "a forgery holds up the relaunch")
        promise(is_refused("--checkpoint", state), "a client has a later seal")
        (self.folder / ".local/state/driftway-audit").mkdir(parents=True, exist_ok=True)
        shutil.move(state, self.folder / ".local/state/driftway-audit")
        promise(is_refused(), "this user's own client has a later seal")

    def test_a_node_without_a_mirror_shows_a_later_seal(self):
        first, *others = nodes = self.launch(4, "--term-epochs", 2, epoch_seconds=3)
        for node in nodes:
            node.stop()
        stale = [shutil.copytree(node.data, node.folder / "stale") for node in others]
        stopped_in = int(re.search(r"epoch (\d+)", self.relaunch(stale).stdout)[1])
        first.set("public_http", "127.0.0.1:7401")
        for node in nodes:
            node.start()
        need(lambda: first.epoch() > stopped_in + 2, "another committee's seal")
        for node in others:
            node.stop()
        done = self.relaunch(stale)
        promise(done.returncode == 1 and "10.0.1.1:7400 shows that epoch" in done.stderr, done.stderr)

    def test_a_folder_speaks_only_for_the_keys_that_signed_it(self):
        colluder, *others = nodes = self.launch(4, epoch_seconds=3)
        for node in nodes:
            node.stop()
        # All that the others' stores hold is public, so it can make up the like.
        made_up = [shutil.copytree(colluder.data, node.folder / "made-up") for node in others]
        for node, folder in zip(others, made_up, strict=True):
            for file in node.data.glob("log.sqlite*"):
                shutil.copy(file, folder)
        done = self.relaunch([colluder.data, *made_up])
        promise(done.returncode == 1 and "these stores hold 1 seats" in done.stderr, done.stderr)

        for node in others:
            (node.data / "owners").unlink()
        promise("--prepare-only" in self.relaunch([node.data for node in others]).stderr, "no way out is named")
        for node in others:
            node.tool("node", "--prepare-only")
        promise(self.relaunch([node.data for node in others]).returncode == 0, "an older folder cannot be signed")

    def test_a_copy_of_a_running_members_folder_speaks_for_no_seat(self):
        node, *others = self.launch(2, epoch_seconds=3)
        for each in (node, *others):
            each.stop()
        copy = shutil.copytree(node.data, self.folder / "copy")
        self.assertEqual(self.relaunch([copy]).returncode, 0)
        node.start()
        need(node.status, "the node to answer")
        done = self.relaunch([copy])
        promise(done.returncode == 1 and "is still running" in done.stderr, done.stderr)

    def test_a_folder_that_shows_that_it_was_restored_speaks_for_no_seat(self):
        overwritten, recovering, *_ = nodes = self.launch(4, epoch_seconds=3)
        overwritten.stop()
        run("cp", "-a", overwritten.data, self.folder / "backup")
        overwritten.start()
        epoch = recovering.epoch()
        need(lambda: overwritten.epoch() > epoch + 1, "votes that the backup lacks")
        for node in nodes:
            node.stop()
        run("cp", "-a", "-T", self.folder / "backup", overwritten.data)
        keys = (recovering.folder / "keys").rename(self.folder / "keys")
        self.assertEqual(recovering.tool("node", "--recover").returncode, 1)
        keys.rename(recovering.folder / "keys")
        promise("restored backup" in recovering.tool("doctor").stdout, "the failed recovery is forgotten")
        for node in (overwritten, recovering):
            done = self.relaunch([node.data])
            promise("speaks for no seat" in done.stderr, done.stderr)

    def test_a_node_with_many_addresses_is_seen_to_run_for_all_its_keys(self):
        node = self.machine(120, [f"10.0.{{k}}.{host}" for host in range(1, 121)])
        self.make_genesis("--seats", 120, epoch_seconds=600, first_close_in=600)
        shutil.copy(self.genesis, node.folder)
        node.tool("node", "--new", "--prepare-only")
        copy = shutil.copytree(node.data, self.folder / "copy")
        node.start()
        need(node.status, "the node to answer")
        node.process.send_signal(signal.SIGSTOP)  # So that the questions overlap, as they do over a long way.
        threading.Timer(1, node.process.send_signal, [signal.SIGCONT]).start()
        done = self.relaunch([copy])
        promise(done.stderr.count("is still running") == 120, f"{done.stderr.count('is still running')} keys run")

    def test_a_relay_whose_second_address_the_directory_dropped_in_the_stall_is_kept(self):
        nodes = [self.machine(1, ["10.0.{k}.1 fd00:{k}::1"]) for _ in range(4)]
        self.launch(0, epoch_seconds=3)
        for node in nodes:
            node.stop()
        for node in nodes[:2]:
            node.directory_rows = [re.sub(r" fd00:\S+", "", row) for row in node.directory_rows]
        self.publish_directory()
        done = self.relaunch([node.data for node in nodes])
        promise("founders     4, leaving out 0" in done.stdout, done.stdout + done.stderr)
        promise("with 4 seats heard from" in done.stdout, done.stderr)
        self.move_over(nodes, "first")
        for node in nodes:
            node.start()
        promise(until(lambda: nodes[0].get("/v1/epochs/latest").get("reports") == 4), "not all of them report")

    def test_a_network_with_a_quorum_in_quarantine_goes_on_once_the_loss_is_named(self):
        survivor, *lost = nodes = self.launch(4, epoch_seconds=3)
        for node in nodes:
            node.stop(signal.SIGKILL)
        for node in lost:
            shutil.rmtree(node.data)
            promise(node.tool("node", "--recover", "--prepare-only").returncode == 0, "no store was made")
        folders = [node.data for node in nodes]
        refused = self.relaunch(folders)
        named = re.search(r"--accept-loss-from (\d+)", refused.stderr)
        promise(refused.returncode != 0 and named, f"no way out is offered: {refused.stderr}")

        successor = self.folder / "successor.bin"
        new = ["--seed", "7" * 64, "--first-close", utc(3), "--out", successor]
        done = self.relaunch(folders, "--accept-loss-from", named[1], *new)
        promise(f"whatever was sealed from epoch {named[1]} on" in done.stdout, done.stdout + done.stderr)
        for node in nodes:
            shutil.copy(successor, node.folder / "genesis.bin")
            node.data.rename(node.folder / "old-data")
            node.start("--new")
        promise(until(lambda: survivor.latest() >= 1), "the new network has no verdict")

    def test_a_relay_whose_second_address_the_directory_replaced_in_the_stall_is_kept(self):
        nodes = [self.machine(1, ["10.0.{k}.1 fd00:{k}::1"]) for _ in range(4)]
        self.launch(0, epoch_seconds=3)
        for node in nodes:
            node.stop()
        nodes[0].directory_rows = [row.replace("fd00:1::1", "fd00:11::1") for row in nodes[0].directory_rows]
        self.publish_directory()
        done = self.relaunch([node.data for node in nodes])
        promise("founders     4, leaving out 0" in done.stdout, done.stdout + done.stderr)

    def check_directory_of_one_family(self, dropped):
        nodes = [self.machine(2, ["10.0.{k}.1 fd00:{k}::1"]) for _ in range(4)]
        self.launch(0, epoch_seconds=3)
        for node in nodes:
            node.stop()
            node.directory_rows = [re.sub(dropped, "", row) for row in node.directory_rows]
        self.publish_directory()
        self.move_over(nodes, "first")
        for node in nodes:
            node.start()
        promise(until(lambda: all(node.is_verified() for node in nodes)), "not all of them are verified")

    def test_a_directory_of_only_ipv4_keeps_the_witnesses(self):
        self.check_directory_of_one_family(r" fd00:\S+")

    def test_a_directory_of_only_ipv6_keeps_the_witnesses(self):
        self.check_directory_of_one_family(r"10\.0\.\S+ ")

    def test_a_node_that_the_directory_lacks_in_its_family_shows_a_later_seal(self):
        nodes = [self.machine(1, ["10.0.{k}.1 fd00:{k}::1"]) for _ in range(4)]
        witness = nodes[-1]
        self.launch(0, epoch_seconds=3)
        for node in nodes:
            node.stop()
            run("cp", "-a", node.data, node.folder / "stale")
            node.start()
        epoch = need(lambda: max(0, *(node.epoch() for node in nodes)), "an answer")
        need(lambda: witness.epoch() > epoch + 2, "seals that the copies lack")
        for node in nodes:
            node.directory_rows = [re.sub(r" fd00:\S+", "", row) for row in node.directory_rows]
            node.data = node.folder / "stale"
        for node in nodes[:-1]:
            node.stop()
        self.publish_directory()
        with witness.inside():
            run("ip", "address", "del", "10.0.4.1/16", "dev", "eth0")
        done = self.relaunch([node.data for node in nodes])
        promise(
            done.returncode == 1 and re.search(r"fd00:4::1.* shows that epoch \d+ is final", done.stderr), done.stderr
        )

    def move_over(self, nodes, name):
        """Relaunches them, and returns the old genesis."""
        for node in nodes:
            node.stop(signal.SIGKILL)
        successor = self.folder / "successor.bin"
        new = ["--seed", "7" * 64, "--first-close", utc(3), "--out", successor]
        done = self.relaunch([node.data for node in nodes], *new)
        assert done.returncode == 0, done.stderr
        old_genesis = self.genesis.rename(self.folder / f"{name}.bin")
        successor.rename(self.genesis)
        self.folder.joinpath("successor.bin.kept-block").unlink(missing_ok=True)
        for node in nodes:
            shutil.copy(self.genesis, node.folder / "genesis.bin")
            node.data.rename(node.folder / name)
            assert node.tool("node", "--new", "--prepare-only").returncode == 0
        return old_genesis

    def test_watch_follows_a_relaunch_with_the_state_that_it_has(self):
        nodes = self.launch(4, epoch_seconds=3)
        once = [PROGRAM, "watch", "n1r0", "--checkpoint", self.genesis, "--once", "--from", nodes[0].url]
        run(*once)
        self.move_over(nodes, "first")
        for node in nodes:
            node.start()
        need(lambda: nodes[0].latest() >= 1, "the new network's verdict")
        done = attempt(*once)
        promise(done.returncode == 0 and "of the 1 watched" in done.stderr, done.stderr)

    def test_a_client_follows_a_relaunch_with_the_state_that_it_has(self):
        def fetch(genesis, state):
            options = ["--checkpoint", genesis, "--state", self.folder / state, "--from", nodes[0].url, "--all"]
            return attempt(PROGRAM, "fetch", *options)

        nodes = self.launch(4, epoch_seconds=3)
        need(lambda: fetch(self.genesis, "single").returncode == 0, "the first network's verdict")
        first_state = (self.folder / "single").read_bytes()
        followed, out = self.folder / "followed", self.folder / "relays.json"
        options = ["--checkpoint", shutil.copy(self.genesis, followed), "--state", self.folder / "kept", "--all"]
        options += ["--from", nodes[0].url, "--format", "json", "--out", out]
        follower = subprocess.Popen([PROGRAM, "fetch", "--follow", *options])
        self.addCleanup(follower.wait)
        self.addCleanup(follower.kill)
        need(lambda: out.exists() and "n1r0" in out.read_text(), "the follower's list")
        first = self.move_over(nodes, "first")
        need(lambda: "n1r0" not in out.read_text(), "the list to expire")
        shutil.copy(self.genesis, followed)
        for node in nodes:
            node.start()
        need(lambda: nodes[0].latest() >= 1, "the new network's verdict")
        promise(until(lambda: fetch(self.genesis, "single").returncode == 0), "a single run is locked out")
        promise(until(lambda: "n1r0" in out.read_text()), "the follower stays with the old network")
        promise((self.folder / "single").read_bytes() == first_state, "another network's state is overwritten")
        (own,) = self.folder.glob("single." + "[0-9a-f]" * 32)
        promise("another network" in fetch(first, "single").stderr, "the old checkpoint takes the new verdict")
        promise(attempt(PROGRAM, "fetch", "--state", own, "--from", nodes[0].url, "--all").returncode == 0, own)

    def test_a_departed_members_folder_supplies_the_last_block(self):
        behind, departed, *_ = nodes = self.launch(4, epoch_seconds=3)
        behind.stop()
        stopped_in = departed.epoch()
        need(lambda: departed.epoch() > stopped_in + 1, "epochs that it lacks")
        inherit = ["inherit", "--genesis", self.move_over(nodes, "first"), "--data"]
        promise("published" in behind.tool(*inherit, behind.folder / "first").stderr, "no way out is named")
        for node in (departed, behind):
            done = behind.tool(*inherit, node.folder / "first")
            promise(done.returncode == 0, done.stderr)

    def test_the_old_epochs_are_handed_on_though_every_folder_with_the_last_block_is_gone(self):
        behind, *others = nodes = self.launch(4, epoch_seconds=3)
        behind.stop()
        stopped_in = others[0].epoch()
        need(lambda: others[0].epoch() > stopped_in + 1, "epochs that it lacks")
        first = self.move_over(nodes, "first")
        inherit = ["inherit", "--genesis", first, "--data", behind.folder / "first", "--ending"]
        promise(behind.tool(*inherit, first).returncode == 1, "another file is taken for the ending")
        done = behind.tool(*inherit, self.folder / "successor.bin.ending")
        promise(done.returncode == 0, done.stderr)
        for node in nodes:
            node.start()
        check = [PROGRAM, "recompute", "--genesis", first, "--data", others[0].data, "--epoch", 1]
        promise(until(lambda: attempt(*check).returncode == 0), "the epoch is not copied")

    def test_old_blocks_outlive_two_relaunches_and_every_folder_that_held_them(self):
        def verdict_in(node, genesis):
            options = ["--genesis", genesis, "--data", node.data, "--epoch", 2, "--format", "summary"]
            return attempt(PROGRAM, "recompute", *options).stdout

        def go_on_from_one_folder(genesis):
            tries = (node.tool("inherit", "--genesis", genesis, "--data", node.folder / genesis.stem) for node in nodes)
            promise(any(done.returncode == 0 for done in tries), "no folder can be copied")
            for node in nodes:
                shutil.rmtree(node.folder / genesis.stem)
                node.start()

        nodes = self.launch(4, "--term-epochs", 2, epoch_seconds=3)
        need(lambda: all(node.epoch() > 3 for node in nodes), "a handover")
        sealed = need(lambda: verdict_in(nodes[0], self.genesis), "the epoch")
        go_on_from_one_folder(first := self.move_over(nodes, "first"))
        promise(until(lambda: all(verdict_in(node, first) == sealed for node in nodes)), "the epoch is not copied")

        need(lambda: all(node.epoch() > 2 for node in nodes), "the second network's blocks")
        go_on_from_one_folder(self.move_over(nodes, "second"))
        promise(until(lambda: all(verdict_in(node, first) == sealed for node in nodes)), "it is not copied again")

    def test_a_network_whose_witnesses_are_mostly_silent_goes_on_without_them(self):
        *heard, silent = nodes = [self.machine(relays) for relays in (2, 2, 8)]
        self.make_genesis("--seats", 4, epoch_seconds=4)
        with silent.inside():
            run("ip", "rule", "add", "priority", 1, "ipproto", "udp", "blackhole")
            run("ip", "rule", "add", "priority", 2, "lookup", "local")  # Or its relays would hear each other.
            run("ip", "rule", "delete", "priority", 0)
        for node in nodes:
            node.start("--new")
        need(lambda: all(node.epoch() >= 3 for node in nodes), "three epochs")
        need(lambda: heard[0].status()["last_epoch_incomplete"] and heard[0].latest() < 0, "incomplete epochs")
        for node in nodes:
            node.stop()
        silent.directory_rows = []
        self.publish_directory()

        successor = self.folder / "successor.bin"
        new = ["--seed", "7" * 64, "--first-close", utc(3), "--out", successor]
        done = self.relaunch([node.data for node in nodes], *new)
        promise("founders     4, leaving out 8" in done.stdout, done.stdout + done.stderr)
        for node in heard:
            shutil.copy(successor, node.folder / "genesis.bin")
            node.data.rename(node.folder / "old-data")
            node.start("--new")
        promise(until(lambda: heard[0].latest() >= 1), "the new network has no verdict")

    def test_many_folders_of_which_the_first_is_damaged(self):
        nodes = self.launch(4, epoch_seconds=3)
        for node in nodes:
            node.stop()
        copies = [shutil.copytree(nodes[n % 4].data, self.folder / f"copy{n}") for n in range(40)]
        with (copies[0] / "log.sqlite").open("r+b") as store:
            store.seek(1 << 16)
            store.write(bytes(1 << 16))
        hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        few = {"preexec_fn": lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (64, hard))}
        done = self.relaunch(copies, **few)
        promise("copy0" in done.stderr and "--recover" not in done.stderr, done.stderr)
        done = self.relaunch(copies[1:], **few)
        promise(done.returncode == 0, done.stderr)


if __name__ == "__main__":
    unittest.main()

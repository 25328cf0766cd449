"""docs/restart.md, followed on real nodes while clients run."""

import functools
import http.server
import json
import re
import shutil
import signal
import subprocess
import threading
import time
import unittest

from known_bugs import promise
from network import PROGRAM, ROOT, NetworkTest, attempt, need, run, until

SITE = "10.0.0.1:8080"


class Site(http.server.ThreadingHTTPServer):
    request_queue_size = 256

    def handle_error(self, *_):
        """A node hangs up once it has read an edition's first line."""


class QuietFiles(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *_):
        pass


def restart_of(node):
    return node.status().get("restart", {})


class RestartableNetwork(NetworkTest):
    """Its maintainers publish signed directories at one site, and have a node of their own, which only follows."""

    def found(self, relays, *options, maintainers=1, epoch_seconds=4):
        nodes = [self.machine(count) for count in relays]
        self.own = self.machine(0)
        self.make_genesis("--valid-epochs", 100, *options, epoch_seconds=epoch_seconds)
        self.site = self.folder / "site"
        self.site.mkdir()
        self.keys = [self.folder / f"maintainer-{number}.key" for number in range(maintainers)]
        signers = [run(PROGRAM, "keygen", key).strip() for key in self.keys]
        self.publish_editions()
        files = functools.partial(QuietFiles, directory=self.site)
        threading.Thread(target=Site(("10.0.0.1", 8080), files).serve_forever, daemon=True).start()
        for node in nodes:
            node.set("directory", [f"http://{SITE}/{key.stem}.csv" for key in self.keys])
            node.set("directory_key", signers)
        for node in self.machines:
            node.start("--new")
        need(lambda: all(node.latest() >= 1 for node in self.machines), "the first verdict")
        return nodes

    def publish_editions(self, *options):
        for key in self.keys:
            signing = ["--genesis", self.genesis, "--key", key, "--out", self.site / f"{key.stem}.csv", *options]
            run(
                PROGRAM, "directory", "--directory", self.own.folder / "directory.csv", *signing, "--valid-epochs", 1000
            )

    def await_stall(self, nodes):
        need(lambda: all(restart_of(node).get("stalled") for node in (*nodes, self.own)), "the stall")
        (stalled,) = {node.epoch() for node in nodes}
        return stalled

    def restart(self, *words, node=None):
        done = (node or self.own).tool("restart", *words)
        promise(done.returncode == 0, done.stderr)
        return done.stdout

    def published_by(self, maintainer):
        return ["--key", self.keys[maintainer], "--out", self.site / f"{self.keys[maintainer].stem}.csv.restart"]

    def await_verdict_after_restart(self, nodes):
        """Returns the restart's first epoch, which is empty. The next must be complete."""
        promise(until(lambda: all(restart_of(node).get("last") for node in nodes)), "not every node has the restart")
        (first,) = {restart_of(node)["last"]["first_epoch"] for node in nodes}
        promise(until(lambda: all(node.latest() > first for node in nodes)), "there is no new verdict")
        promise(nodes[0].get(f"/v1/epochs/{first + 1}")["state"] == "complete", "the second epoch has no verdict")
        return first

    def check_one_log(self, nodes):
        for epoch in range(max(node.epoch() for node in nodes)):
            summaries = [node.get(f"/v1/epochs/{epoch}") for node in nodes]
            sealed = {(each["block"], each["beacon"], each["verdict"]) for each in summaries if each.get("final")}
            promise(len(sealed) <= 1, f"epoch {epoch} has forked")

    def fetch(self, *options):
        done = attempt(PROGRAM, "fetch", "--checkpoint", self.genesis, "--all", "--format", "json", *options)
        promise(done.returncode == 0, done.stderr)
        return int(json.loads(done.stdout)["epoch"]), done.stderr

    def keep_running(self, name, *words):
        """Returns what reads its output."""
        output = self.folder / f"{name}.out"
        file = self.enterContext(output.open("w"))
        client = subprocess.Popen([str(word) for word in (PROGRAM, *words)], stdout=file, stderr=file)
        self.addCleanup(client.wait)
        self.addCleanup(client.kill)
        return output.read_text

    def start_clients(self, survivor, victim):
        """A follower and a watch. Returns what checks that they, and a new client, have crossed a restart."""
        listing = self.folder / "relays.json"
        trust = ["--checkpoint", self.genesis, "--state"]
        follow = ["fetch", "--follow", "--all", "--format", "json", "--out", listing]
        follower = self.keep_running("follower", *follow, *trust, self.folder / "follower.state")
        kept, lost = (f"{node.name}r0" for node in (survivor, victim))
        watch = self.keep_running("watch", "watch", kept, lost, *trust, self.folder / "watch")
        need(lambda: listing.exists() and "verifies 2 of the 2" in watch(), "the clients' first verdicts")

        def check(first):
            promise(until(lambda: json.loads(listing.read_text())["epoch"] > first), follower())
            promise("restarted" in follower(), "the client does not tell its user")
            promise(until(lambda: "lost verification" in watch()), watch())
            promise("cannot be had" not in watch() and f'"{kept}"' not in watch(), watch())
            promise(self.fetch("--state", self.folder / "new.state")[0] > first, "a new client gets no verdict")

        return check


class RestartTest(RestartableNetwork):
    def test_two_fifths_die_and_one_command_brings_every_node_and_client_back(self):
        nodes = self.found([1] * 10, "--term-epochs", 4)
        survivors, dead = nodes[:6], nodes[6:]
        check_clients = self.start_clients(nodes[0], nodes[9])
        checkpoint = self.folder / "checkpoint.bin"
        run(PROGRAM, "checkpoint", "--genesis", self.genesis, "--node", survivors[0].url, "--out", checkpoint)
        promise("may be moving" in self.own.tool("restart", *self.published_by(0)).stderr, "a running log is restarted")

        for node in dead:
            node.stop(signal.SIGKILL)
        stalled = self.await_stall(survivors)
        promise("driftway-audit restart" in survivors[0].log.read_text(), "the log does not say what to do")
        self.restart(*self.published_by(0))
        first = self.await_verdict_after_restart([*survivors, self.own])

        check_clients(first)
        second = attempt("/usr/bin/python3", ROOT / "examples/verify.py", checkpoint, survivors[0].url)
        promise("n1r0," in second.stdout, second.stderr)
        said = need(lambda: re.search(r"(?s)pledges +only 60%.*", survivors[0].tool("status").stdout), "the warning")
        promise(f"went from epoch {stalled - 1} to {first}" in said[0], said[0])
        metrics = survivors[0].request("/metrics")[1].decode()
        promise(f"\ndriftway_restarted_at_epoch {first}\n" in metrics and "pledged_percent 60\n" in metrics, metrics)
        self.check_audit(survivors[0], stalled, first)
        self.check_static_mirror(survivors[0], first)

        promise(until(lambda: survivors[0].latest() > first + 4), "the next committee has no verdict")
        dead[0].start()
        promise(until(lambda: dead[0].latest() > first + 4 and dead[0].is_verified()), "a node that returns is lost")
        promise("the network was restarted" in dead[0].log.read_text(), "it does not say so")
        self.check_one_log([*survivors, dead[0]])

    def test_28_percent_of_the_honest_die_and_the_colluders_look_alive_only_until_the_command(self):
        """So the record may seat them. They then keep their links, and never endorse, pledge, vote or report."""
        colluders, *honest = self.found([3] + [1] * 17, "--seats", 10, "--term-epochs", 6)
        dead = [node for node in honest if node.status()["seats"]][:5]
        survivors = [node for node in honest if node not in dead]
        check_clients = self.start_clients(survivors[0], dead[0])
        for node in dead:
            node.stop(signal.SIGKILL)
        self.await_stall([colluders, *survivors])
        *signing, published = self.published_by(0)
        proposal = self.folder / "restart.txt"
        said = self.own.tool("restart", *signing, proposal).stderr
        promise("75% of the relays can endorse" in said and "11 of the 11 new seats are up" in said, said)
        colluders.process.send_signal(signal.SIGSTOP)
        proposal.rename(published)
        first = self.await_verdict_after_restart([*survivors, self.own])
        check_clients(first)

        promise(until(lambda: survivors[0].latest() > first + 6), "the next committee has no verdict")
        colluders.process.send_signal(signal.SIGCONT)
        promise(until(lambda: colluders.latest() > first + 6), "a node that was frozen is lost")
        self.check_one_log([colluders, *survivors])

    def test_after_a_restart_with_two_fifths_dead_the_log_bears_the_loss_of_a_survivor(self):
        nodes = self.found([1] * 10, "--term-epochs", 12)
        for node in nodes[6:]:
            node.stop(signal.SIGKILL)
        self.await_stall(nodes[:6])
        self.restart(*self.published_by(0))
        first = self.await_verdict_after_restart(nodes[:6])
        need(lambda: nodes[0].status()["epoch"] > first + 2, "the first epoch that excuses the dead")
        nodes[5].stop(signal.SIGKILL)
        lost_in = nodes[0].epoch()
        promise(until(lambda: all(node.epoch() > lost_in + 2 for node in nodes[:5])), "every survivor is needed")

    def test_no_restart_is_needed_if_two_fifths_without_seats_lose_their_disks_in_each_of_two_epochs(self):
        nodes = self.found([1] * 20, "--seats", 4, "--term-epochs", 48, epoch_seconds=8)
        others = [node for node in nodes if not node.status()["seats"]]
        member = next(node for node in nodes if node not in others)
        for victims in (others[:8], others[8:]):
            before = member.epoch()
            need(lambda before=before: member.epoch() > before, "a new epoch")
            time.sleep(1)
            for node in victims:
                node.stop(signal.SIGKILL)
                shutil.rmtree(node.data)
                node.start("--recover")
        lost_in = member.epoch()
        promise(
            until(lambda: restart_of(member)["last_pledged_percent"] == 100 and member.epoch() > lost_in + 2),
            "it stops",
        )
        self.check_one_log(nodes)

    def check_audit(self, node, stalled, first):
        checkpoint = re.findall(r'checkpoint = "(\d+:\w+)', node.log.read_text())[-1]
        exported = self.folder / "exported"
        for epoch in (stalled - 1, first, first + 1):
            log = ["--genesis", self.genesis, "--node", node.url, "--epoch", epoch]
            summary = run(PROGRAM, "recompute", *log, "--checkpoint", checkpoint, "--format", "summary")
            promise(node.get(f"/v1/epochs/{epoch}")["block"] in summary, summary)
            run(PROGRAM, "export", *log, "--out", exported)
            from_file = run(PROGRAM, "recompute", "--genesis", self.genesis, "--file", exported, "--format", "summary")
            promise(from_file == summary, from_file)
        fate = node.get(f"/v1/epochs/{stalled}/reports/0?hash={'0' * 64}")
        promise((fate["state"], fate["skipped_by"]) == ("skipped", first), str(fate))
        explained = run(PROGRAM, "explain", "n1r0", "--node", node.url)
        promise("Verified" in explained, "the finding is not explained")
        promise(f"{first - 1}: skipped by a restart" in explained, explained)
        lacking = attempt(PROGRAM, "export", *log[:-1], stalled, "--out", exported)
        promise("restart has skipped" in lacking.stderr, lacking.stderr)
        past = run(PROGRAM, "history", "relay", "n1r0", "--node", node.url, "--format", "csv")
        promise(f"\n{stalled},{first - 1},,,,,,skipped," in past and "not-kept" not in past, past)

    def check_static_mirror(self, node, first):
        (script,) = re.findall(r"(?s)```sh\n(umask 022.*?)```", (ROOT / "docs/mirrors.md").read_text())
        run("sh", "-c", f"node={node.url}\n{script}", cwd=self.site)
        promise(self.fetch("--state", self.folder / "static.state", "--from", f"http://{SITE}")[0] > first, "it is old")

    def test_it_takes_most_maintainers_and_neither_a_timeout_nor_one_of_three_will_do(self):
        *survivors, one, other = self.found([1] * 5, maintainers=3, epoch_seconds=3)
        for node in (one, other):
            node.stop(signal.SIGKILL)
        self.await_stall(survivors)
        edition = self.site / f"{self.keys[0].stem}.csv"
        promise("not replaced" in self.own.tool("restart", "--out", edition).stderr, "a slip costs the directory")
        self.restart(*self.published_by(0))
        proposal = self.published_by(0)[-1]
        self.published_by(2)[-1].write_text(proposal.read_text().replace("signed", "forged"))
        need(lambda: all("is no record of a restart" in node.log.read_text() for node in survivors), "the files' poll")
        promise(not until(lambda: any(restart_of(node)["endorsed"] for node in survivors), 4), "one maintainer decides")
        refusal = survivors[0].request("/v1/endorsements", "POST", proposal.read_bytes())
        promise(refusal[0] == 400 and b"no relay of this node" in refusal[1], "any local user can have it endorse")

        survivors[0].stop()
        promise(
            "only 40% of the relays" in self.own.tool("restart", proposal, *self.published_by(1)).stderr, "it signs"
        )
        survivors[0].start()
        need(survivors[0].status, "its return")
        self.restart(proposal, *self.published_by(1))
        self.await_verdict_after_restart(survivors)
        promise("already been restarted" in self.restart(proposal, node=survivors[0]), "a late operator is misled")

        rows = survivors[0].request("/v1/epochs/latest/verdict.csv")[1].decode().splitlines()
        (self.folder / "dead.csv").write_text("\n".join([rows[0], *(row for row in rows if ",offline," in row)]))
        self.publish_editions("--exclude", self.folder / "dead.csv", "--force")
        promise(until(lambda: all("now lists 3 relays" in node.log.read_text() for node in survivors)), "they stay")

    def test_a_committee_that_was_only_cut_off_returns_with_an_orphan_and_forks_nothing(self):
        nodes = self.found([1] * 10, "--seats", 4, "--term-epochs", 12, epoch_seconds=6)
        members = [node for node in nodes if node.status()["seats"]]
        others = [node for node in nodes if node not in members]
        # It has all the pledges that it needs, so it seals this epoch unseen.
        need(lambda: all(node.status()["reports_held"] < 10 for node in members), "a new epoch")
        need(lambda: all(node.status()["reports_held"] == 10 for node in members), "the reports")
        for node in members:
            node.move_to_side(1)
        stalled = self.await_stall(others)
        need(lambda: members[0].get(f"/v1/epochs/{stalled}").get("final"), "the unseen seal")
        orphan = members[0].get(f"/v1/epochs/{stalled}")
        asking = f"/v1/epochs/{stalled}/reports/0?hash="
        # A receipt ends with the saved report's hash, a count, and the four hashes of its path.
        asking += bytes.fromhex(members[0].get(asking + "0" * 64)["receipt"])[-161:-129].hex()
        promise(members[0].get(asking)["state"] == "saved", "the report is not in the unseen block")
        client = ["--state", self.folder / "client.state"]
        with members[0].inside():
            promise(self.fetch(*client, "--from", members[0].url)[0] == stalled, "the client lacks the unseen verdict")

        proposal = self.folder / "restart.txt"
        self.restart("--out", proposal)
        for node in others:
            self.restart(proposal, node=node)
        first = self.await_verdict_after_restart(others)
        promise(all(node.epoch() == stalled + 1 for node in members), "the old committee went on")
        promise(others[0].get(asking)["state"] == "skipped", "the new side does not know the report's fate so far")
        promise("have pledged" in members[0].tool("status").stdout, "the old side does not say why it waits")

        for node in members:
            node.move_to_side(0)
        promise(until(lambda: all(node.latest() > first for node in members)), "the old committee is left behind")

        def fates():
            return {(fate.get("state"), fate.get("skipped_by")) for fate in (node.get(asking) for node in nodes)}

        promise(until(lambda: fates() == {("saved", first)}), f"a saved report is lost: {fates()}")
        for node in (members[0], others[0]):
            summary = node.get(f"/v1/epochs/{stalled}")
            promise((summary["verdict"], summary["skipped_by"]) == (orphan["verdict"], first), str(summary))
        explained = json.loads(run(PROGRAM, "explain", "n1r0", "--node", members[0].url, "--format", "json"))
        past = [line["epoch"] for line in explained["history"]]
        promise(stalled - 1 in past and stalled not in past, f"the orphan {stalled} counts as a relay's past: {past}")
        for command in (["explain", "n1r0"], ["history", "groups"], ["history", "round-trips"]):
            for epoch in (stalled - 1, stalled):
                done = attempt(PROGRAM, *command, "--node", members[0].url, "--epoch", epoch)
                promise((done.returncode, "orphan" in done.stderr) == (0, epoch == stalled), done.stderr)
        log = ["--genesis", self.genesis, "--node", others[0].url, "--epoch", stalled, "--format", "summary"]
        recomputed = attempt(PROGRAM, "recompute", *log)
        promise(orphan["verdict"] in recomputed.stdout and "orphan" in recomputed.stderr, recomputed.stderr)
        promise(self.fetch(*client, "--from", others[0].url)[0] > first, "a client that held the orphan is stuck")
        self.check_one_log(nodes)

    def test_a_committee_that_returns_midway_is_stopped_by_the_endorsers_and_a_second_command_ends_that(self):
        nodes = self.found([1] * 10, "--term-epochs", 12)
        here, away = nodes[:6], nodes[6:]
        for node in away:
            node.move_to_side(1)
        stalled = self.await_stall(here)
        proposal = self.folder / "restart.txt"
        self.restart("--out", proposal)
        for node in here[:5]:
            self.restart(proposal, node=node)
        for node in away:
            node.move_to_side(0)
        need(lambda: all(node.epoch() > stalled for node in (*nodes, self.own)), "the old committee's seal")
        promise(self.await_stall(nodes) == stalled + 1, "half of the relays have pledged enough")
        promise("does not pledge until epoch 12" in here[0].tool("status").stdout, "an endorser does not say so")
        promise("the log has gone on" in here[5].tool("restart", proposal).stderr, "the old record is still endorsed")
        self.restart(*self.published_by(0))
        promise(self.await_verdict_after_restart(nodes) == 24, "the second record does not clear the first")
        self.check_one_log(nodes)

    def test_an_endorsement_outlives_a_kill_and_a_restored_disk_gives_no_second(self):
        nodes = self.found([1] * 10, "--seats", 4, "--term-epochs", 12)
        dead = [node for node in nodes if node.status()["seats"]][:2]
        for node in dead:
            node.stop(signal.SIGKILL)
        killed, restored, rebuilt, *others = survivors = [node for node in nodes if node not in dead]
        self.await_stall(survivors)
        restored.stop()
        backup = shutil.copytree(restored.data, self.folder / "backup")
        restored.start()
        self.await_stall(survivors)
        proposal = self.folder / "restart.txt"
        self.restart("--out", proposal)
        for node in (killed, restored):
            self.restart(proposal, node=node)
            node.stop(signal.SIGKILL)
        shutil.rmtree(restored.data)
        shutil.copytree(backup, restored.data)
        rebuilt.stop(signal.SIGKILL)
        for node in (killed, restored):
            node.start()
        promise(until(lambda: restart_of(killed).get("endorsed")), "the endorsement is forgotten")
        need(lambda: restart_of(restored).get("stalled"), "the restored node")
        promise("tickets" in restored.tool("restart", proposal).stderr, "a disk that forgot its promise endorses")

        for node in others:
            self.restart(proposal, node=node)
        others[0].stop(signal.SIGKILL)
        others[0].start()
        shutil.rmtree(rebuilt.data)
        rebuilt.config.unlink()
        promise(until(lambda: restart_of(killed)["last"]), "there is no restart")
        first = restart_of(killed)["last"]["first_epoch"]
        promise(until(lambda: killed.latest() > first), "there is no new verdict")
        with rebuilt.inside():
            run(
                PROGRAM,
                "init",
                "--restore",
                "--dir",
                rebuilt.folder,
                "--checkpoint",
                self.genesis,
                "--from",
                killed.url,
            )
        rebuilt.start("--recover")
        promise(until(lambda: restart_of(killed)["last_pledged_percent"] == 80), "the new disks never pledge")
        self.check_one_log(survivors)

    def test_a_new_committee_that_dies_at_once_is_replaced_in_turn(self):
        """The first record has 8 seats among 9 relays, so the large machine holds too many of them."""
        dead, away, large, *others = self.found([2, 4, 4, 3, 2], epoch_seconds=3)
        for node in (dead, away):
            node.stop(signal.SIGKILL)
        self.await_stall([large, *others])
        proposal = self.folder / "restart.txt"
        self.restart("--out", proposal)
        large.stop(signal.SIGKILL)
        away.start()
        survivors = [away, *others]
        self.await_stall(survivors)
        promise("would stall at once" in self.own.tool("restart", proposal, *self.published_by(0)).stderr, "it signs")
        self.restart(proposal, *self.published_by(0), "--force")
        need(lambda: all(node.epoch() == 24 for node in (*survivors, self.own)), "the first restart")
        self.await_stall(survivors)
        self.restart(*self.published_by(0))
        promise(until(lambda: all(node.latest() > 48 for node in survivors)), "the second has no verdict")
        promise(self.fetch("--state", self.folder / "client.state")[0] > 48, "a client cannot follow both")
        self.check_one_log(survivors)

    def test_it_ends_the_pause_after_many_lost_tickets(self):
        large, *others = nodes = self.found([3, 3, 2], epoch_seconds=3)
        large.stop()
        shutil.rmtree(large.data)
        large.start("--recover")
        need(lambda: "paused until a restart" in others[0].tool("status").stdout, "the pause")
        self.await_stall(nodes)
        self.restart(*self.published_by(0))
        self.await_verdict_after_restart(nodes)
        promise(until(lambda: restart_of(large)["last_pledged_percent"] == 100), "the new disk never pledges")
        promise(until(lambda: large.tool("status").returncode == 0), "its node is not well")


if __name__ == "__main__":
    unittest.main()

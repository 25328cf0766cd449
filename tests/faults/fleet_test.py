"""An operator with several machines: set up from one inventory, watched, scraped and rebuilt."""

import csv
import http.server
import json
import re
import shutil
import signal
import subprocess
import threading
import unittest
import urllib.request

from known_bugs import promise
from network import PATIENCE_S, PROGRAM, ROOT, NetworkTest, attempt, need, run

MONITOR_PORT, WATCH_PORT = 7403, 7404


class Webhook(http.server.HTTPServer):
    def __init__(self):
        super().__init__(("127.0.0.1", 0), WebhookHandler)
        self.url = f"http://127.0.0.1:{self.server_port}/secret-path/"
        self.status = 200
        self.taken, self.refused = [], []
        threading.Thread(target=self.serve_forever, daemon=True).start()


class WebhookHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        message = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        is_sound = self.path == "/secret-path/" and self.headers["Idempotency-Key"] == message["id"]
        status = self.server.status if is_sound else 400
        (self.server.taken if status == 200 else self.server.refused).append(message)
        self.send_response(status)
        self.end_headers()


def scrape(address):
    with urllib.request.urlopen(f"http://{address}/metrics", timeout=PATIENCE_S) as response:
        return response.read().decode()


class FleetTest(NetworkTest):
    def launch_fleet(self, machines, relays, *options, epoch_seconds):
        self.inventory = self.folder / "fleet.csv"
        rows = ["machine,id,address,country,lat,lon,monitor"]
        for _ in range(machines):
            machine = self.machine(relays=0)
            machine.config.unlink()
            name, address = machine.name, machine.addresses[0]
            rows += [f"{name},{name}r{i},{address},DE,50.1,8.7,{address}:{MONITOR_PORT}" for i in range(relays)]
        self.inventory.write_text("\n".join(rows) + "\n")
        listed = run(PROGRAM, "init", "--fleet", self.inventory, "--dir", self.folder, "--network", "trial", "--force")
        self.machines[0].directory_rows = listed.splitlines()[1:]
        self.launch(0, *options, epoch_seconds=epoch_seconds)
        need(lambda: self.fleet_status("verified") == [str(relays)] * machines, "every relay to be verified")
        return self.machines

    def fleet_status(self, column):
        done = attempt(PROGRAM, "status", "--fleet", self.inventory, "--format", "csv")
        rows = {row["machine"]: row for row in csv.DictReader(done.stdout.splitlines())}
        self.assertEqual(done.returncode, any(row["state"] != "ok" for row in rows.values()), done.stderr)
        return [rows[machine.name][column] for machine in self.machines]

    def start_watch(self, *options):
        self.mail = self.folder / "mail"
        self.mail.touch()
        hook = f'cat "$DRIFTWAY_FILE" >> {self.mail}'
        command = [PROGRAM, "watch", "--checkpoint", self.genesis, "--hook", hook, *options]
        with (self.folder / "watch.log").open("w") as log:
            watch = subprocess.Popen([*command, "--metrics", f"127.0.0.1:{WATCH_PORT}"], stderr=log)
        self.addCleanup(watch.wait)
        self.addCleanup(watch.kill)
        need(self.watched_epoch, "watch to see a verdict")
        return watch

    def watched_epoch(self):
        return max(map(int, re.findall(r"epoch (\d+) verifies", (self.folder / "watch.log").read_text())), default=0)

    def pass_verdicts(self, count):
        epoch = self.watched_epoch() + count
        need(lambda: self.watched_epoch() >= epoch, f"watch to see epoch {epoch}")

    def messages(self):
        return [json.loads(line) for line in self.mail.read_text().split("\n")[:-1]]

    def killed_between_probings(self, victim):
        """One that dies in a probing's first round has answered some partners, and so is not yet `offline`."""
        other = next(machine for machine in self.machines if machine is not victim)
        status = victim.status()
        if not status or status["reports_held"] < status["roster_size"]:
            return False
        victim.process.send_signal(signal.SIGSTOP)
        if other.epoch() == status["epoch"]:
            victim.stop(signal.SIGKILL)
        else:
            victim.process.send_signal(signal.SIGCONT)
        return not victim.is_running()

    def test_one_message_names_a_dead_machines_relays_and_one_its_return(self):
        machines = self.launch_fleet(10, 20, "--seats", 16, epoch_seconds=8)
        victim = min(machines, key=lambda machine: len(machine.status()["seats"]))  # So that a quorum is left.
        name = victim.name
        webhook = Webhook()
        options = ["--fleet", self.inventory, "--webhook", webhook.url]
        watch = self.start_watch(*options)
        webhook.status = 503
        need(lambda: self.killed_between_probings(victim), "the end of a probing")
        (lost,) = need(self.messages, "the message")
        ids = sorted(f"{name}r{i}" for i in range(20))
        self.assertEqual(lost["subject"], f"20 relays of {name} lost verification (offline)")
        self.assertEqual(sorted(re.findall(r'"(n\w+)"', lost["text"])), ids)
        self.assertRegex(lost["text"], r"unverified \(offline\) from epoch \d+, which closed at \d{4}-.*Z")
        self.assertEqual(self.fleet_status("state"), ["down" if each is victim else "ok" for each in machines])
        reason = f'driftway_relay_status{{relay="{name}r0",machine="{name}",status="unverified",reason="offline"}} 1'
        self.assertIn(reason, scrape(f"127.0.0.1:{WATCH_PORT}"))

        self.pass_verdicts(1)
        watch.kill()  # The hook has had the message, and the webhook has not.
        watch.wait()
        self.assertEqual(webhook.refused[0], lost)
        self.assertNotIn("secret-path", (self.folder / "watch.log").read_text())
        webhook.status = 200
        self.start_watch(*options)
        victim.start()
        need(lambda: len(self.messages()) > 1, "the second message")
        self.pass_verdicts(2)
        self.assertEqual(
            [each["subject"] for each in self.messages()[1:]], [f"20 relays of {name} regained verification"]
        )
        self.assertEqual(sorted(relay["id"] for relay in self.messages()[1]["relays"]), ids)
        self.assertEqual(webhook.taken, self.messages())

    def test_one_command_applies_every_change_and_no_standing_is_lost(self):
        n1, n2, n3, n4, _ = self.launch_fleet(5, 3, "--term-epochs", 2, epoch_seconds=4)
        n2.add_address("10.0.2.9")

        def apply(**changes):
            """Gives each id a machine or none, and does what the manual does on every machine."""
            rows = [row for row in self.inventory.read_text().splitlines() if row.split(",")[1] not in changes]
            for relay, machine in changes.items():
                if machine:
                    address = machine.addresses[0]
                    rows.append(f"{machine.name},{relay},{address},DE,50.1,8.7,{address}:{MONITOR_PORT}")
            self.inventory.write_text("\n".join(rows) + "\n")
            before = {machine: machine.config.exists() and machine.config.read_text() for machine in self.machines}
            listed = run(PROGRAM, "init", "--fleet", self.inventory, "--dir", self.folder, "--force").splitlines()[1:]
            self.machines[0].directory_rows = listed
            self.publish_directory()
            for machine in self.machines:
                if machine.config.read_text() != before[machine]:
                    machine.stop()
                    self.assertEqual(machine.tool("node", "--prepare-only").returncode, 0)
                    machine.start()
            return dict(row.split(",")[:2] for row in listed)

        def summaries(machine):
            return {relay["id"]: relay["summary"] for relay in machine.get("/v1/relays").get("relays", [])}

        def ever_lacked_standing():
            explanations = (n4.get(f"/v1/epochs/{epoch}/explanation?relay=n4r0") for epoch in range(1, n4.latest() + 1))
            witnesses = (witness for each in explanations for witness in each["witnesses"])
            return {witness["id"] for witness in witnesses if witness["mute"] == "no-witness"}

        self.inventory.write_text(self.inventory.read_text().replace("n2,n2r2,10.0.2.1", "n2,n2r2,10.0.2.9"))
        apply()
        need(n2.is_verified, "the new address to be verified")
        keys = {row.split(",")[0]: row.split(",")[1] for row in self.machines[0].directory_rows}
        joiner = self.machine(relays=0)
        joiner.config.unlink()
        shutil.copy(self.genesis, joiner.folder)
        listed = apply(n1r0=n3, n2r2=None, n2r1=joiner, newcomer=joiner)
        self.assertEqual(listed | keys, keys | listed)
        need(lambda: summaries(n2).get("n2r2") == "left, and safe to remove", "the retired relay to leave")
        need(lambda: n3.is_verified() and joiner.is_verified(), "the moved and the new relays to be verified")
        self.assertEqual((list(summaries(n1)), list(summaries(joiner))), (["n1r1", "n1r2"], ["n2r1", "newcomer"]))

        # A retired relay's address may be given up.
        with n2.inside():
            run("ip", "address", "delete", "10.0.2.9/16", "dev", "eth0")
        self.assertEqual(apply(n2r0=None)["n1r0"], keys["n1r0"])
        need(lambda: set(summaries(n2).values()) == {"left, and safe to remove"}, "the whole machine to leave")
        self.assertEqual(apply(n2r0=n2, n2r2=n1)["n2r2"], keys["n2r2"])
        need(lambda: n1.is_verified() and n2.is_verified(), "the relays to return")
        need(lambda: set(self.fleet_status("state")) == {"ok"}, "every machine to be well")
        self.assertEqual(ever_lacked_standing(), {"newcomer"})

    def test_a_machine_that_does_not_run_what_the_inventory_says_is_failing(self):
        (machine,) = self.launch_fleet(1, 4, epoch_seconds=3)
        as_run = self.inventory.read_text()
        last_row = as_run.splitlines(keepends=True)[-1]

        def problem(inventory):
            self.inventory.write_text(inventory)
            return self.fleet_status("problem")[0]

        need(lambda: problem(as_run) == "", "a sound machine")
        for old, new, words in [
            ("n1r1,10.0.1.1,", "n1r1,10.0.1.9,", 'at another address than in the inventory: "n1r1"'),
            ("n1r2,10.0.1.1,DE,50.1", "n1r2,10.0.1.1,DE,50.2", 'with another claim than in the inventory: "n1r2"'),
            (last_row, "", 'not in the inventory for this machine, and not leaving: "n1r3"'),
        ]:
            self.assertIn(words, problem(as_run.replace(old, new)))
        need(lambda: problem(as_run.replace("50.1", "50.12")) == "", "degrees to be rounded as `init` rounds them")

        self.inventory.write_text(as_run.replace(last_row, ""))
        run(PROGRAM, "init", "--fleet", self.inventory, "--dir", self.folder, "--force")
        machine.stop()
        machine.start()
        need(lambda: problem(as_run.replace(last_row, "")) == "", "the machine to be well with a relay that leaves")
        self.assertIn('leaving, though the inventory has it: "n1r3"', problem(as_run))

    def test_a_moved_key_leaves_its_old_folder_though_the_first_run_is_killed(self):
        inventory, own_name = self.folder / "fleet.csv", self.folder / "nodes/a/own-name"
        init = [PROGRAM, "init", "--fleet", inventory, "--dir", self.folder / "nodes", "--network", "trial", "--force"]

        def put_it_on(machine):
            rows = [f"{name},r{n},192.0.2.{ord(name)},DE,50.1,8.7\n" for n, name in enumerate(("a", "b", machine))]
            inventory.write_text("machine,id,address,country,lat,lon\n" + "".join(rows))

        put_it_on("a")
        run(*init)
        (own_name.parent / "keys/r2.key").rename(own_name)
        settings = own_name.with_name("node.toml")
        settings.write_text(settings.read_text().replace("keys/r2.key", own_name.name))
        put_it_on("b")
        killing = ["strace", "-o", "/dev/null", "-P", own_name, "-e", "inject=?unlink,unlinkat:signal=KILL"]
        self.assertEqual(attempt(*killing, *init).returncode, -signal.SIGKILL)
        shutil.copy(own_name, backup := own_name.with_name("backup"))
        run(*init)
        promise(not own_name.exists(), "the key is in both folders")
        self.assertEqual(backup.read_text(), (self.folder / "nodes/b/keys/r2.key").read_text())
        self.assertEqual([each.name for each in own_name.with_name("keys").iterdir()], ["r0.key"])

    def test_a_failed_read_never_passes_for_an_absent_machine_or_key(self):
        inventory, nodes = self.folder / "fleet.csv", self.folder / "nodes"
        init = [PROGRAM, "init", "--fleet", inventory, "--dir", nodes, "--network", "trial", "--force"]
        rows = "machine,id,address,country,lat,lon\na,r0,192.0.2.1,DE,50.1,8.7\n{},DE,50.1,8.7\n"
        inventory.write_text(rows.format("c,r1,192.0.2.3"))
        run(*init)
        key = (nodes / "c/keys/r1.key").read_text()
        inventory.write_text(rows.format("d,r1,192.0.2.4"))
        for fault in (
            ["-P", nodes / "c/node.toml", "-P", nodes / "c/keys", "-e", "inject=all:error=EIO"],
            ["-P", nodes, "-e", "inject=getdents64:error=EIO:when=1"],
        ):
            done = attempt("strace", "-o", "/dev/null", *fault, *init)
            self.assertEqual((done.returncode, "Input/output error" in done.stderr), (1, True), done.stderr)
        (closed := nodes / "lost+found").mkdir()
        run("strace", "-o", "/dev/null", "-P", closed / "node.toml", "-e", "inject=all:error=EACCES", *init)
        self.assertEqual([(each.parts[-3], each.read_text()) for each in nodes.glob("*/keys/r1.key")], [("d", key)])

    def test_a_stall_is_told_and_so_is_its_end(self):
        machines = self.launch_fleet(4, 1, "--valid-epochs", 1000, epoch_seconds=4)
        watch = self.start_watch("n1r0")
        second = attempt(PROGRAM, "watch", "--checkpoint", self.genesis, "n1r0")
        self.assertIn("another watch is using", second.stderr)
        for machine in machines:
            machine.stop()
        need(self.messages, "word of the stall")
        self.assertIn("\ndriftway_watch_lacks_verdict 1\n", scrape(f"127.0.0.1:{WATCH_PORT}"))
        watch.terminate()
        self.assertEqual(watch.wait(PATIENCE_S), 0)
        once = [PROGRAM, "watch", "--checkpoint", self.genesis, "--once", "--format", "csv", "n1r0"]
        self.assertEqual(run(*once), "message,event,epoch,time,id,machine,status,reason\n")
        for machine in machines:
            machine.start()
        need(lambda: ",verdict-again," in run(*once), "word of the stall's end")
        self.assertEqual([each["event"] for each in self.messages()], ["no-verdict"])

    def test_a_loss_that_ends_while_watch_is_stopped_is_told_unless_it_is_forged(self):
        node, *_, victim = self.launch_fleet(5, 2, "--term-epochs", 2, epoch_seconds=4)
        once = [PROGRAM, "watch", "--checkpoint", self.genesis, "--once", "--format", "json", f"{victim.name}r0"]
        states = [self.folder / name for name in ("honest", "seal", "verdict")]
        for state in states:
            self.assertEqual(run(*once, "--state", state), "")

        def has(finding):
            verdict = node.request("/v1/epochs/latest/verdict.csv")[1].decode()
            return re.search(f"{victim.name}r0,.*{finding}", verdict)

        victim.stop(signal.SIGKILL)
        need(lambda: has("offline"), "the loss")
        victim.start()
        need(lambda: has(r"\bverified"), "its end")
        told = run(*once, "--state", states[0], "--from", f"{node.addresses[0]}:{MONITOR_PORT}").splitlines()
        self.assertEqual([json.loads(line)["event"] for line in told], ["lost", "regained"])

        class Forger(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                status, body = node.request(self.path)
                self.send_response(status)
                self.end_headers()
                self.wfile.write(body[:-9] + bytes(byte ^ self.path.endswith(self.server.file) for byte in body[-9:]))

        mirror = http.server.HTTPServer(("127.0.0.1", 0), Forger)
        threading.Thread(target=mirror.serve_forever, daemon=True).start()
        for state in states[1:]:
            mirror.file = state.name
            done = attempt(*once, "--state", state, "--from", f"127.0.0.1:{mirror.server_port}")
            lost, regained = (each for line in done.stdout.splitlines() for each in json.loads(line)["relays"])
            self.assertEqual((lost["reason"], regained["event"]), ("in-a-missed-verdict", "regained"))
            self.assertIn("cannot be had", done.stderr)

    def test_missed_verdicts_are_fetched_though_the_newest_verifies_no_mirror(self):
        mirror, *others = self.launch_fleet(5, 1, epoch_seconds=4)
        once = [PROGRAM, "watch", "--checkpoint", self.genesis, "--once", f"{mirror.name}r0"]
        self.assertEqual(run(*once), "")
        for machine in [*others, mirror]:
            machine.stop()
            if machine is mirror:
                machine.edit('country = "DE"\nlat = 50.1\nlon = 8.7', 'country = "AU"\nlat = -33.9\nlon = 151.2')
            else:
                machine.set("public_http", [])
            machine.start()
        need(lambda: b",AU," in mirror.request("/v1/epochs/latest/verdict.csv")[1], "the false claim")
        later = need(mirror.latest, "a verdict") + 2
        need(lambda: mirror.latest() >= later, "two more verdicts")
        done = attempt(*once)
        self.assertIn("lost verification", done.stdout)
        self.assertNotIn("cannot be had", done.stderr)

    def test_a_node_with_no_local_address_is_asked_at_its_monitor(self):
        node, *_ = self.launch_fleet(4, 1, epoch_seconds=4)
        node.stop()
        node.set("local_http", [])
        node.start()
        need(lambda: f"{node.name}r0" in node.tool("status").stdout, "its status")

    def test_an_altered_verdict_is_not_believed(self):
        node, *_ = self.launch_fleet(4, 1, epoch_seconds=4)

        class Forger(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                status, body = node.request(self.path)
                self.send_response(status)
                self.end_headers()
                self.wfile.write(body[:50] + bytes(byte ^ self.server.flip for byte in body[50:51]) + body[51:])

        mirror = http.server.HTTPServer(("127.0.0.1", 0), Forger)
        threading.Thread(target=mirror.serve_forever, daemon=True).start()
        source = ["--checkpoint", self.genesis, "--from", f"127.0.0.1:{mirror.server_port}"]
        for mirror.flip, events in [(1, ["no-verdict"]), (0, ["verdict-again", "lost"])]:
            lines = run(PROGRAM, "watch", "--once", "--format", "json", *source, "n1r0", "mistyped").splitlines()
            self.assertEqual([json.loads(line)["event"] for line in lines], events)

    def test_a_dead_machine_is_rebuilt_from_its_keys_alone(self):
        *_, victim = self.launch_fleet(5, 2, "--term-epochs", 2, epoch_seconds=4)
        victim.stop(signal.SIGKILL)
        relays = victim.config.read_text().split("[[relay]]")[1:]
        (victim.folder / "keys").rename(self.folder / "backup")
        shutil.rmtree(victim.folder)
        victim.folder.mkdir()
        restore = [PROGRAM, "init", "--restore", "--dir", victim.folder, "--checkpoint", self.genesis]
        self.assertIn("put the old keys back", attempt(*restore).stderr)
        (self.folder / "backup").rename(victim.folder / "keys")
        run(PROGRAM, "keygen", victim.folder / "keys/stray.key")
        offline = f"{victim.name}r0,.*offline"
        need(lambda: re.search(offline, self.machines[0].request("/v1/epochs/latest/verdict.csv")[1].decode()), offline)
        with victim.inside():
            done = attempt(*restore, "--monitor", f"{victim.addresses[0]}:{MONITOR_PORT}")
        self.assertEqual(done.returncode, 0, done.stderr)
        self.assertIn("does not have the key keys/stray.key", done.stderr)
        self.assertIn("--recover", done.stderr)
        self.assertEqual(victim.config.read_text().split("[[relay]]")[1:], relays)
        self.assertEqual((victim.folder / "genesis.bin").read_bytes(), self.genesis.read_bytes())
        self.publish_directory()
        victim.start("--recover")
        need(lambda: self.fleet_status("verified")[-1] == "2" and victim.status()["voting"], "its relays and its votes")

    @unittest.skipUnless(shutil.which("promtool"), "it needs Debian's prometheus")
    def test_the_rules_and_the_dashboard_use_metrics_that_are_served(self):
        node, *_ = self.launch_fleet(4, 1, epoch_seconds=4)
        self.start_watch("n1r0")
        texts = [scrape(f"{node.addresses[0]}:{MONITOR_PORT}"), scrape(f"127.0.0.1:{WATCH_PORT}")]
        for text in texts:
            run("promtool", "check", "metrics", input=text)
            self.assertIn(f'driftway_build_info{{version="{run(PROGRAM, "--version").strip()}"}} 1', text)
            self.assertIn('driftway_verdict_relays{country="DE",status="verified"} 4', text)
            self.assertIn('driftway_relay_status{relay="n1r0",status="verified",reason="', text)
        shipped = ROOT / "packaging/monitoring"
        run("promtool", "check", "config", shipped / "prometheus.yml")
        run("promtool", "test", "rules", ROOT / "tests/faults/alerts_test.yml")
        panels = json.loads((shipped / "dashboard.json").read_text())["panels"]
        queries = [target["expr"].replace("$__rate_interval", "5m") for panel in panels for target in panel["targets"]]
        rules = [{"record": f"query{number}", "expr": query} for number, query in enumerate(queries)]
        (self.folder / "queries.yml").write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
        run("promtool", "check", "rules", self.folder / "queries.yml")
        used = set(re.findall(r"driftway_\w+", " ".join(queries) + (shipped / "alerts.yml").read_text()))
        self.assertEqual(used - set(re.findall(r"# HELP (\w+)", "".join(texts))), set())


if __name__ == "__main__":
    unittest.main()

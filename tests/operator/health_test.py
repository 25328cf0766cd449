"""An operator learns that a relay is not verified, and why."""

import re
import shutil
import unittest
from typing import Any

from operators import LOCAL_PORT, PEER_PORT, SEED, Operator, OperatorTest, attempt, failure, run


def wait_for_health(operator: Operator, health: str) -> Any:
    return operator.wait_for("/v1/relays", lambda answer: answer["relays"][-1]["health"] == health)["relays"]


def doctor(operator: Operator) -> str:
    return attempt("doctor", "--config", operator.config).stdout.decode()


class Health(OperatorTest):
    def test_a_relay_that_no_probe_reaches(self) -> None:
        *others, eve = self.found("ada", "ben", "cy", "dee", "eve")
        stale = f'probe_listen = ["{eve.address}:{PEER_PORT + 9}"]'
        eve.edit("probe_listen = []", stale)
        for each in self.operators:
            each.start("--new")
        eve.wait_for("/v1/relays", lambda answer: answer["relays"][0]["summary"] == "unverified (offline)")
        self.assertIn('"eve": unverified (offline)', failure("status", "--config", eve.config))
        self.assertIn('warning: relay "eve": unverified (offline)', eve.log.read_text())
        metrics = eve.request("/metrics")[1].decode()
        self.assertIn("\ndriftway_relays_failing 1\n", metrics)
        self.assertIn('\ndriftway_relay_verified{relay="eve"} 0\n', metrics)
        report = failure("doctor", "--config", eve.config)
        self.assertRegex(report, rf"FAIL +binding .*`probe_listen` binds {eve.address}:{PEER_PORT + 9}")
        self.assertRegex(report, r"FAIL +claim .* 0 of the \d partners")
        self.assertNotIn("firewall and", report)
        self.assertRegex(report, r"warn +probes: .* answers to only 0 of")

        eve.edit(stale, "probe_listen = []")
        self.assertIn("Restart it", doctor(eve))
        eve.stop()
        eve.start()
        wait_for_health(eve, "verified")
        self.assertIn('info: relay "eve": verified', eve.log.read_text())

        wait_for_health(others[0], "verified")
        run("keygen", others[0].folder / "new.key")
        others[0].edit('"relay.key"', '"new.key"')
        self.assertNotIn("verified since", doctor(others[0]))
        others[0].stop()
        others[0].start()
        wait_for_health(others[0], "not-enrolled")
        self.assertIn("not enrolled", failure("status", "--config", others[0].config))
        self.assertRegex(doctor(others[0]), r'(?s)the directory needs this id with key.*claim of "ada": not enrolled')

    def test_a_network_that_measures_too_little_for_any_verdict(self) -> None:
        for each in self.found("ada", "ben"):
            each.edit("probe_listen = []", f'probe_listen = "{each.address}:{PEER_PORT + 9}"')
            each.start("--new")
        ada = self.operators[0]
        ada.wait_for("/v1/status", lambda status: status["last_epoch_incomplete"])
        self.assertIn("the last epoch measured too little", failure("status", "--config", ada.config))
        self.assertIn("the network has no verdict", doctor(ada))
        self.assertIn(b"\ndriftway_last_epoch_incomplete 1\n", ada.request("/metrics")[1])

    def test_a_node_whose_limit_leaves_partners_unasked(self) -> None:
        *_, dee = self.found("ada", "ben", "cy", "dee")
        dee.config.write_text(
            "probes_per_second = 1\n" + re.sub("(?m)^probes_per_second.*", "", dee.config.read_text())
        )
        for each in self.operators:
            each.start("--new")
        dee.wait_for("/v1/status", lambda status: status["probe_warning"] and status["epoch"] >= 3)
        self.assertRegex(doctor(dee), r"warn +probes: .*partners unasked.*`probes_per_second = \d+`")
        epochs = re.findall(r"warning: in epoch (\d+) the node left", dee.log.read_text())
        self.assertTrue(epochs)
        self.assertEqual(len(epochs), len(set(epochs)))

    def test_a_claim_that_the_answers_are_too_fast_for(self) -> None:
        self.found("ada", "ben", "cy", "dee", "eve", "fay")
        ice = self.enlist("ice")
        for old, new in (('"DE"', '"IS"'), ("lat = 50.1", "lat = 64.1"), ("lon = 8.7", "lon = -21.9")):
            ice.edit(old, new)
        for each in self.operators:
            each.start("--new")
        wait_for_health(ice, "not-verified")
        words = " ".join(run("explain", "ice", "--config", ice.config).decode().split())
        self.assertRegex(words, "faster than light.*Check `lat` and `lon`")
        self.assertNotRegex(words, "too slow|delays")

    def test_joins_that_wait_their_turn(self) -> None:
        self.found("ada", "ben", "cy", "dee", most_changes=1)
        joiners = [self.enlist(f"joiner{number}") for number in range(5)]
        for each in self.operators:
            each.start("--new")
        joiners[0].wait_for("/v1/status", lambda status: status["waiting_changes"] >= 2)
        self.assertRegex(doctor(joiners[0]), r"warn +queue: \d joins .* about 1 an epoch")

    def test_doctor_names_a_binding_on_loopback_before_the_node_runs(self) -> None:
        ada = self.enlist("ada")
        ada.edit(f'address = "{ada.address}"', 'address = "192.0.2.1"')
        self.assertIn("this machine does not have the address 192.0.2.1", doctor(ada))
        ada.edit("probe_listen = []", f'probe_listen = "127.0.0.1:{PEER_PORT}"')
        self.assertIn(f"`probe_listen` binds 127.0.0.1:{PEER_PORT}, which no other machine can reach", doctor(ada))

    def test_a_second_relay_on_the_probe_port_of_the_first(self) -> None:
        (ada,) = self.found("ada")
        run("keygen", ada.folder / "second.key")
        text = ada.config.read_text()
        second = text[text.index("[[relay]]") :].replace('"ada"', '"second"').replace("relay.key", "second.key")
        ada.config.write_text(text + second)
        self.assertIn("all can be bound", doctor(ada))
        ada.start("--new")
        self.assertEqual(len(wait_for_health(ada, "not-enrolled")), 2)

    def test_two_hundred_relays_take_one_command_and_one_screen(self) -> None:
        host = self.enlist("host")
        shutil.rmtree(host.folder)
        relays = self.folder / "relays.csv"
        rows = "".join(f"r/{number},{host.address},DE,50.1,8.7\n" for number in range(200))
        relays.write_text("id,address,country,lat,lon\n" + rows)
        options = ["--dir", host.folder, "--relays", relays, "--network", "trial", "--port", PEER_PORT]
        self.assertIn("--relays excludes --id", failure("init", *options, "--id", "one"))
        listed = run("init", *options, "--public-http-port", 0, "--local-http-port", LOCAL_PORT).decode().splitlines()
        self.assertEqual(len({row.split(",")[1] for row in listed[1:]}), 200)
        host.edit("127.0.0.1:", f"{host.address}:")
        (host.folder / "directory.csv").write_text("\n".join(listed[:-50]))
        genesis = ["--network", "trial", "--seed", SEED, "--seats", 4, "--out", host.folder / "genesis.bin"]
        run("genesis", host.folder / "request.csv", *genesis)
        host.start("--new")
        host.wait_for("/v1/status", lambda status: status["caught_up"])
        status = run("status", "--config", host.config).decode()
        self.assertIn('200 no verdict yet: "r/0", "r/1", "r/2", "r/3" and 196 more', status)
        report = failure("doctor", "--config", host.config)
        self.assertRegex(report, r"FAIL +listing .*\n +likewise .* and 45 more")
        self.assertLessEqual(len(status.splitlines()), 24)
        self.assertLessEqual(len(report.splitlines()), 24)


if __name__ == "__main__":
    unittest.main()

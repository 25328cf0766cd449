import json
import unittest
from concurrent.futures import ThreadPoolExecutor

import mirrors
from known_bugs import promise
from network import PROGRAM, NetworkTest, attempt, need, until


class PartitionTest(NetworkTest):
    def test_an_even_split_seals_nothing_and_heals_to_one_log(self):
        nodes = self.launch(4)
        for node in nodes[2:]:
            node.move_to_side(1)
        need(lambda: all(node.status()["stage"] == "closed" for node in nodes), "the close")
        stalled = max(node.epoch() for node in nodes)
        promise(not until(lambda: max(node.epoch() for node in nodes) > stalled, 15), "half of the seats sealed")

        for node in nodes[2:]:
            node.move_to_side(0)
        promise(until(lambda: all(node.epoch() > stalled for node in nodes)), "the log did not go on")
        promise(len({node.get(f"/v1/epochs/{stalled}")["block"] for node in nodes}) == 1, "the epoch forked")

    def test_a_client_gets_the_verdict_of_a_mirror_that_restarted_in_a_stall(self):
        mirror, *others = self.launch(4, "--valid-epochs", 100, epoch_seconds=3)
        for node in others:
            node.stop()
        need(lambda: mirror.status()["stage"] == "closed", "the stall")
        mirror.stop()
        mirror.start()
        held = need(lambda: mirror.status().get("last_complete"), "the restart")
        promise(mirror.request("/v1/epochs/latest")[0] == 503, "it cannot know which verdict is the latest")
        fetch = [PROGRAM, "fetch", "--checkpoint", self.genesis, "--format", "json", "--from", mirror.url]
        ways = [["--state", self.folder / "other-state"], ["--diagnostics"]]
        for done in ThreadPoolExecutor().map(lambda options: attempt(*fetch, *options), ways):
            promise(done.returncode == 0 and int(json.loads(done.stdout)["epoch"]) == held, done.stderr)

    def test_export_asks_the_keepers_through_a_node_that_restarted_in_a_stall(self):
        keeper = self.launch(4, epoch_seconds=2)[0]
        need(lambda: keeper.epoch() > 3, "some epochs")

        def lack_an_epoch_and_the_latest(exchange):
            if "/latest/" in exchange.path:
                exchange.reply(b'{"error": {"cause": "this node has not yet caught up with its peers"}}', status=503)
            elif exchange.path in ("/v1/epochs/1/openings", "/v1/epochs/1/block"):
                exchange.reply(b"", status=404)
            else:
                status, body = keeper.request(exchange.path)
                exchange.reply(body, status=status)

        node = mirrors.MirrorsTest.serve(self, lack_an_epoch_and_the_latest)
        done = attempt(
            PROGRAM, "export", "--genesis", self.genesis, "--node", node, "--epoch", 1, "--out", self.folder / "epoch"
        )
        promise(done.returncode == 0 and "asking the nodes that do" in done.stderr, done.stderr)

    def test_export_waits_for_a_node_that_is_catching_up(self):
        node = self.launch(4, epoch_seconds=2)[0]
        need(lambda: node.epoch() > 3, "some epochs")
        asked_for_latest = []

        def be_behind_until_asked(exchange):
            if "/latest/" in exchange.path:
                asked_for_latest.append(True)
            elif not asked_for_latest and exchange.path.startswith("/v1/epochs/2/"):
                return exchange.reply(b"", status=404)
            status, body = node.request(exchange.path.replace("held", "1"))
            return exchange.reply(body, status=status)

        url = mirrors.MirrorsTest.serve(self, be_behind_until_asked)
        done = attempt(
            PROGRAM, "export", "--genesis", self.genesis, "--node", url, "--epoch", 2, "--out", self.folder / "epoch"
        )
        promise(done.returncode == 0, done.stderr)


if __name__ == "__main__":
    unittest.main()

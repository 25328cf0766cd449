"""docs/history.md against a live network: the command `history`, and its views in a browser (web/test)."""

import csv
import http.server
import io
import json
import os
import subprocess
import threading
import unittest
from pathlib import Path

from operators import LOCAL_PORT, Operator, OperatorTest, attempt, failure, run

HOSTILE_ID = '=1+1,"<img src=x>'


def listed(*arguments: object) -> list[dict[str, str]]:
    """The rows of the CSV, once it has checked that the JSON has the same."""
    rows = list(csv.DictReader(io.StringIO(run("history", *arguments, "--format", "csv").decode())))
    same = json.loads(run("history", *arguments, "--format", "json"))["rows"]
    assert [list(row) for row in rows] == [list(row) for row in same]
    return rows


class History(OperatorTest):
    def test_a_network_looks_back(self) -> None:
        ada, ben, _, _, mortal = self.found("ada", "ben", "cy", HOSTILE_ID, "mortal")
        for founder in self.operators:
            founder.start("--new")
        its_history = "/v1/history/relay.json?relay=mortal"
        ada.wait_for(its_history, lambda answer: answer["rows"][-1]["status"] == "verified")
        mortal.stop(9)
        died = ada.wait_for(its_history, lambda answer: answer["rows"][-1]["reason"] == "offline")["last_epoch"]
        for node in (ada, ben):
            node.wait_for(f"/v1/epochs/{died}/alarms.json", bool)
        with self.subTest("commands"):
            self.ask(ada, ben, mortal, died)
        with self.subTest("a period"):
            self.download(ben, died)
        with self.subTest("an export"):
            self.explain_offline(ben, died)
        with self.subTest("browser"):
            setting = {"PAGE": f"http://{ada.address}:{LOCAL_PORT}/", "HOSTILE_ID": HOSTILE_ID, "DIED": str(died)}
            script = Path(os.environ["BROWSER_TESTS"]) / "history.test.js"
            subprocess.run(["node", script], env=os.environ | setting, check=True)

    def ask(self, ada: Operator, ben: Operator, mortal: Operator, died: int) -> None:
        own, public = ["--config", ada.config], ["--node", ben.public_url]
        runs = listed("relay", "mortal", "--to", died, *own)
        self.assertEqual(runs, listed("relay", mortal.address, "--to", runs[-1]["last_closed_at"], *public))
        alive = next(row["first_epoch"] for row in runs if row["status"] == "verified")
        changes = listed("changes", "--from", alive, "--to", died, *public)
        self.assertEqual([row["id"] for row in changes if row["change"] == "lost"], ["mortal"])
        counts = listed("epochs", "--country", "DE", "--from", died, "--to", died, *public)
        self.assertEqual([(row["relays"], row["verified"], row["alarms"]) for row in counts], [("5", "4", "0")])
        self.assertEqual(listed("alarms", "--node", mortal.public_url, *public), [])
        self.assertRegex(run("history", "relay", "mortal", *own).decode(), r"(?s)^first_epoch .*unverified +offline")

        members = listed("groups", "--epoch", died, "--relay", "ada", *public)
        self.assertEqual([row["id"] for row in members], ["'" + HOSTILE_ID, "ada", "ben", "cy"])
        trips = listed("round-trips", "--epoch", died, "--relay", "ada", "--genesis", self.genesis, *public)
        times = {(row["from"], row["to"]): row["rtt_ms"] for row in trips}
        witnesses = ada.json(f"/v1/epochs/{died}/explanation?relay=ada")["witnesses"]
        self.assertEqual([float(times["ben", "ada"])], [each["rtt_ms"] for each in witnesses if each["id"] == "ben"])
        self.assertNotIn(("ben", "cy"), times)
        anyone = ["--checkpoint", self.genesis]
        for name, value in (("relay", "ada"), ("country", "IS,@eu")):
            checked = run("history", "round-trips", "--epoch", died, f"--{name}", value, "--format", "json", *anyone)
            served = ada.json(f"/v1/epochs/{died}/round-trips.json?{name}={value}&page=1")
            self.assertGreaterEqual(len(served["rows"]), len(trips))
            self.assertEqual((served["rows"], served["pages"]), (json.loads(checked)["rows"], 1))

        groups = ada.config.with_name("groups.csv")
        groups.write_text("group,countries\nours,@five-eyes DE\n")
        that_epoch = ["epochs", "--from", died, "--to", died, "--groups", groups, *anyone]
        self.assertEqual(listed(*that_epoch, "--country", "@ours"), counts)
        self.assertEqual(listed(*that_epoch, "--country", "@five-eyes")[0]["relays"], "0")
        self.assertIn(b"Likely ", run("preview", "--lat", 50.1, "--lon", 8.7, *anyone))

        self.assertIn("not a date", failure("history", "epochs", "--from", "yesterday", *own))
        self.assertIn("it is empty", failure("history", "epochs", "--country", "", *own))
        self.assertIn("no relay", failure("history", "relay", "nobody", *own))
        self.assertIn("no relay", failure("history", "round-trips", "--relay", "nobody", *own))

    def download(self, node: Operator, died: int) -> None:
        public, verdicts = ["--node", node.public_url], node.config.with_name("verdicts.csv")
        dates = [row["closed_at"] for row in listed("epochs", "--from", died - 1, "--to", died, *public)]
        trips = listed("round-trips", "--from", dates[0], "--to", dates[1], "--verdicts", verdicts, *public)
        each = [listed("round-trips", "--epoch", epoch, *public) for epoch in (died - 1, died)]
        self.assertEqual(trips, each[0] + each[1])
        self.assertEqual({row["epoch"] for row in each[1]}, {str(died)})

        rows = [row for row in csv.DictReader(verdicts.read_text().splitlines()) if row["epoch"] == str(died)]
        self.assertEqual({row.pop("closed_at") for row in rows}, {dates[1]})
        self.assertEqual([row.pop("location") for row in rows], ["near"] * 4 + ["unknown"])
        sealed = run("recompute", "--genesis", self.genesis, "--epoch", died, "--format", "csv", *public).decode()
        self.assertEqual(rows, [row | {"epoch": str(died)} for row in csv.DictReader(sealed.splitlines())])
        self.assertEqual(listed("round-trips", "--from", "2020-01-01", "--to", "2020-01-01", *public), [])
        self.assertIn("--from", failure("history", "round-trips", "--to", died, *public))

    def explain_offline(self, node: Operator, died: int) -> None:
        exported, checkpoint = node.config.with_name("exported"), node.config.with_name("checkpoint")
        run("export", "--genesis", self.genesis, "--node", node.public_url, "--epoch", died, "--out", exported)
        run("checkpoint", "--genesis", self.genesis, "--node", node.public_url, "--out", checkpoint)
        for relay, trusted in (("ada", checkpoint), ("mortal", self.genesis)):
            told = json.loads(run("explain", relay, "--file", exported, "--checkpoint", trusted, "--json"))
            served = node.json(f"/v1/epochs/{died}/explanation?relay={relay}")
            for field in ("finding", "witnesses", "proving", "location", "advice"):
                self.assertEqual(told[field], served[field])
        self.assertIn(b"Verified", run("explain", "ada", "--file", exported, "--checkpoint", checkpoint))

        whole = exported.read_bytes()
        for place in range(1, len(whole), len(whole) // 20):
            exported.write_bytes(whole[:place] + bytes([whole[place] ^ 1]) + whole[place + 1 :])
            self.assertIn("fails the check", failure("explain", "ada", "--file", exported, "--checkpoint", checkpoint))
        self.assertIn("--checkpoint", failure("explain", "ada", "--file", exported))

    def test_pages_of_groups_are_joined_and_are_all_of_one_epoch(self) -> None:
        class Node(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                answer = {
                    "held/groups.json?page=1": json.dumps({"epoch": 7, "pages": 2, "rows": [{"id": "a"}]}),
                    "7/groups.json?page=2": json.dumps({"epoch": 7, "pages": 2, "rows": [{"id": "b"}]}),
                    "7/groups.csv?page=1": "id\na\n",
                    "7/groups.csv?page=2": "id\nb\n",
                }.get(self.path.removeprefix("/v1/epochs/"))
                self.wfile.write(f"HTTP/1.0 {200 if answer else 404} -\r\n\r\n{answer}".encode())

        server = self.enterContext(http.server.HTTPServer(("127.0.0.1", 0), Node))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        self.assertEqual(listed("groups", f"--node=127.0.0.1:{server.server_port}"), [{"id": "a"}, {"id": "b"}])

    def test_a_missing_or_mistyped_list_is_answered_with_their_names(self) -> None:
        for words in ([], ["myrelay"]):
            self.assertIn(b"relay, epochs, changes, alarms, groups, round-trips", attempt("history", *words).stderr)

    def test_of_several_nodes_the_fullest_answers_and_none_can_write_to_the_terminal(self) -> None:
        answers = {
            "unsure": {"epochs_missing": 0, "last_epoch": 3, "rows": []},  # It does not say whether it is behind.
            "young": {"epochs_missing": 9, "rows": [{"id": "young"}]},
            "odd": {"rows": [1]},
            "stalled": {"epochs_missing": 5, "behind": True, "rows": []},
            "old": {"epochs_missing": 2, "rows": [{"id": "old\x1b[2J"}]},
        }

        class Stranger(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + json.dumps(answers[self.path.split("/")[1]]).encode())

        server = self.enterContext(http.server.HTTPServer(("127.0.0.1", 0), Stranger))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        done = attempt(
            "history", "alarms", *(f"--node=http://127.0.0.1:{server.server_port}/{name}" for name in answers)
        )
        self.assertEqual(done.stdout, b"id\nold?[2J\n")
        self.assertRegex(done.stderr.decode(), r"(?s)odd did not answer as.*old cannot answer for 2 ")
        for name, is_advised in (("old", True), ("stalled", False)):
            said = attempt("history", "alarms", f"--node=http://127.0.0.1:{server.server_port}/{name}").stderr
            self.assertEqual((b"cannot answer for" in said, b"an archive node" in said), (True, is_advised), name)


if __name__ == "__main__":
    unittest.main()

"""Uses the Python package as a program would. Usage: user.py CHECKPOINT SOURCE HUNG_SOURCE CONSENSUS ID...

The ids are those that fetch lists for `--country @eu --not-in PL`. CONSENSUS.json has what it lists of the
fast exits with a bandwidth of 10 or more.
"""

import copy
import json
import os
import sys
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from driftway_audit import Code, DriftwayError, Follower, Router

CHECKPOINT, SOURCE, HUNG_SOURCE, CONSENSUS, *IDS = sys.argv[1:]


class User(unittest.TestCase):
    @contextmanager
    def fails(self, code, words=""):
        with self.assertRaisesRegex(DriftwayError, words) as caught:
            yield
        self.assertIs(caught.exception.code, code)

    def snapshot(self, **options):
        with Follower(Path(CHECKPOINT), sources=SOURCE, **options) as follower:
            follower.wait()
            follower.check_refresh()
            return follower.snapshot()

    def test_chooses_as_the_command_does(self):
        snapshot = self.snapshot()
        self.assertLess(snapshot.closed_at, snapshot.successor_due)
        with ThreadPoolExecutor() as pool:
            choices = list(pool.map(lambda _: snapshot.choose(country="@eu", not_in=["PL"]), range(20)))
        snapshot = None  # A choice outlives it.
        for choice in choices:
            self.assertEqual([relay.id for relay in choice], IDS)
        self.assertEqual([choice[-1].id, *(relay.id for relay in choice[:2])], [IDS[-1], *IDS[:2]])
        self.assertIn("by not_in", choice.account)
        relay = choice.pick()
        self.assertEqual((relay.status, len(relay.addresses), relay.score), ("verified", 1, None))
        self.assertIsNotNone(self.snapshot(diagnostics=True).choose()[0].score)

    def test_takes_the_users_groups(self):
        snapshot, groups = self.snapshot(), Path(CONSENSUS).with_name("groups.csv")
        groups.write_text("group,countries\nnear,@eu\navoid,PL\n")
        choice = snapshot.choose(country="@near", not_in="@avoid", groups=groups)
        self.assertEqual([(relay.id, relay.router) for relay in choice], [(each, None) for each in IDS])
        groups.write_text("group,countries\navoid,Poland?\n")
        with self.fails(Code.BAD_FILE, "line 2"):
            snapshot.choose(groups=groups)

    def test_joins_a_consensus_as_the_command_does(self):
        snapshot, cut = self.snapshot(), Path(CONSENSUS).with_name("cut")
        choice = snapshot.choose(consensus=CONSENSUS, hop="exit", flags=["Fast"], least_bandwidth=10)
        rows = json.loads(Path(f"{CONSENSUS}.json").read_text())["relays"]
        self.assertEqual(
            {relay.id: relay.router for relay in [*choice[:2], *list(choice)[2:]]},
            {
                row["id"]: Router(row["fingerprint"], row["nickname"], tuple(row["flags"]), row["bandwidth"])
                for row in rows
            },
        )
        for loose in ({"hop": "exit"}, {"flags": "Fast"}, {"least_bandwidth": 1}):
            with self.fails(Code.BAD_ARGUMENT, "needs a consensus"):
                snapshot.choose(**loose)
        for loose in ({"hop": "guard"}, {"flags": "Quick"}, {"flags": []}, {"least_bandwidth": -1}):
            with self.fails(Code.BAD_ARGUMENT):
                snapshot.choose(consensus=CONSENSUS, **loose)
        cut.write_text(Path(CONSENSUS).read_text()[:-30])
        with self.fails(Code.BAD_FILE, "cut short"):
            snapshot.choose(consensus=cut)

    def test_a_copy_outlives_its_original(self):
        for duplicate in (copy.copy, copy.deepcopy):
            follower = duplicate(Follower(CHECKPOINT, sources=SOURCE))
            follower.wait()
            snapshot = duplicate(follower.snapshot())
            choice = duplicate(snapshot.choose(country="@eu", not_in="PL"))
            self.assertEqual([relay.id for relay in choice], IDS)

    def test_errors_have_codes(self):
        snapshot = self.snapshot(no_state=True)
        with self.fails(Code.TOO_FEW_RELAYS, "least_margin leaves no relay"):
            snapshot.choose(least_margin=999)
        for loose in ({"country": []}, {"not_in": ""}, {"not_in": "DE\0,US"}, {"least_margin": -1}, {"least_count": 0}):
            with self.fails(Code.BAD_ARGUMENT):
                snapshot.choose(**loose)
        with self.fails(Code.BAD_FILE, "missing"):
            Follower("missing")
        for loose in ({"sources": []}, {"proxy": ""}, {"state": "state", "no_state": True}):
            with self.fails(Code.BAD_ARGUMENT):
                Follower(CHECKPOINT, **loose)

    def test_an_error_shows_no_password(self):
        with Follower(CHECKPOINT, no_state=True, sources="http://reader:secret@127.0.0.1:1") as follower:
            follower.wait()
            with self.fails(Code.NO_VERDICT, r"^(?!.*secret).*passed over http://\*\*\*@127"):
                follower.snapshot()

    def test_a_hung_refresh_holds_up_nobody_and_can_be_cancelled(self):
        follower = Follower(CHECKPOINT, no_state=True, sources=[HUNG_SOURCE], timeout=3600)
        with self.fails(Code.NO_VERDICT):
            follower.snapshot()
        with self.fails(Code.TIMED_OUT):
            follower.wait(timeout=0.3)
        with ThreadPoolExecutor() as pool:
            waiting = pool.submit(follower.wait)
            follower.cancel()
            with self.fails(Code.CANCELLED):
                waiting.result()

    def test_the_child_of_a_fork_is_told_and_does_not_hang(self):
        with Follower(CHECKPOINT, no_state=True, sources=HUNG_SOURCE) as follower:
            if (child := os.fork()) == 0:
                with self.fails(Code.BAD_ARGUMENT, "fork"):
                    follower.wait()
                follower.cancel()
                os._exit(7)
        self.assertEqual(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]), 7)


unittest.main(argv=sys.argv[:1])

"""What maintainers do about relays that are gone: unlist them in time, or launch anew with the old standing."""

import shutil
import signal
import unittest

from known_bugs import promise
from network import PROGRAM, NetworkTest, attempt, need, run, until, utc


class NewLaunchTest(NetworkTest):
    def test_the_directory_names_the_relays_that_have_been_silent(self):
        alive, *_, dead = self.launch(4, epoch_seconds=3)
        listing = [PROGRAM, "directory", "--directory", alive.folder / "directory.csv", "--genesis", self.genesis]
        listing += ["--node", alive.url]
        dead.stop(signal.SIGKILL)
        died_in = alive.epoch()
        need(lambda: alive.latest() > died_in + 2, "some epochs without it")
        told = attempt(*listing, "--silent-epochs", 2).stderr
        promise(told.count("has been silent") == 1 and f'"{dead.name}r0" has been silent' in told, told)
        promise("silent" not in attempt(*listing).stderr, "a few epochs are taken for a month")
        alive.stop()
        done = attempt(*listing)
        promise(done.returncode == 0 and "cannot tell which relays are silent" in done.stderr, done.stderr)

    def test_a_new_launch_takes_its_standing_from_an_export(self):
        *founders, late, lost, _ = nodes = self.launch(8, epoch_seconds=3)
        need(lambda: all(node.is_verified() for node in nodes), "all to be verified")
        for node in nodes:
            node.stop(signal.SIGKILL)
        old, exported = self.genesis.rename(self.folder / "old.bin"), self.folder / "last.epoch"
        run(PROGRAM, "export", "--genesis", old, "--data", founders[0].data, "--out", exported)
        stranger = self.machine()
        self.publish_directory()
        requests = [node.folder / "request.csv" for node in (*founders, stranger)]
        launch = [PROGRAM, "genesis", *requests, "--network", "trial", "--seed", "77" * 32, "--force"]
        launch += ["--epoch-seconds", 3, "--first-close", utc(3), "--out", self.genesis, "--old-genesis", old]

        forged = self.folder / "forged.epoch"
        forged.write_bytes(exported.read_bytes().replace(f"{lost.name}r0".encode(), f"{stranger.name}r0".encode()))
        promise("forged.epoch fails the check" in attempt(*launch, "--standing-from", forged).stderr, "it is believed")
        done = attempt(*launch, "--standing-from", exported)
        promise("6, of which 5 have standing" in done.stdout, done.stdout + done.stderr)
        promise(f'"{stranger.name}r0" gets no standing' in done.stderr, done.stderr)

        for node in (*founders, late):
            shutil.copy(self.genesis, node.folder / "genesis.bin")
            node.data.rename(node.folder / "old-data")
        for node in (*founders, late, stranger):
            node.start("--new")

        def first_heard(node):
            """Why its word did not count when it first timed a founder, or None if it did."""
            for epoch in range(1, founders[0].latest() + 1):
                explained = founders[0].get(f"/v1/epochs/{epoch}/explanation?relay={founders[0].name}r0")
                if found := [each for each in explained["witnesses"] if each["id"] == f"{node.name}r0"]:
                    return found[0]["mute"]
            return "unheard"

        promise(until(lambda: all(node.is_verified() for node in (*founders, late))), "the old relays are not verified")
        self.assertEqual([first_heard(node) for node in (founders[1], stranger)], [None, "no-witness"])
        promise(first_heard(late) not in ("no-witness", "unheard"), "a relay that joined later has lost its standing")


if __name__ == "__main__":
    unittest.main()

"""However early a `--recover` fails, no later start votes on the store that it was about."""

import unittest

from known_bugs import promise
from network import NetworkTest, need, run


class RecoveryTest(NetworkTest):
    def setUp(self):
        super().setUp()
        self.node, *self.others = [self.machine() for _ in range(4)]
        self.make_genesis(epoch_seconds=3600, first_close_in=3000)  # No block can name a new ticket meanwhile.
        for node in self.machines:
            node.start("--new")
        need(lambda: self.node.status().get("voting"), "its vote")
        self.settings = self.node.config.read_text()
        self.note = self.node.folder / "node.toml.recover"

    def fail_to_recover(self, *options):
        self.assertNotEqual(self.node.tool("node", "--recover", "--prepare-only", *options).returncode, 0)

    def expect_no_vote(self, after):
        """Starts it plainly on sound settings, and then makes it vote again."""

        def outcome():
            status = self.node.status()
            return (status.get("voting") and "votes") or ("lost votes" in status.get("abstains_because", "") and "no")

        self.node.config.write_text(self.settings)
        self.node.start()
        promise(need(outcome, "its start") == "no", f"it votes after {after}")
        self.assertFalse(self.note.exists())
        self.node.stop()
        self.node.start("--never-restored")
        need(lambda: self.node.status().get("voting"), "its vote")
        self.node.stop()

    def test_on_wrong_settings(self):
        self.node.stop()
        data = next(line for line in self.settings.splitlines() if line.startswith("data"))
        for old, new, names_the_folder in [
            ("lat = ", "lat = 9", True),
            ("[[relay]]", "[[relay]", True),
            (data, f"{data}\n{data}", True),
            (data, 'data = "data', False),
            (data, 'data = "not-mounted"\nunknown = 1', False),
        ]:
            with self.subTest(new):
                self.node.config.write_text(self.settings.replace(old, new))
                self.fail_to_recover()
                has_note = self.note.exists()
                try:
                    self.expect_no_vote(new)
                finally:
                    self.node.stop()
                self.assertEqual(has_note, not names_the_folder)

    def test_on_missing_settings(self):
        self.node.stop()
        self.node.config.unlink()
        self.fail_to_recover()
        self.expect_no_vote("settings that were missing")

    def test_on_a_wrong_command_line(self):
        self.node.stop()
        for slip in ("--prepare-onyl", "--moved", "--config"):
            self.fail_to_recover(slip)
            self.expect_no_vote(slip)

    def test_on_a_folder_that_the_service_holds(self):
        self.fail_to_recover()
        self.node.stop()
        self.expect_no_vote("a recovery that found the folder locked")

    def test_on_a_read_only_folder_and_with_a_service_that_cannot_remove_the_note(self):
        self.node.stop()
        run("mount", "--bind", "-o", "ro", self.node.data, self.node.data)
        self.fail_to_recover()
        run("umount", self.node.data)
        run("mount", "--bind", self.node.data, self.node.data)
        self.addCleanup(run, "umount", "--lazy", self.node.data)
        run("mount", "--rbind", self.node.folder, self.node.folder)
        self.addCleanup(run, "umount", "--lazy", self.node.folder)
        run("mount", "-o", "remount,bind,ro", self.node.folder)
        refused = self.node.tool("node", "--prepare-only")
        promise(refused.returncode == 1 and "once more with --recover" in refused.stderr, refused.stderr)
        run("mount", "-o", "remount,bind,rw", self.node.folder)
        self.expect_no_vote("a recovery that could not write to the folder")

    def test_a_recovery_of_a_lost_folder_leaves_no_note(self):
        self.node.stop()
        self.node.set("data", "new-disk")
        self.assertEqual(self.node.tool("node", "--recover", "--prepare-only").returncode, 0)
        self.assertEqual(list(self.node.folder.glob("*.recover")), [])


if __name__ == "__main__":
    unittest.main()

"""Each folder of src/ includes only the folders that CMake adds before it."""

import re
import unittest
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SOURCE = ROOT / "src"
# The protocol's inputs and outputs, which its subfolders share with their parent.
BOUNDARY = {"protocol/events.h", "protocol/settings.h", "protocol/view.h"}

# All that today's code knows of old rules and formats. Shorten this if you can, and think twice before adding to it.
DOORS_TO_THE_PAST = {
    "past/format2": {"log/past", "study/state"},
    "past/rule2": {"log/past"},
    "past/format1": {
        *("config/node_files", "store/block_columns", "store/entries", "study/state"),  # Old files.
        *("node/inherit", "protocol/common/messages", "protocol/sync/predecessor"),  # Inherited logs.
    },
    "past/quarantine": {"protocol/protocol", "protocol/relaunch"},
    "past/format1_tools": {"cli/auditors/recompute", "cli/maintainers/relaunch", "node/inherit"},
}


def in_order(folder: Path) -> Iterator[Path]:
    script = (folder / "CMakeLists.txt").read_text()
    commands = r"^ *(driftway_folders|driftway_library|add_library|add_executable|target_sources)\(([^)$]*)"
    for command, arguments in re.findall(commands, script, re.M):
        if command != "driftway_folders":
            yield folder
            continue
        for name in arguments.split():
            yield from in_order(folder / name)


class LayoutTest(unittest.TestCase):
    def test_no_folder_includes_a_later_one(self) -> None:
        order = list(in_order(ROOT))
        files = [*SOURCE.rglob("*.h"), *SOURCE.rglob("*.cc")]
        self.assertGreater(len(files), 100)
        upward = [
            f"{file.relative_to(ROOT)} includes {header}"
            for file in files
            for header in re.findall(r'^#include "(.*)"', file.read_text(), re.M)
            if order.index((SOURCE / header).parent) > order.index(file.parent)
            and not (header in BOUNDARY and file.is_relative_to(SOURCE / "protocol"))
        ]
        self.assertEqual(upward, [])

    def test_the_past_is_reached_only_through_its_doors(self) -> None:
        doors: dict[str, set[str]] = {}
        for file in (each.relative_to(SOURCE) for each in [*SOURCE.rglob("*.h"), *SOURCE.rglob("*.cc")]):
            for folder in re.findall(r'^#include "(past/.*)/', (SOURCE / file).read_text(), re.M):
                if not file.is_relative_to("past"):
                    doors.setdefault(folder, set()).add(str(file.with_suffix("")))
        self.assertEqual(doors, DOORS_TO_THE_PAST)

    def test_no_structure_of_format_1_shows_through_its_doors(self) -> None:
        headers = {
            header
            for file in [*SOURCE.rglob("*.h"), *SOURCE.rglob("*.cc")]
            for header in re.findall(r'^#include "(past/format1.*)"', file.read_text(), re.M)
            if file.name == "door.h" or not file.is_relative_to(SOURCE / "past")
        }
        self.assertEqual(headers, {"past/format1/door.h", "past/format1_tools/door.h"})

    def test_the_counters_with_help_texts_are_those_in_the_source(self) -> None:
        texts = {str(file.relative_to(SOURCE)): file.read_text() for file in SOURCE.rglob("*.cc")}
        counted = set(re.findall(r'(?:outbox_?\.count\(|  count\(|counters_\[)"(\w+)"', "".join(texts.values())))
        for table in ("probe/counts.cc", "net/tcp_links.cc", "http/server/server.cc"):
            counted.update(re.findall(r'\{"(\w+)",', texts[table]))
        described = set(re.findall(r'\{"(\w+)",', (SOURCE / "api/counter_help.h").read_text()))
        self.assertEqual(counted, described, "each counter has one line in src/api/counter_help.h")


if __name__ == "__main__":
    unittest.main()

"""Each folder of src/ and frozen/ includes only the folders that CMake adds before it."""

import hashlib
import re
import unittest
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SOURCE = ROOT / "src"
# The protocol's inputs and outputs, which its subfolders share with their parent.
BOUNDARY = {"protocol/events.h", "protocol/settings.h", "protocol/view.h"}
C_HEADERS = {"capi/driftway_core.h", "driftway_core.h"}

# The source of the released rules. Their vectors miss rare paths, such as a town that is split by a narrow margin. So
# change a digest only with a second reader, who has seen that no result can differ.
FROZEN = {
    "rule1": "9f7706e258979b0d",
    "rule2": "d96e1e5ecf689be1",
    "rule3": "d8364ca8cde1b49a",
    "rule4": "a51142efafcdc61f",
    "rule5": "171968d66312f340",
    "locate": "59eab0558a4c660f",
    "standing": "5bc20c9f0037cffc",
}

# All that can open a connection. A request needs an Egress, and a command asks that before it dials a peer's port.
DIALLERS = {
    "<curl/curl.h>": {"http/client/transfer", "http/client/url_text"},
    '"net/tcp_links.h"': {"net/reach", "net/tcp_links", "node/descriptors", "node/node"},
    '"net/reach.h"': {"net/reach", "cli/operators/doctor", "cli/operators/restored_relays"},
    '"net/blocking_link.h"': {"net/blocking_link", "cli/maintainers/stances"},
}


def in_order(folder: Path) -> Iterator[Path]:
    script = (folder / "CMakeLists.txt").read_text()
    commands = r"^ *(driftway_(?:folders|library|fitted_rule)|add_library|add_executable|target_sources)\(([^)$]*)"
    for command, arguments in re.findall(commands, script, re.M):
        if command != "driftway_folders":
            yield folder
            continue
        for name in arguments.split():
            yield from in_order(folder / name)


class LayoutTest(unittest.TestCase):
    def test_no_folder_includes_a_later_one(self) -> None:
        order = [*in_order(ROOT), SOURCE / "capi/static"]
        files = [file for top in (SOURCE, ROOT / "frozen") for file in (*top.rglob("*.h"), *top.rglob("*.cc"))]
        self.assertGreater(len(files), 100)
        upward = [
            f"{file.relative_to(ROOT)} includes {header}"
            for file in files
            for header in set(re.findall(r'^#include "(.*)"', file.read_text(), re.M)) - C_HEADERS
            if order.index(((ROOT if header.startswith("frozen/") else SOURCE) / header).parent)
            > order.index(file.parent)
            and not (header in BOUNDARY and file.is_relative_to(SOURCE / "protocol"))
        ]
        self.assertEqual(upward, [])

    def test_nothing_new_can_dial_around_the_egress(self) -> None:
        texts = {file.relative_to(SOURCE): file.read_text() for file in [*SOURCE.rglob("*.h"), *SOURCE.rglob("*.cc")]}
        for header, known in DIALLERS.items():
            found = {str(file.with_suffix("")) for file, text in texts.items() if f"#include {header}" in text}
            self.assertLessEqual(found, known, header)

    def test_the_protocol_asks_gaps_for_the_epoch_before(self) -> None:
        files = [*(SOURCE / "protocol").rglob("*.h"), *(SOURCE / "protocol").rglob("*.cc")]
        self.assertEqual([file.name for file in files if re.search(r"epoch(\(\))? - 1\b", file.read_text())], [])

    def test_the_clients_core_has_no_files_threads_or_clock(self) -> None:
        core = [file for folder in ("client", "capi/core") for file in (SOURCE / folder).iterdir() if file.is_file()]
        self.assertGreater(len(core), 30)
        system = r'#include ("(files|net|client/system)/|"base/clock|<(filesystem|thread|mutex|unistd))|system_entropy'
        self.assertEqual([file.name for file in core if re.search(system, file.read_text())], [])

    def test_src_includes_only_rules_4_and_5_and_the_readers_of_old_formats_from_frozen(self) -> None:
        text = "".join(file.read_text() for file in [*SOURCE.rglob("*.h"), *SOURCE.rglob("*.cc")])
        folders = set(re.findall(r'^#include "frozen/(\w+)/', text, re.M))
        self.assertLessEqual(folders, {"rule4", "rule5", "locate", "standing", "format1", "format2"})
        self.assertEqual(set(re.findall(r'^#include "frozen/format1/(.*)"', text, re.M)), {"door.h"})

    def test_no_released_rule_is_edited_unseen(self) -> None:
        for folder, digest in FROZEN.items():
            files = sorted(file for file in (ROOT / "frozen" / folder).iterdir() if file.suffix in (".h", ".cc"))
            self.assertEqual(hashlib.sha256(b"".join(map(Path.read_bytes, files))).hexdigest()[:16], digest, folder)

    def test_the_counters_with_help_texts_are_those_in_the_source(self) -> None:
        texts = {str(file.relative_to(SOURCE)): file.read_text() for file in SOURCE.rglob("*.cc")}
        counted = set(re.findall(r'(?:outbox_?\.count\(|  count\(|counters_\[)"(\w+)"', "".join(texts.values())))
        for table in ("probe/counts.cc", "net/tcp_links.cc", "http/server/server.cc"):
            counted.update(re.findall(r'\{"(\w+)",', texts[table]))
        described = set(re.findall(r'\{"(\w+)",', (SOURCE / "api/counter_help.h").read_text()))
        self.assertEqual(counted, described, "each counter has one line in src/api/counter_help.h")


if __name__ == "__main__":
    unittest.main()

"""Rewrites the list of expected failures in known_bugs_test.cc, after a change to the proof or the weights.

    python3 tests/attacks/version6/relist.py build/tests/attacks6_test

A scenario that still fails stays under its bug. One that is new to the list needs a bug: `--as SCENARIO=BUG`, where
SCENARIO may be a pattern with `*`. With `--weights FILE` it only prints what would fail.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatch
from pathlib import Path

LIST = Path(__file__).with_name("known_bugs_test.cc")
HEAD = """// The scenarios that version 5 fails with the shipped weights, by bug. relist.py writes this.
#include "tests/attacks/version6/known_bugs.h"

namespace driftway::attacks {
namespace known_bugs_test {
namespace {

// clang-format off
"""
TAIL = """// clang-format on

}  // namespace
}  // namespace known_bugs_test
}  // namespace driftway::attacks
"""


def listed_bugs() -> dict[str, str]:
    """By scenario."""
    bugs = {}
    for part in LIST.read_text().split("known_bug(")[1:]:
        bug, *scenarios = re.findall(r'"([^"]+)"', part)
        bugs.update(dict.fromkeys(scenarios, bug))
    return bugs


def failed_checks(program: Path, weights: Path | None) -> dict[str, list[str]]:
    """By scenario, for all that were played. With ATTACK_SEED set, the program expects no failure."""
    cores = len(os.sched_getaffinity(0))
    shards = 8 * cores

    def play(shard: int) -> dict[str, list[str]]:
        settings = {"GTEST_TOTAL_SHARDS": str(shards), "GTEST_SHARD_INDEX": str(shard), "ATTACK_SEED": "1"}
        with tempfile.NamedTemporaryFile() as output:
            subprocess.run(
                [program, f"--gtest_output=json:{output.name}"],
                env={**os.environ, **settings, "ATTACK_WEIGHTS": str(weights or "")},
                capture_output=True,
                check=False,
            )
            suites = json.loads(Path(output.name).read_text())["testsuites"]
        return {
            f"{suite['name']}.{test['name']}": [each["failure"] for each in test.get("failures", [])]
            for suite in suites
            for test in suite["testsuite"]
        }

    with ThreadPoolExecutor(cores) as pool:
        return {name: checks for part in pool.map(play, range(shards)) for name, checks in part.items()}


def text_of(failures: dict[str, int], bugs: dict[str, str]) -> str:
    lists = []
    for bug in sorted({bugs[name] for name in failures}):
        constant = "k" + bug.removeprefix("version-5-").title().replace("-", "")
        rows = "".join(f'    {{"{name}", {count}}},\n' for name, count in failures.items() if bugs[name] == bug)
        lists.append(f'const bool {constant} = known_bug("{bug}", {{\n{rows}}});\n')
    return HEAD + "\n".join(lists) + TAIL


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=Path)
    parser.add_argument("--as", dest="sorted", nargs="+", default=[], metavar="SCENARIO=BUG")
    parser.add_argument("--weights", type=Path)
    options = parser.parse_args()
    played, bugs = failed_checks(options.program, options.weights), listed_bugs()
    failures = {name: len(checks) for name, checks in sorted(played.items()) if checks}
    for name in failures:
        for pattern, bug in (each.split("=") for each in options.sorted):
            if fnmatch(name, pattern):
                bugs[name] = bug
        print(
            name, bugs.get(name, "NEW"), *(" ".join(check.split("/")[-1].split()) for check in played[name]), sep="\n  "
        )
    print(f"{len(failures)} of {len(played)} scenarios fail")
    if options.weights:
        return
    if unsorted := failures.keys() - bugs.keys():
        raise SystemExit(f"the list is unchanged, since these need a bug: {' '.join(sorted(unsorted))}")
    LIST.write_text(text_of(failures, bugs))


main()

#!/usr/bin/env python3
"""Finds names that two files of a folder both define, in seconds instead of a sanitizer's whole build."""

import argparse
import json
import os
import shlex
import subprocess
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

Entry = dict[str, str]  # Of compile_commands.json.


def parses_as_one(entries: list[Entry]) -> bool:
    command = shlex.split(entries[0]["command"])
    command[command.index("-o") :] = ["-fsyntax-only", "-w", "-x", "c++", "-"]
    unit = "".join(f'#include "{entry["file"]}"\n' for entry in entries)
    return subprocess.run(command, input=unit, text=True, check=False).returncode == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="*", type=Path, default=[Path()], help="default: all")
    parser.add_argument("--build", type=Path, default=Path("build"), help="a configured build folder")
    options = parser.parse_args()

    # CMake leaves a file with flags of its own out of its target's unit.
    targets: dict[tuple[str, str], list[Entry]] = defaultdict(list)
    for entry in json.loads((options.build / "compile_commands.json").read_text()):
        flags, output = entry["command"].split(" -o ")
        file, target = Path(entry["file"]), output.split(".dir/")[0]
        chosen = any(file.is_relative_to(folder.resolve()) for folder in options.folders)
        if chosen and file.suffix == ".cc" and file.exists() and not target.endswith("_test"):
            targets[target, flags].append(entry)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        results = list(pool.map(parses_as_one, [entries for entries in targets.values() if len(entries) > 1]))
    print(f"{sum(results)} of {len(results)} folders compile as one unit")
    sys.exit(not all(results))


if __name__ == "__main__":
    main()

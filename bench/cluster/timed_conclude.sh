#!/usr/bin/env bash
# Usage: timed_conclude.sh PROGRAMS PLAN ALL_RECORDS
# Prints where the time went in a run of timed_machine.sh, and then checks the nodes' records.
set -euo pipefail
find "$3" -name 'node-*.tar.xz' -exec tar -C "$3" -xf {} \;
python3 "$(dirname "$0")/table.py" "$2" "$3"
LD_LIBRARY_PATH=$1 "$1/driftway-lab" merge --plan "$2" --records "$3"

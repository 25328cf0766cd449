#!/usr/bin/env bash
# Usage: conclude.sh PROGRAMS PLAN ALL_RECORDS
# Prints the waits of a run of machine.sh, and checks both the nodes' records and the clients'.
set -euo pipefail
scripts=$(dirname "$0") status=0
find "$3" -name 'node-*.tar.xz' -exec tar -C "$3" -xf {} \;
find "$3" -name '*.history.gz' -exec gunzip {} +
if grep -q '"time_sheets"' "$2"; then python3 -B "$scripts/table.py" "$2" "$3" || status=1; fi
LD_LIBRARY_PATH=$1 "$1/driftway-lab" merge --plan "$2" --records "$3" || status=1
if [[ $(find "$3" -name 'node-*.history') ]]; then
  find "$3" -name '*.faults' -exec cat {} + >"$3/faults.jsonl"
  "$scripts/../../lab/history/check.py" "$3" --faults "$3/faults.jsonl" --slack 1 || status=1
fi
exit $status

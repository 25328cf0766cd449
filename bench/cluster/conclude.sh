#!/usr/bin/env bash
# Usage: conclude.sh PROGRAMS PLAN ALL_RECORDS
# Prints the waits of a run of machine.sh, and checks both the nodes' records and the clients'.
set -euo pipefail
status=0
LD_LIBRARY_PATH=$1 "$1/driftway-lab" merge --plan "$2" --records "$3" || status=1
find "$3" -name '*.history.gz' -exec gunzip {} +
find "$3" -name '*.faults' -exec cat {} + >"$3/faults.jsonl"
"$(dirname "$0")/../../lab/history/check.py" "$3" --faults "$3/faults.jsonl" --slack 1 || status=1
exit $status

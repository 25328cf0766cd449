#!/usr/bin/env bash
# Usage: timed_machine.sh PROGRAMS PLAN INDEX DATA RECORDS
# One machine's whole part in a run that was planned with --time-sheets. It leaves all that table.py needs in one small
# archive. The clients are 20 million, each of whom comes every 75 minutes to one of 1,000 mirrors.
set -euo pipefail
programs=$1 plan=$2 index=$3 data=$4 records=$5
export LD_LIBRARY_PATH=$programs
mkdir -p "$data/records" "$records"
own=$data/records/node-$index

python3 "$(dirname "$0")/clients.py" "$plan" "$index" 4.4 >"$own.clients" &
status=0
"$programs/driftway-lab" machine --plan "$plan" --index "$index" --data "$data" --records "$data/records" \
  --linger-seconds 32 >"$own.txt" 2>&1 || status=$?
kill $! 2>/dev/null || true
(cd "$data/records" && tar -cJ "node-$index".*) >"$records/node-$index.tar.xz"
exit $status

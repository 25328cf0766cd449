#!/usr/bin/env bash
# Usage: machine.sh PROGRAMS PLAN INDEX DATA RECORDS
# One machine's whole part in a planned run. The first twelve also record what clients see. The first three that the
# plan does not lose keep the large bodies. A recorder replays each epoch, which would slow the wait if all had one.
set -euo pipefail
programs=$1 plan=$2 index=$3 data=$4 records=$5
export LD_LIBRARY_PATH=$programs
place=(--plan "$plan" --index "$index" --data "$data" --records "$records")
read -r recorders until < <(python3 -c '
import json, sys
plan = json.load(sys.stdin)
length = plan["epochs"] * plan["epoch_seconds"] + plan["deadline_seconds"]
print(min(12, len(plan["addresses"])), plan["first_close_ms"] // 1000 + length)' <"$plan")

"$programs/driftway-lab" prepare "${place[@]}"
if ((index < recorders)); then
  options=(--recorders "$recorders" --until "$until")
  keepers_before=$(python3 -c '
import json, sys
print(sum(not node["is_lost"] for node in json.load(sys.stdin)["nodes"][: int(sys.argv[1])]))
' "$index" <"$data/node-$index/cast.json")
  ((keepers_before < 3)) || options+=(--digests-only)
  python3 "$(dirname "$0")/../../lab/history/record.py" --data "$data" --index "$index" --programs "$programs" \
    --out "$data/node-$index.history" "${options[@]}" >/dev/null &
fi
status=0
"$programs/driftway-lab" machine "${place[@]}" --linger-seconds 45 || status=$?
if ((index < recorders)); then
  kill $! 2>/dev/null || true
  wait
  gzip <"$data/node-$index.history" >"$records/node-$index.history.gz"
fi
exit $status

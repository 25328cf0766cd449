#!/usr/bin/env bash
# Usage: machine.sh PROGRAMS PLAN INDEX DATA RECORDS
# One machine's whole part in a planned run. It leaves its archives in RECORDS, which a power cut must spare. The same
# command goes on after one. To end it early and still get the archives, send SIGTERM to the id in RECORDS/*/pid.
#
# The first RECORDERS machines, twelve unless that is set, also record what clients see. The first two that the plan does
# not lose keep the large bodies. A recorder replays each epoch, which would slow the wait if all had one.
# With --time-sheets there are also 20 million clients, each of whom comes every 75 minutes to one of 1,000 mirrors.
set -euo pipefail
programs=$1 plan=$2 index=$3 data=$4 records=$5 scripts=$(dirname "$0")
export LD_LIBRARY_PATH=$programs
home=$data/node-$index work=$records/unpacked-$index own=$records/unpacked-$index/node-$index
place=(--plan "$plan" --index "$index" --data "$data" --records "$work")

# A time sheet gets a line every second at least, so it shows when the power went.
if [[ -e $own.times ]]; then
  echo "{\"kind\": \"down\", \"nodes\": [$index], \"start\": $(date -r "$own.times" +%s.%3N), \"end\": $(date +%s.%3N)," \
    '"note": "power cut"}' >>"$own.faults"
fi
[[ -e $home/cast.json ]] || "$programs/driftway-lab" prepare "${place[@]}"
read -r recorders keepers_before maintainer is_timed until < <(python3 -c '
import json, sys
plan, cast = (json.load(open(f"{sys.argv[1]}/{name}.json")) for name in ("plan", "cast"))
length = (plan["epochs"] + plan.get("loss", {}).get("restart_at", 0)) * plan["epoch_seconds"] + plan["deadline_seconds"]
print(min(int(sys.argv[3]), len(cast["nodes"])), sum(not node["is_lost"] for node in cast["nodes"][: int(sys.argv[2])]),
      cast.get("maintainer", {}).get("node", -1), int("time_sheets" in plan), int(plan["first_close_ms"] / 1000 + length))
' "$home" "$index" "${RECORDERS:-12}")

helpers=()
if ((index == maintainer)); then
  python3 -B "$scripts/maintainer.py" "$programs" "$home" "$work/maintainer.history" &
  helpers+=($!)
fi
if ((index < recorders)); then
  options=(--recorders "$recorders" --until "$until")
  ((keepers_before < 2)) || options+=(--digests-only)
  python3 -B "$scripts/../../lab/history/record.py" --data "$data" --index "$index" --programs "$programs" \
    --out "$own.history" "${options[@]}" >/dev/null &
  helpers+=($!)
fi
if ((is_timed)); then
  python3 -B "$scripts/clients.py" "$home" "$index" 4.4 >>"$own.clients" &
  helpers+=($!)
fi
status=0
"$programs/driftway-lab" machine "${place[@]}" --linger-seconds "${LINGER_SECONDS:-45}" >>"$own.txt" 2>&1 &
echo $! >"$work/pid"
wait $! || status=$?
kill "${helpers[@]}" 2>/dev/null || true
wait

cd "$work"
for history in *.history; do
  [[ ! -e $history ]] || { gzip -1 "$history" && mv "$history.gz" ..; }
done
tar -cJf whole.tar.xz --remove-files "node-$index".*
mv whole.tar.xz "../node-$index.tar.xz"
exit $status

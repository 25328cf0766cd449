#!/usr/bin/env bash
# Usage: switches.sh PROGRAMS RELEASED_LAB ADDRESSES INDEX FIRST_CLOSE DATA RECORDS [PLAN_OPTIONS...]
# One machine's part in a run from version 4 through 5 to 6. PROGRAMS needs two-switches.patch, and conclude.sh the same
# SECOND_SWITCH_AT. Every other machine runs release 0.5.0 until just after epoch 4, the first of version 5, is sealed.
set -euo pipefail
programs=$1 released=$2 addresses=$3 index=$4 first_close=$5 data=$6 records=$7 length=${EPOCH_SECONDS:-90}
shift 7
(($# > 0)) || set -- --relays 9000 --lose 0.235 --lose-at 5.5
export SECOND_SWITCH_AT=8 NODE_PROGRAM=$data/node-program

mkdir -p "$data"
LD_LIBRARY_PATH=$programs "$programs/driftway-lab" plan --addresses "$addresses" --first-close "$first_close" \
  --out "$data/plan.json" --family spread --seed 10064 --epochs 13 --epoch-seconds "$length" --term-epochs 2 \
  --switch-at 4 --warm-up-seconds $((length / 3)) --calibration-seconds $((length / 6)) --deadline-seconds 60 "$@"

upgrade() {
  local own=$records/unpacked-$index/node-$index began
  sleep $((first_close + 4 * length + length / 10 + index % (length / 10) - $(date +%s)))
  ln -sf "$programs/driftway-lab" "$NODE_PROGRAM"
  began=$(date +%s.%3N)
  kill "$(awk -F, 'NR == 2 {print $2}' "$own.csv")"
  echo "{\"kind\": \"down\", \"nodes\": [$index], \"start\": $began, \"end\": $(date -d '3 sec' +%s.%3N)," \
    '"note": "upgrade"}' >>"$own.faults"
}

if ((index % 2)); then
  ln -s "$released" "$NODE_PROGRAM"
  upgrade &
else
  ln -s "$programs/driftway-lab" "$NODE_PROGRAM"
fi
RECORDERS=${RECORDERS:-6} "$(dirname "$0")/../../bench/cluster/machine.sh" "$programs" "$data/plan.json" "$index" "$data" "$records"

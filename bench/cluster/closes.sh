#!/usr/bin/env bash
# Usage: closes.sh PROGRAMS ADDRESSES INDEX FIRST_CLOSE DATA RECORDS [PLAN_OPTIONS...]
# One machine's part in a run that times hard closes (journal/close-on-machines.md). Start it on every machine 90 s
# before FIRST_CLOSE, which is in Unix seconds. conclude.sh takes DATA/plan.json and all the RECORDS.
#
# Without PLAN_OPTIONS, epochs 1 to 3 are calm, and the rest have 2% of their reports around the cutoff. Epochs 6 and 7
# are also spoiled, and 8 and 9 each have 2,500 joins beside a full quota of other changes.
set -euo pipefail
programs=$1 addresses=$2 index=$3 first_close=$4 data=$5 records=$6
shift 6
(($# > 0)) || set -- --relays 30000 --members 230 --epochs 9 --epoch-seconds 90 --term-epochs 24 \
  --late-in 4,5,6,7,8,9 --two-reports --stall --kill-at 1 --faults-from 6 --faults-until 7 --joins-in 8,9

mkdir -p "$data"
[[ -e $data/plan.json ]] ||
  LD_LIBRARY_PATH=$programs "$programs/driftway-lab" plan --addresses "$addresses" --first-close "$first_close" \
    --out "$data/plan.json" --family spread --seed 2 --warm-up-seconds 30 --calibration-seconds 15 \
    --worker-threads 1 --line-mbit 10 --relays-per-line 1000 --time-sheets --without-probes --absent-share 0.03 \
    --late-before-seconds 7 --kill-share 0.05 --least-verified 0.9 "$@"
export RECORDERS=${RECORDERS:-0} LINGER_SECONDS=${LINGER_SECONDS:-10}
exec "$(dirname "$0")/machine.sh" "$programs" "$data/plan.json" "$index" "$data" "$records"

#!/usr/bin/env bash
# Colluders in nearly a third of the seats lie as leaders, voters, dealers and openers. The run fails unless every
# honest node serves every epoch's verdict, and all are the same. So many colluders void the promise of accuracy.
set -euo pipefail
lab=$1 out=$2

rm -rf "$out"
"$lab" run --relays 40 --nodes 10 --seats 40 --epochs 5 --epoch-seconds 12 --warm-up-seconds 5 --colluders 0.3 \
  --lying-seats --least-verified 0 --most-accepted 1 --out "$out"

for trick in false-lists echo-votes false-dealings false-openings; do
  grep -rqI "has played the trick $trick" "$out"
done

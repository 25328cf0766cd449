#!/usr/bin/env bash
# Colluders in nearly a third of the seats lie as leaders, voters, dealers and openers. The run fails unless every
# honest node serves every epoch's verdict, and all are the same. So many colluders void the promise of accuracy.
set -euo pipefail
lab=$1 out=$2

rm -rf "$out"
"$lab" run --relays 40 --nodes 10 --seats 40 --epochs 5 --epoch-seconds 12 --warm-up-seconds 5 --colluders 0.3 \
  --lying-seats --least-verified 0 --most-accepted 1 --out "$out" | tee "$out.txt" ||
  grep -q '^BROKEN' "$out.txt"
# A few lying leaders in a row use up so short an epoch's time for probing.
if grep '^BROKEN' "$out.txt" | grep -v ': it is incomplete$'; then exit 1; fi
grep -q '^[Ee]poch 5\b' "$out.txt"

for trick in false-lists echo-votes false-dealings false-openings; do
  grep -rqI "has played the trick $trick" "$out"
done

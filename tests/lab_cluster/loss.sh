#!/usr/bin/env bash
# A small cluster with colluders loses a quarter of its relays for good, in whole nodes and in mid-term.
# As in kills.sh, the accuracy bounds only show that real packets were judged.
set -euo pipefail
lab=$1 out=$2

rm -rf "$out"
"$lab" run --relays 160 --nodes 12 --seats 96 --epochs 3 --term-epochs 3 --epoch-seconds 16 --warm-up-seconds 5 \
  --colluders 0.15 --lose 0.25 --lose-at 0.4 --least-verified 0.6 --most-accepted 0.3 --out "$out"

mapfile -t lost < <(grep -o '"lost_seats": [0-9]*' "$out/summary.json" | cut -d ' ' -f 2)
echo "seats on lost nodes, by epoch: ${lost[*]}"
((lost[0] >= 16 && lost[2] <= 2))

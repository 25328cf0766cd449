#!/bin/bash
# False and missed alarms. The argument is driftway-lab, whose newest rule is played.
set -euo pipefail
alarms() { "$lab" alarms --relays 2000 --first-seed 81000 "$@" 2>/dev/null | tail -n +2; }
lab=$1

for world in kind wild; do
  echo "three calm weeks, $world:" \
    "$(alarms --seeds 3 --set world=$world routes=drawn | cut -d, -f4 | sort | uniq -c | xargs)"
done
# An attack is seen if colluders are most of some alarm's relays.
for family in late late-movers late-escorted sleepers blackout trickle; do
  echo "$family, seen of 10:" \
    "$(alarms --family $family --seeds 10 --epochs 14 --set routes=drawn | awk -F, '2 * $6 > $5 { print $1 }' | uniq | wc -l)"
done

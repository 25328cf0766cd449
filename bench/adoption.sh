#!/usr/bin/env bash
# Usage: bench/adoption.sh DRIFTWAY_LAB [ARENA_OPTION...]
#
# The table of journal/adoption.md. Part of a network of 9,000 relays takes part, and an attacker enrols all that it has.
set -euo pipefail
echo "adoption,attacker,colluding,safe,verified,least,accepted,most,countries"
for adoption in 5 10 20 35 70 100; do
  for attacker in 2 5 10; do
    ((2 * attacker <= adoption)) || continue
    colluding=$(awk "BEGIN {printf \"%.3f\", $attacker / $adoption}")
    "$1" arena --relays $((90 * adoption)) --set "colluding=$colluding" --first-seed 7700000 --seeds 3 "${@:2}" |
      awk -v OFS=, -v row="$adoption,$attacker,$colluding" '$1 == "all" {print row, $3, $4, $5, $6, $7, $8}'
  done
done

#!/usr/bin/env bash
# Usage: launch.sh PROGRAM RELAYS
# Prints the time and the peak memory of each command that founds a network, with one operator for all relays.
set -euo pipefail
program=$(realpath "$1")
scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT
cd "$scratch"
timed() { command time --format "$1: %e s, %U + %S s of CPU, %M KiB" "$program" "$@" 2>&1 >"$1.txt" | tail -n "${LINES_SHOWN:-1}"; }

awk -v relays="$2" 'BEGIN {
  print "machine,id,address,country,lat,lon"
  for (relay = 0; relay < relays; ++relay) {
    machine = int(relay / 30)
    printf "m%d,%040d,127.%d.%d.%d,DE,50.1,8.7\n", machine, relay, 1 + machine / 250, machine % 250, 1 + relay % 30
  }
}' >fleet.csv
timed init --fleet fleet.csv --dir fleet --network launch --force
timed genesis --network launch --seed "$(printf %064d 7)" --first-close "$(date -ud '+1 hour' +%FT%H:00:00Z)" \
  --out genesis --force fleet/*/request.csv
"$program" keygen key >/dev/null
timed directory --directory init.txt --genesis genesis --key key --out directory.csv --force
timed directory --directory init.txt --genesis genesis --key key --out directory.csv --force
wc -c directory.csv*

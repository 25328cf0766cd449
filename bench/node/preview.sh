#!/usr/bin/env bash
# Usage: preview.sh BUILD FOLDER, where `BUILD/bench/month_log RELAYS FOLDER` finished within the last hour.
# Prints the milliseconds of new previews, explanations and a checked download, and the node's memory on the way.
set -euo pipefail
[[ ${IN_NAMESPACE:-} ]] || IN_NAMESPACE=1 exec unshare --map-root-user --net --pid --kill-child --mount-proc "$0" "$@"
ip link set lo up
program=$(realpath "$1")/driftway-audit
cd "$2"
node=127.91.0.1:7401

"$program" node --config node.toml 2>node.log & # It ends with the namespace.
pid=$!
memory() { grep -E 'VmRSS|VmHWM' "/proc/$pid/status"; }
route() { curl --silent --fail --retry 9 --output /dev/null "$node/v1/epochs/held/preview?lat=50.1&lon=8.7&line=$1"; }
command_line() { "$program" preview --node "$node" --epoch held --lat 39 --lon -77.5 --line "$1" >/dev/null; }
timed() {
  local started=${EPOCHREALTIME/./}
  "$@"
  ms=$(((${EPOCHREALTIME/./} - started) / 1000))
  echo "$*: $ms"
}

curl --silent --fail --output /dev/null --retry 60 --retry-delay 1 --retry-all-errors "$node/v1/epochs/held"
sleep 10 # It first deals, and derives its probe keys.
memory
timed route 0 # The epoch's first.
sleep "$((4 * ms))e-3"
for line in 1 2 3; do
  for way in route command_line; do
    timed "$way" "$line"
    sleep "$((4 * ms))e-3" # So that the ration delays none.
  done
done
timed route 1 # Already answered.
memory

epoch=$(curl --silent --fail "$node/v1/epochs/held" | grep -oP '"epoch": ?\K[0-9]+')
mapfile -t relays < <(curl --silent --fail "$node/v1/epochs/$epoch/verdict.csv" | sed -n '2,4s/,.*//p')
quietly() { "$program" "$@" >/dev/null 2>&1; }
for relay in "${relays[@]}"; do
  timed quietly explain "$relay" --node "$node" --epoch "$epoch"
  sleep "$((4 * ms))e-3"
done
memory
timed quietly export --genesis genesis --node "$node" --epoch "$epoch" --out exported
timed quietly explain "${relays[0]}" --file exported --checkpoint genesis
timed quietly history round-trips --node "$node" --epoch "$epoch" --verdicts verdicts.csv

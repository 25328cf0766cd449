#!/usr/bin/env bash
# Usage: preview.sh BUILD FOLDER, where `BUILD/bench/month_log RELAYS FOLDER` finished within the last hour.
# Prints the milliseconds of new previews, by route and by command, and the node's memory before and after them.
set -euo pipefail
[[ ${IN_NAMESPACE:-} ]] || IN_NAMESPACE=1 exec unshare --map-root-user --net --pid --kill-child --mount-proc "$0" "$@"
ip link set lo up
program=$(realpath "$1")/driftway-audit
cd "$2"
node=127.91.0.1:7401

"$program" node --config node.toml 2>node.log & # It ends with the namespace.
memory() { grep -E 'VmRSS|VmHWM' "/proc/$!/status"; }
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

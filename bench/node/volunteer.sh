#!/usr/bin/env bash
# Usage: volunteer.sh BUILD OUT EPOCH_SECONDS
# Prints what one epoch of 9,000 relays costs six nodes with one relay each. They run driftway-audit itself, so nothing
# polls them or injects delay in them. Ten of the lab's nodes host the other relays, and check the epoch.
set -euo pipefail
[[ ${IN_NAMESPACE:-} ]] || IN_NAMESPACE=1 exec unshare --map-root-user --net --pid --mount-proc --kill-child "$0" "$@"
build=$(realpath "$1")
mkdir "$2"
cd "$2"

ip link set lo up
for node in {0..15}; do echo "127.0.1.$((node + 1))"; done >addresses.txt
"$build/driftway-lab" plan --addresses addresses.txt --first-close $(($(date +%s) + 30)) --out plan.json \
  --calibration-seconds 0 --warm-up-seconds 30 --relays 9000 --lone-seats 2 --lone-relays 4 --term-epochs 24 \
  --epochs 1 --epoch-seconds "$3" >/dev/null
machine=("$build/driftway-lab" machine --plan plan.json --data . --linger-seconds 15)

# The CPU ticks that process $1 has used once its log $2 says that it has sealed epoch $3. It waits $4 seconds at most.
ticks_at_seal() {
  timeout "$4" grep -qm 1 "epoch $3: sealed" < <(tail -n +1 -f "$2")
  sleep 5 # It goes on to the next epoch's schedule.
  awk '{print $14 + $15}' "/proc/$1/stat"
}

run_volunteer() {
  "${machine[@]}" --records unused --index "$1" >/dev/null 2>&1 & # Only to write the node's files.
  until [[ -e node-$1/node.toml ]]; do sleep 0.1; done
  kill $!
  wait $! || true
  rm -rf "node-$1/data"
  : >"node-$1.log"
  "$build/driftway-audit" node --config "node-$1/node.toml" --new 2>>"node-$1.log" &
  local process=$! before after
  before=$(ticks_at_seal "$process" "node-$1.log" 0 120)
  after=$(ticks_at_seal "$process" "node-$1.log" 1 $((2 * $2)))
  echo "node $1: $(((after - before) * 1000 / $(getconf CLK_TCK))) ms of CPU," \
    "$(awk '/VmHWM/ {print $2}' "/proc/$process/status") KiB," \
    "$(curl --silent "http://127.0.1.$(($1 + 1)):7002/v1/status" | grep -o '"seats":[^]]*]\|"link_bytes[a-z_]*":[0-9]*' | xargs)"
}

for node in {0..9}; do "${machine[@]}" --records records --index "$node" >/dev/null & done
for node in {10..15}; do run_volunteer "$node" "$3" & done
wait
"$build/driftway-lab" merge --plan plan.json --records records --lost-nodes 10,11,12,13,14,15

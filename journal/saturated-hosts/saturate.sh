#!/usr/bin/env bash
# Usage: saturate.sh PROGRAMS OUT MICROSECONDS PLAN_OPTIONS...
# Eight machines, each held to one of the allowed cores together with its tunnel. As root, for real-time priority.
set -euo pipefail
[[ ${IN_NAMESPACE:-} ]] || IN_NAMESPACE=1 exec unshare --net --pid --mount-proc --kill-child "$0" "$@"
lab=$(realpath "$1")/driftway-lab out=$2 cost=$3 tunnel=$(dirname "$(realpath "$0")")/tunnel
shift 3
read -ra cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
mkdir "$out" && cd "$out"
ip link add switch up type bridge
seq -f '10.0.0.%g' 8 >addresses.txt
"$lab" plan --addresses addresses.txt --out plan.json --first-close $(($(date +%s) + 10)) --calibration-seconds 0 \
  --warm-up-seconds 5 --worker-threads 1 --seats 16 --term-epochs 24 --least-verified 0 "$@"
for index in {0..7}; do
  place="--plan plan.json --index $index --data data --records records"
  taskset -c "${cores[index % ${#cores[@]}]}" unshare --net sh -ec "ip link set lo up
    ip link add line up type veth peer name port$index netns 1
    ip address add 192.168.0.$((index + 1))/24 dev line
    ip tuntap add tunnel mode tun
    ip address add 10.0.0.$((index + 1))/24 dev tunnel
    ip link set tunnel up mtu 1400
    $tunnel $((index + 1)) $cost &
    $lab prepare $place
    $lab machine $place --linger-seconds 3" >"machine-$index.txt" 2>&1 &
  until ip link set "port$index" up master switch 2>/dev/null; do sleep 0.05; done
done
wait
"$lab" merge --plan plan.json --records records | grep -E '^Epoch [0-9]+:|honest|false|minimum|^  epoch|CPU'

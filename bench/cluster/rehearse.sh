#!/usr/bin/env bash
# Usage: rehearse.sh PROGRAMS OUT MACHINES PLAN_OPTIONS...
# A run on separate machines, with a private network namespace for each of at most 250. With CLOSES=1 it is that of
# closes.sh.
set -euo pipefail
[[ ${IN_NAMESPACE:-} ]] || IN_NAMESPACE=1 exec unshare --map-root-user --net --pid --mount-proc --kill-child "$0" "$@"
programs=$(realpath "$1") out=$2 machines=$3 scripts=$(dirname "$(realpath "$0")")
shift 3
mkdir "$out"
cd "$out"

ip link add switch up type bridge
seq -f '10.0.0.%g' "$machines" >addresses.txt
first_close=$(($(date +%s) + ${LEAD_SECONDS:-45}))
[[ ${CLOSES:-} ]] || LD_LIBRARY_PATH=$programs "$programs/driftway-lab" plan --addresses addresses.txt --out plan.json \
  --first-close $first_close "$@"
for ((index = 0; index < machines; ++index)); do
  part=("$scripts/machine.sh" "$programs" plan.json "$index" data records)
  [[ ! ${CLOSES:-} ]] || part=("$scripts/closes.sh" "$programs" addresses.txt "$index" "$first_close" "data-$index" records "$@")
  unshare --net sh -ec "ip link set lo up
    ip link add line up type veth peer name port$index netns 1
    ip address add 10.0.0.$((index + 1))/24 dev line
    exec \"\$@\"" - "${part[@]}" >"machine-$index.txt" 2>&1 &
  until ip link set "port$index" up master switch 2>/dev/null; do sleep 0.05; done
done
wait
[[ -e plan.json ]] || cp data-0/plan.json .
"$scripts/conclude.sh" "$programs" plan.json records

#!/usr/bin/env bash
# Usage: peak_in_namespaces.sh BUILD FOLDER MIRRORS
# The first minute of an hour, in which 400,000 clients ask a network of MACHINES nodes, scaled down to MIRRORS of them
# with the same load on each. Every mirror and each of 32 client addresses has a network namespace. After 20 s the busiest
# 5% of the mirrors go silent. FOLDER comes from
#   BUILD/bench/month_log 9000 FOLDER --mirrors $(seq -f 10.1.%g.1 MIRRORS)
# Variables: MACHINES=1000, COLLUDING_PERCENT=15, TRICKS="stall drip replay", AWAY_SHARE=0, EPOCH=720 (the folder's last),
# ROUND_TRIPS_MS="40 100 200 300", each for an equal share of the clients (0 for no delay),
# CORES, a list for taskset, to starve the nodes and clients but not the network,
# and FIXED_LIST=1 to give every client all the mirrors in one order, as release 0.1.0 needs.
set -euo pipefail
((EUID == 0)) || as_root=--map-root-user # The delay lines then lack their priority.
[[ ${IN_NAMESPACE:-} ]] || IN_NAMESPACE=1 exec unshare ${as_root:+"$as_root"} --net --pid --kill-child --mount-proc "$0" "$@"
peak=$(realpath "$(dirname "$0")")/peak.py
build=$(realpath "$1")
folder=$(realpath "$2")
mirrors=$3
epoch=${EPOCH:-720}
percent=${COLLUDING_PERCENT:-15}
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"

ip link set lo up
ip link add switch address 02:00:00:00:00:01 up type bridge # Or it changes when a port goes.
ip address add 10.0.0.1/8 dev switch

# Each round trip has a device that hands packets back half of it later. A rule sends a client's through it, both ways.
read -ra round_trips <<<"${ROUND_TRIPS_MS:-40 100 200 300}"
echo 0 | tee /proc/sys/net/ipv4/conf/{all,default}/rp_filter >/dev/null
for ms in "${round_trips[@]}"; do
  ((ms > 0)) || continue
  python3 "$peak" delay "$build" "delay$ms" "$ms" &
  until ip link set "delay$ms" up txqueuelen 10000 2>/dev/null; do kill -0 $! && sleep 0.02 || exit; done
  ip route add default dev "delay$ms" table $((1000 + ms))
done

# NAME ADDRESS COMMAND... It ends with the namespace. Routes go through the switch, to keep the kernel's ARP table small.
echo 1 >/proc/sys/net/ipv4/ip_forward
start() {
  # shellcheck disable=SC2016
  ${CORES:+taskset -c "$CORES"} unshare --net bash -ec 'ip link add line up type veth peer name "$1" netns 1; ip link set lo up
    ip address add "$2/32" dev line; ip route add default via 10.0.0.1 dev line onlink
    echo 0 | tee /proc/sys/net/ipv4/conf/{all,line}/accept_redirects >/dev/null
    until [[ -e $1.up ]]; do sleep 0.1; done; exec "${@:3}"' - "$@" >"$1.out" 2>"$1.log" &
  until ip link set "$1" master switch up 2>/dev/null; do sleep 0.02; done
  touch "$1.up"
}
await() { curl -fs --noproxy '*' --retry 120 --retry-delay 1 --retry-all-errors -o "$2" "http://10.1.$1.1:7401/v1/epochs/latest/update"; }
sent() { for each in "${honest[@]}"; do echo "$(ip -j -s link show "node$each" | jq '.[0].stats64.rx.bytes') $each"; done; }

honest=() colluding=() sources=() clients=()
for ((mirror = 1; mirror <= mirrors; mirror++)); do
  if ((mirror * percent / 100 > (mirror - 1) * percent / 100)); then colluding+=("$mirror"); else honest+=("$mirror"); fi
  [[ -z ${FIXED_LIST:-} ]] || sources+=("10.1.$mirror.1")
done
for each in "${honest[@]}"; do start "node$each" "10.1.$each.1" python3 "$peak" serve "$build" "$folder" "copy$each"; done
for each in "${honest[@]}"; do await "$each" update; done
read -ra tricks <<<"${TRICKS:-stall drip replay}"
for each in "${colluding[@]}"; do
  start "colluder$each" "10.1.$each.1" python3 "$peak" collude "10.1.${honest[0]}.1" --epoch "$epoch" --tricks "${tricks[@]}"
done

begins=$(($(date +%s) + 12))
for each in {1..32}; do
  for way in from to; do
    ip rule add iif switch "$way" "10.2.$each.1" table $((1000 + round_trips[each % ${#round_trips[@]}]))
  done
  start "client$each" "10.2.$each.1" python3 "$peak" ask "$build" "$folder" --start "$begins" \
    --clients $((400000 * mirrors / ${MACHINES:-1000} / 32)) --away-share "${AWAY_SHARE:-0}" --sources "${sources[@]}"
  clients+=($!)
done
sleep $((begins + 20 - $(date +%s)))
for each in $(sent | sort -rn | awk -v dying=$(((mirrors + 19) / 20)) 'NR <= dying {print $2}'); do
  ip link set "node$each" nomaster
done
wait "${clients[@]}"

cat client*.log
echo "The update has $(wc -c <update) bytes. Colluders saw these requests:"
find . -maxdepth 1 -name 'colluder*.out' -exec cat {} + | sort -u
sent | awk '{all += $1; if ($1 > most) most = $1} END {printf "Nodes sent %.1f MB, the busiest %.1f MB\n", all / 1e6, most / 1e6}'
python3 "$peak" report --epoch "$epoch" client*.out

#!/usr/bin/env bash
# Usage: catch_up.sh BUILD LOG MBIT new|behind
# Times a node from its start until it serves the last verdict. LOG was written by long_log. Three peers have it, and
# reach the node through one real queue of MBIT Mbit/s, in private network namespaces. The path has no delay.
set -euo pipefail
[[ ${IN_NAMESPACE:-} ]] || IN_NAMESPACE=1 exec unshare --map-root-user --net --pid --kill-child "$0" "$@"
audit=$(realpath "$1")/driftway-audit
log=$(realpath "$2")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

configure() { printf 'genesis = "%s"\ndata = "%s"\n%s\n' "$log/genesis.bin" "$1" "$2" >"$1.toml"; }
ip link set lo up
for peer in 1 2 3; do
  cp -r "$log/current" "peer-$peer"
  configure "peer-$peer" "peer_listen = '0.0.0.0:740$peer'"
  "$audit" node --config "peer-$peer.toml" 2>/dev/null &
done
options=(--new)
if [[ $4 == behind ]]; then
  cp -r "$log/behind" node
  options=()
fi
configure node "local_http = '127.0.0.1:7400'
checkpoint = '$(<"$log/checkpoint")'
seeds = ['10.0.0.1:7401', '10.0.0.1:7402', '10.0.0.1:7403']"
# By its number, since no committee runs to say that it is the latest.
url=http://127.0.0.1:7400/v1/epochs/$(<"$log/last-epoch")/verdict
export url

time_node() {
  ip link add line up type veth peer name peers netns 1
  ip link set lo up
  ip address add 10.0.0.2/24 dev line
  sleep 3
  local began=${EPOCHREALTIME/./}
  "$@" 2>node.log &
  until curl --silent --fail --location --output verdict "$url"; do sleep 0.1; done
  echo "served $(stat -c %s verdict) bytes after $(((${EPOCHREALTIME/./} - began) / 1000)) ms"
}
export -f time_node
unshare --net bash -ec 'time_node "$@"' - "$audit" node --config node.toml "${options[@]}" &
until ip link set peers up 2>/dev/null; do sleep 0.05; done
ip address add 10.0.0.1/24 dev peers
tc qdisc add dev peers root tbf rate "$3mbit" burst 30000 latency 100ms
wait $!

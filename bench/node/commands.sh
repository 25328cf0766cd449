#!/usr/bin/env bash
# Usage: commands.sh BUILD FOLDER, where `BUILD/bench/month_log RELAYS FOLDER` finished within the last hour.
# Prints the milliseconds of each command, three times, and of each route's first three requests.
# The node has no peers, so doctor ends with status 1.
set -euo pipefail
[[ ${IN_NAMESPACE:-} ]] || IN_NAMESPACE=1 exec unshare --map-root-user --net --pid --kill-child "$0" "$@"
ip link set lo up
PATH=$(realpath "$1"):$PATH
scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT
cp -r "$2"/. "$scratch"
cd "$scratch"
node=127.91.0.1:7402
relay=$(sed -n '2s/,.*//p' directory.csv)

time_thrice() {
  local name=$1 started
  shift
  printf '%s:' "$name"
  for _ in 1 2 3; do
    rm -rf out
    started=${EPOCHREALTIME/./}
    "$@" >printed 2>&1 || printf ' (status %d)' $?
    printf ' %d' $(((${EPOCHREALTIME/./} - started) / 1000))
  done
  echo
}
time_command() { time_thrice "$1" driftway-audit "$@"; }
download() { curl --silent --fail --output /dev/null "$@"; }

time_command keygen out
time_command init --dir out --id one --address 127.0.0.1 --country DE --lat 50.1 --lon 8.7
time_command request --config node.toml --network month
time_command export --genesis genesis --data data --out out
mv out exported
time_command recompute --genesis genesis --file exported

# Without --moved it takes the copy for a backup, so its seats abstain and it never serves `latest`.
driftway-audit node --moved --config node.toml 2>node.log & # It ends with the namespace.
download --retry 60 --retry-delay 1 --retry-all-errors "$node/v1/epochs/latest"
last=$(download --write-out '%header{driftway-epoch}' "$node/v1/epochs/latest/handover")
sleep 10 # It first deals, and derives its probe keys.
for route in "" {/verdict{,.csv,.json,.geojson},/bundle,/update,/seal,/decision,/block,/openings,/state,/handover} \
  /overview "/explanation?relay=$relay" "/reports/0?hash=$(printf %064d 0)"; do
  time_thrice "N${route%\?*}" download "$node/v1/epochs/$last$route"
done
time_thrice N/partners download "$node/v1/epochs/$((last + 1))/partners?relay=$relay"
for route in / /v1/{progress,genesis,handovers?from=0,status} /metrics; do time_thrice "$route" download "$node$route"; done
time_command status --config node.toml
time_command doctor --config node.toml
time_command explain --config node.toml "$relay"
time_command checkpoint --genesis genesis --node "$node" --out out
time_command fetch --no-state --checkpoint genesis --from "$node"
time_command watch --once --state out --checkpoint genesis --from "$node" "$relay"
time_thrice "watch of all" driftway-audit watch --once --state out --checkpoint genesis --from "$node" --fleet directory.csv
awk -F, 'NR == 1 { print "machine,id,address,country,lat,lon" } NR > 1 { print "m" int(NR / 30) "," $1 "," $3 ",DE,50.1,8.7" }' \
  directory.csv >fleet.csv
sed "1s/,.*/,monitor/; 2,\$s/,.*/,$node/" fleet.csv >machines.csv # The one node answers for them all.
time_thrice "status --fleet" driftway-audit status --fleet machines.csv
mkdir backup
for key in keys/*; do cp "$key" "backup/${key#keys/}.key"; done
restore() { cp -r backup out && driftway-audit init --restore "$@"; }
time_thrice "init --restore" restore --dir out --checkpoint genesis --from "$node"
time_thrice "init --fleet of all" driftway-audit init --fleet fleet.csv --dir out --force

#!/usr/bin/env bash
# A small cluster whose leader, and another node, are killed in the middle and at the close of every epoch.
# The accuracy bounds only show that real packets were judged: so few relays leave many without a witness nearby.
set -euo pipefail
lab=$1 out=$2

rm -rf "$out"
"$lab" run --relays 300 --nodes 8 --seats 16 --epochs 2 --epoch-seconds 24 --warm-up-seconds 4 --colluders 0.15 \
  --kill-at 0.5,1 --down-seconds 2 --downloads 3 --least-verified 0.6 --most-accepted 0.2 --time-sheets --out "$out"

grep -q '"leader_kills": [1-9]' "$out/summary.json"
python3 "$(dirname "$0")/../../bench/cluster/table.py" "$out/plan.json" "$out/records" >"$out/table.md"
grep -q '^8 machines served 1 verdict' "$out/table.md"
grep -Eq 'mean ms of threads: .*driver [1-9]' "$out/table.md"
# An epoch in which every node was down has a table too.
mkdir "$out/all-down"
cp "$out"/records/node-*.{json,times} "$out/all-down"
sed -Ei 's/("was_down": ?)false/\1true/g' "$out"/all-down/*.json
python3 "$(dirname "$0")/../../bench/cluster/table.py" "$out/plan.json" "$out/all-down" >"$out/all-down.md"
grep -q '^## Requests' "$out/all-down.md"
[[ $(head -n 1 "$out/nodes.csv") == node,pid,http,data ]]
# On a busy machine an id soon goes to another process.
is_a_node() { grep -qsaF -- "$out/" "/proc/$1/cmdline"; }
for pid in $(tail -n +2 "$out/nodes.csv" | cut -d , -f 2); do
  if is_a_node "$pid"; then echo "node process $pid outlived the run" && exit 1; fi
done

# The network that a run leaves behind answers clients.
audit=$(dirname "$lab")/driftway-audit
page=$(sed -n 2p "$out/nodes.csv" | cut -d , -f 3)
coproc resumed { exec "$lab" resume "$out"; }
resumed_id=$!
trap 'kill "$resumed_id"' EXIT
grep -m 1 '^Ready' <&"${resumed[0]}"
listed_id=$(sed -n 2p "$out/nodes.csv" | cut -d , -f 2)
grep -q "^PPid:.$resumed_id$" "/proc/$listed_id/status"
is_a_node "$listed_id"
"$audit" fetch --no-state --checkpoint "$out/node-0/genesis" --from "$page" | grep -c ,verified,
"$audit" explain --node "$page" relay-00000

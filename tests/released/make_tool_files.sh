#!/usr/bin/env bash
# Usage: make_tool_files.sh ITS_DRIFTWAY_AUDIT ruleN. Keeps what that release's init, fit and genesis write, in ruleN/.
set -euo pipefail
audit=$(realpath "$1")
cd "$(dirname "$0")"
"$audit" init --dir "$2" --network trial --force --id ada --address 192.0.2.1 --country IS --lat 64.1 --lon -21.9 \
  >directory.csv
mv directory.csv "$2"
cd "$2"
places() { seq 0 59 | awk 'BEGIN { print "id,country,lat,lon" } { print "h" $1 ",RU,60," 40 + $1 * $1 / 30 }'; }
times() {
  awk 'BEGIN { print "from,to,rtt_ms"
    for (a = 0; a < 60; a++) for (b = 0; b < a; b++) print "h" a ",h" b "," 1 + (a * a - b * b) / 30 + (a + b) % 3 }'
}
"$audit" fit --hosts <(places) --rtts <(times) >model.csv
trust=$("$audit" genesis --help | grep -om1 -- --trust-every-founder || true)
"$audit" genesis request.csv --network trial --seed "$(printf '5e%.0s' {1..32})" --first-close 2027-01-01T00:00:00Z \
  --model model.csv --directory directory.csv --force ${trust:+"$trust"} --out genesis.bin | grep -oE '[0-9a-f]{64}' >network.txt

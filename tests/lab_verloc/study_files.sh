#!/bin/bash
# The lab says what is wrong with a study's files, as driftway-audit does. The argument is driftway-lab.
set -euo pipefail
trap 'echo "failed at line $LINENO" >&2' ERR
lab=$(realpath "$1")
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"
refuses() { ! "$lab" "${@:2}" >/dev/null 2>message && grep -qF -- "$1" message; }

printf 'id,country,lat,lon\na,DE,50.1,8.7\nb,IS,64.1,-21.9\nc,SG,1.3,103.9\nd,US,40.7,-74.0\n' >hosts.csv
{
  echo from,to,rtt_ms
  for from in a b c d; do for to in a b c d; do echo "$from,$to,0.2"; done; done
} >seconds.csv
refuses "in seconds" verloc judge --roster hosts.csv --beacon "$(printf 'ab%.0s' {1..32})" --state state --rtts seconds.csv
refuses 'line 2: unknown id "A"' case --hosts hosts.csv --rtts <(printf 'from,to,rtt_ms\nA,b,40\n')

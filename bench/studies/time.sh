#!/bin/bash
# Times schedule, judge and explain on files. Usage: [WORLD='OPTIONS OF study_files'] time.sh BUILD RELAYS...
set -euo pipefail
build=$(realpath "$1")
shift
read -ra world <<<"${WORLD:-}"
folder=$(mktemp -d)
trap 'rm -r "$folder"' EXIT
cd "$folder"
for relays; do
  "$build/bench/study_files" "$relays" . "${world[@]}"
  epoch=(--roster roster.csv --beacon "$(printf %064d 0)" --state state)
  /usr/bin/time -f "$relays schedule: %e s, %M KiB" "$build/driftway-audit" schedule "${epoch[@]}" >pairs.csv
  /usr/bin/time -f "$relays judge: %e s, %M KiB" "$build/driftway-audit" judge "${epoch[@]}" --rtts rtts.csv >verdict.csv
  /usr/bin/time -f "$relays explain: %e s, %M KiB" "$build/driftway-audit" explain "$(sed -n '2s/,.*//p' roster.csv)" \
    "${epoch[@]}" --rtts rtts.csv >/dev/null
  /usr/bin/time -f "$relays any pairs: %e s, %M KiB" "$build/driftway-audit" judge --any-pairs --roster roster.csv \
    --rtts rtts.csv >/dev/null
  echo "$relays verified: $(grep -c ,verified, verdict.csv)"
done

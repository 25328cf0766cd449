#!/bin/sh
# Builds the beacon with each variant's files laid over src/beacon, tests it, and times the variants in turn.
# Usage, from the repository's root: journal/beacon/compare.sh EMPTY_FOLDER
set -eu
out=$1
variants="kept libsodium buckets"
for variant in $variants; do
  tree=$out/$variant
  mkdir -p "$tree"
  cp -r --parents CMakeLists.txt cmake src/base src/beacon tests/beacon bench/beacon "$tree"
  [ "$variant" = kept ] || cp "journal/beacon/$variant"/* "$tree/src/beacon"
  cmake -S "$tree" -B "$tree/build" -G Ninja >/dev/null
  ninja --quiet -C "$tree/build"
  "$tree/build/tests/beacon_test" --gtest_brief=1
done
for round in 1 2 3 4 5; do
  for variant in $variants; do
    "$out/$variant/build/bench/beacon_bench" --benchmark_min_time=0.2 --benchmark_format=csv >"$out/$variant.$round.csv"
  done
done

#!/usr/bin/env bash
# Usage: lanes.sh PROGRAM RULES SEED OUT, in a built checkout on 32 cores. PROGRAM is the node to measure.
# Runs the long benchmarks at once, each on cores of its own. The simulator is this checkout's, with seeds from SEED.
program=$(realpath "$1") rules=$2 seed=$3 out=$4
mkdir "$out"

volunteer() { # CORES RELAYS NAME OPTIONS...
  taskset -c "$1" timeout -s KILL 720 bench/node/volunteer.py "$program" "$out/$3" --rules "$rules" --relays "$2" \
    "${@:4}" &>"$out/node-$2-$3.txt"
}
spoiled() { # CORE RELAYS NODES SEED
  taskset -c "$1" timeout 620 build/bench/network_bench --relays "$2" --nodes "$3" --seed "$4" --epoch-seconds 400 \
    --line-mbit 10 --two-reports --faults --missing 0.03 &>"$out/spoiled-$2-$3-$4.txt"
}

for lane in 0 1 2; do
  volunteer $((4 * lane))-$((4 * lane + 3)) 100000 "large$lane" --epochs 2 --seed $((lane + 1)) &
  volunteer $((4 * lane + 12))-$((4 * lane + 15)) 30000 "small$lane" --epochs 8 --commands --seed $((lane + 1)) &
done
spoiled 24 9000 300 "$seed" &
spoiled 25 9000 300 $((seed + 1)) &
spoiled 26 30000 400 "$seed" &
spoiled 27 30000 100 "$seed" &
spoiled 28 30000 100 $((seed + 1)) &
spoiled 29 100000 64 "$seed" &
spoiled 30 100000 64 $((seed + 1)) &
wait

#!/bin/bash
# Usage: build.sh BUILD_FOLDER. Makes libbridge.so there, once the target driftway_log is built.
set -eu
here=$(dirname "$(realpath "$0")")
mapfile -t archives < <(find "$1/src" "$1/frozen" -name '*.a')
g++ -std=c++23 -O1 -DNDEBUG -DFMT_SHARED -fPIC -shared -I"$here/../../src" -I"$here/../.." -isystem /usr/include/decaf \
  "$here/bridge.cc" -Wl,--start-group "${archives[@]}" -Wl,--end-group -Wl,--no-undefined -ldecaf -lsodium -lfmt \
  -o "$1/libbridge.so"

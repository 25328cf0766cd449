#!/usr/bin/env bash
# Usage: build_for_release.sh RELEASE OUT. Builds bench/http/refresh_size.cc with the rule, node and client of a built checkout of 0.3.0.
set -euo pipefail
mapfile -t libraries < <(find "$1"/build/{src,web,lab/world} -name '*.a')
sed -e '/state.tickets/d' -e 's/^#include "\(.*\)"/#include <\1>/' -e 's/remember_findings(.*/remember_table(roster_, table);/' bench/http/refresh_size.cc |
  c++ -std=c++23 -O2 -DNDEBUG -DFMT_SHARED -I"$1/src" -I"$1" -I. -isystem /usr/include/decaf -o "$2" -x c++ - -x none \
    -Wl,--start-group "${libraries[@]}" -Wl,--end-group -lcurl -lspdlog -lcsv -lsodium -lfmt -ldecaf -lzstd

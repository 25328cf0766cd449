#!/usr/bin/env bash
# Usage: install-cross.sh ARCH TRIPLET. Installs the compiler for another processor, and its copy of each library.
set -euo pipefail
cd "$(dirname "$0")/.."
if ! dpkg --print-foreign-architectures | grep -x "$1" >/dev/null; then
  echo "First run, as root: dpkg --add-architecture $1" >&2
  exit 1
fi
libraries=$(grep -hE '^z?lib.*-dev$' debian-packages{,-release}.txt | grep -v 'boost\|cli11') # Those two are only headers.
./install-packages.sh <(echo "g++-${2//_/-}" && echo "${libraries//-dev/-dev:$1}")

#!/usr/bin/env bash
# Usage: build-deb.sh [FOLDER]. Builds the last commit as a Debian package, in FOLDER (default: out).
set -euo pipefail
out=$(realpath -m "${1:-out}")
cd "$(dirname "$0")/.."
packaging/install-packages.sh packaging/debian-packages.txt packaging/debian-packages-deb.txt

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
git archive --prefix=source/ HEAD | tar -x -C "$work"
date=$(git log -1 --format=%cD)
cd "$work/source"

cp -r packaging/debian debian
{ cat docs/credits.md && printf '\nThe LGPL is in /usr/share/common-licenses/LGPL-2.1.\n'; } >debian/copyright
sed -i "s/@PACKAGES@/$(paste -sd, packaging/debian-packages.txt)/" debian/control
version=$(sed -n 's/^project(.* VERSION \([0-9.]*\) .*/\1/p' CMakeLists.txt)
maintainer=$(sed -n 's/^Maintainer: //p' debian/control)
printf 'driftway-audit (%s) bookworm; urgency=medium\n\n  * Version %s.\n\n -- %s  %s\n' \
  "$version" "$version" "$maintainer" "$date" >debian/changelog

DEB_BUILD_OPTIONS="noautodbgsym ${DEB_BUILD_OPTIONS:-}" dpkg-buildpackage --build=binary --no-sign
install -D --mode=644 --verbose -t "$out" "$work"/*.deb

#!/usr/bin/env bash
# Usage: pack-deb.sh BUILD OUT. For `make deb`: packs the programs in BUILD as a Debian package, in the folder OUT.
# shellcheck source=packaging/release.sh
source "$(dirname "$0")/release.sh"
build=$(realpath "$1") out=$(realpath -m "$2")

mkdir "$work/source" && cd "$work/source"
cp -r "$root/packaging/debian" debian
{ cat "$root/docs/credits.md" && printf '\nThe LGPL is in /usr/share/common-licenses/LGPL-2.1.\n'; } >debian/copyright
maintainer=$(sed -n 's/^Maintainer: //p' debian/control)
printf 'driftway-audit (%s) bookworm; urgency=medium\n\n  * Version %s.\n\n -- %s  %s\n' \
  "$version" "$version" "$maintainer" "$(date --rfc-email --date="@$SOURCE_DATE_EPOCH")" >debian/changelog

MAKEFLAGS="" DRIFTWAY_BUILD=$build DEB_BUILD_OPTIONS="noautodbgsym ${DEB_BUILD_OPTIONS:-}" dpkg-buildpackage --build=binary --no-sign
install -D --mode=644 --verbose -t "$out" "$work"/*.deb

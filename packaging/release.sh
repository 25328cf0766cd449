# shellcheck shell=bash disable=SC2034
# What the pack-*.sh scripts share. The same programs give the same bytes.
set -euo pipefail
umask 022
root=$(realpath "$(dirname "${BASH_SOURCE[0]}")/..")
version=$(sed -n 's/^project(.* VERSION \([0-9.]*\) .*/\1/p' "$root/CMakeLists.txt")
export SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git -C "$root" log -1 --format=%ct)}
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

pack() { tar --create --sort=name --format=ustar --mtime="@$SOURCE_DATE_EPOCH" --numeric-owner --owner=0 --group=0 "$@"; }

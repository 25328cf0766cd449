#!/usr/bin/env bash
# Usage: pack-static.sh BUILD ARCH OUT. For `make static`: packs BUILD's static programs, to be unpacked in /usr/local.
# shellcheck source=packaging/release.sh
source "$(dirname "$0")/release.sh"
build=$(realpath "$1") file=$(realpath -m "$3/driftway-audit-$version-$2.tar.gz")
mkdir -p "${file%/*}"
cd "$work"

install -D -t bin "$build"/static/driftway-audit{,-past}
sed 's|@bindir@|/usr/local/bin|' "$root/packaging/driftway-audit.service.in" |
  install -D -m 644 /dev/stdin lib/systemd/system/driftway-audit.service
for kind in sysusers tmpfiles; do install -D -m 644 "$root/packaging/$kind.conf" lib/$kind.d/driftway-audit.conf; done
install -D -m 644 -t share/doc/driftway-audit "$root/docs/credits.md"
for library in libc6 libstdc++6 libcurl4 libssl3 zlib1g libsodium-dev libsqlite3-dev libzstd-dev libdecaf-dev libcsv-dev \
  libfmt-dev libspdlog-dev libtomlplusplus-dev libcli11-dev nlohmann-json3-dev; do
  install -D -m 644 "/usr/share/doc/$library/copyright" "share/doc/driftway-audit/licences/${library%-dev}"
done
install -m 644 -t share/doc/driftway-audit/licences /usr/share/common-licenses/{Apache-2.0,GPL-3,LGPL-2.1}

# Without folders, so that unpacking changes the owner and mode of none.
find bin lib share -type f | LC_ALL=C sort | pack --files-from=- | gzip --no-name >"$file"
echo "Made $file"

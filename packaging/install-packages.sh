#!/usr/bin/env bash
# Installs those Debian packages in the given lists that are missing, through sudo unless it runs as root.
set -euo pipefail

# A name also counts as installed if another package provides it, as some builds of nodejs provide npm.
installed() {
  dpkg-query --show --showformat='${db:Status-Status} ${Package} ${binary:Package} ${Provides}\n' |
    sed -n 's/^installed //p' | tr ', ' '\n'
}
mapfile -t missing < <(grep -h '^[a-z0-9]' "$@" | grep -vxFf <(installed))
((${#missing[@]} > 0)) || exit 0

echo "Installing ${missing[*]}"
as_root=(env DEBIAN_FRONTEND=noninteractive)
((EUID == 0)) || as_root=(sudo "${as_root[@]}")
"${as_root[@]}" apt-get update -qq
"${as_root[@]}" apt-get install -qq --no-install-recommends "${missing[@]}"

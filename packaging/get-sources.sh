#!/usr/bin/env bash
# Usage: get-sources.sh FOLDER PACKAGE...
#
# Unpacks each of Debian 12's source packages, with its security patches, as FOLDER/PACKAGE.
# apt checks Debian's signature on them. It keeps its lists in FOLDER, so this changes no setting and needs no root.
set -euo pipefail
mkdir -p "$1/apt/lists/partial"
cd "$1"
key='[signed-by=/usr/share/keyrings/debian-archive-keyring.gpg]'
printf 'deb-src %s http://deb.debian.org/%s main\n' "$key" "debian bookworm" "$key" "debian-security bookworm-security" >apt/list
apt=(apt-get -qq -o "Dir::Etc::SourceList=$PWD/apt/list" -o Dir::Etc::SourceParts=-
  -o "Dir::State::Lists=$PWD/apt/lists" -o "Dir::Cache=$PWD/apt" -o "APT::Sandbox::User=$(id -un)")
"${apt[@]}" update --error-on=any
for package in "${@:2}"; do
  rm -rf "$package" "$package"_*
  "${apt[@]}" source --download-only "$package" >/dev/null
  dpkg-source -q --no-check --extract "$package"_*.dsc "$package"
done
rm -r apt

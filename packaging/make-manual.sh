#!/usr/bin/env bash
# Usage: make-manual.sh PROGRAM FOLDER. Writes the man page and an example node.toml into FOLDER.
set -euo pipefail
program=$1
folder=$2

commands_of() {
  "$program" "$@" --help | sed -n 's/^  \([a-z][a-z-]*\) .*/\1/p'
}

describe_commands() {
  {
    commands_of | grep -vx history
    commands_of history | sed 's/^/history /'
  } | while read -r -a command; do
    echo ".SS ${command[*]}"
    "$program" "${command[@]}" --help | sed -E '
      /^(Options:|Positionals:|  -h,--help.*|)$/d
      s/\\/\\e/g
      s/^Usage: .*//
      s/^  ([^ ]+)(( [^ ]+)*) *(.*)/.TP\n\\fB\1\\fR\2\n\4/
      s/^ +//
      s/-/\\-/g' | sed '/^$/d'
  done
}

{
  sed '/^@COMMANDS@$/,$d' "$(dirname "$0")/driftway-audit.1.in"
  describe_commands
  sed '1,/^@COMMANDS@$/d' "$(dirname "$0")/driftway-audit.1.in"
} >"$folder/driftway-audit.1"

example=$(mktemp -d)
trap 'rm -rf "$example"' EXIT
"$program" init --dir "$example" --data /var/lib/driftway-audit --id example --address 192.0.2.1 \
  --country IS --lat 64.1 --lon -21.9 >/dev/null 2>&1
cp "$example/node.toml" "$folder/node.toml"

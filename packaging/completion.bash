# Bash completion for driftway-audit. It reads the commands and options from --help.
_driftway_audit() {
  local words command=("${COMP_WORDS[@]:1:1}")
  [[ ${command[0]} == history ]] && command=("${COMP_WORDS[@]:1:2}")
  if ((COMP_CWORD <= ${#command[@]})); then
    words="--help $("$1" "${command[@]:0:COMP_CWORD-1}" --help | sed -n 's/^  \([a-z][a-z-]*\) .*/\1/p')"
    ((COMP_CWORD == 1)) && words+=" --version"
  elif [[ $2 == -* ]]; then
    words=$("$1" "${command[@]}" --help 2>/dev/null | sed -n 's/^  \(-h,\)\?\(--[a-z-]*\).*/\2/p')
  fi
  mapfile -t COMPREPLY < <(compgen -W "$words" -- "$2")
}
complete -o default -F _driftway_audit driftway-audit

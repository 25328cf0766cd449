#!/bin/bash
# Runs schedule, judge and fit as docs/studies.md describes them. The argument is driftway-audit.
set -euo pipefail
trap 'echo "failed at line $LINENO" >&2' ERR
audit=$(realpath "$1")
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"
beacon=$(printf 'ab%.0s' {1..32})

# Thirty relays in each of ten cities, and one in Frankfurt that claims Reykjavik.
{
  echo id,country,lat,lon
  for city in DE,50.1,8.7 NL,52.4,4.9 FR,48.9,2.3 GB,51.5,-0.1 IS,64.1,-21.9 ES,40.4,-3.7 SE,59.3,18.1 PL,52.2,21.0 \
    US,40.7,-74.0 SG,1.3,103.9; do
    for number in {1..30}; do echo "${city%%,*}-$number,$city"; done
  done
} >honest.csv
{ cat honest.csv && echo "=liar,IS,64.1,-21.9"; } >roster.csv
{ cat honest.csv && echo "'=liar,DE,50.1,8.7"; } >truth.csv

measure() {
  awk -F, 'BEGIN { print "from,to,rtt_ms"; radian = atan2(0, -1) / 180 }
    FNR == 1 { next }
    NR == FNR { lat[$1] = $3 * radian; lon[$1] = $4 * radian; next }
    { c = sin(lat[$1]) * sin(lat[$2]) + cos(lat[$1]) * cos(lat[$2]) * cos(lon[$1] - lon[$2])
      ms = 0.6 + 6371 * atan2(sqrt(c < 1 ? 1 - c * c : 0), c) / 55
      print $1 "," $2 "," ms; print $2 "," $1 "," ms }' truth.csv -
}
reversed() { head -n 1 "$1" && tail -n +2 "$1" | tac; }
refuses() { ! "$audit" "${@:2}" >/dev/null 2>message && grep -qF -- "$1" message; }

"$audit" schedule --roster roster.csv --beacon "$beacon" --state state >pairs.csv
[[ ! -e state ]]
measure <pairs.csv >rtts.csv
"$audit" judge --roster roster.csv --beacon "$beacon" --state state --rtts rtts.csv >verdict.csv
[[ $(head -n 1 verdict.csv) == id,status,reason,score,lat,lon,radius_km,countries,since,margin,within_km,basis ]]
(($(grep -c ,verified, verdict.csv) >= 285))
grep -qE "^'=liar,(rejected|unverified)," verdict.csv

# The epoch that was just judged is explained, and that records nothing.
"$audit" explain =liar --roster roster.csv --beacon "$beacon" --state state --rtts rtts.csv >explained
grep -q "in epoch 1 of the study" explained
grep -qE '^- (Rejected|Unverified)' explained

# A mark of no reply is as good as a missing row.
marked() { awk -F, -v OFS=, -v mark="$1" '$2 == "DE-1" { if (mark == "") next; $3 = mark } 1' rtts.csv; }
for mark in "" -1 '*'; do
  "$audit" judge --roster roster.csv --beacon "$beacon" --state "marks$mark" --rtts <(marked "$mark") >"marked$mark"
  cmp marked "marked$mark"
done

# The order of rows makes no difference.
"$audit" judge --roster <(reversed roster.csv) --beacon "$beacon" --state other --rtts <(reversed rtts.csv) | cmp - verdict.csv
cmp state/state other/state

# A refused file leaves the state alone, and an incomplete epoch is said to be so.
refuses "line 2: rtt_ms is -2" judge --roster roster.csv --beacon "$beacon" --state state --rtts <(printf 'from,to,rtt_ms\na,b,-2\n')
refuses "--beacon: expected 64 hex digits" schedule --roster roster.csv --beacon ab --state state
refuses "needs --beacon and --state" judge --roster roster.csv --rtts rtts.csv
cmp state/state other/state
"$audit" judge --roster roster.csv --beacon "$beacon" --state state --rtts <(head -n 50 rtts.csv) >incomplete.csv 2>message
grep -q "epoch 2 is incomplete" message
(($(grep -c ,unverified,incomplete, incomplete.csv) == 301))

# The third epoch remembers the first.
"$audit" schedule --roster roster.csv --beacon "$beacon" --state state | measure >later.csv
"$audit" judge --roster roster.csv --beacon "$beacon" --state state --rtts later.csv >third.csv
grep -qE '^DE-1,verified,.*,1,[0-9]+,[0-9]+,[a-z-]+$' third.csv

"$audit" fit --hosts roster.csv --rtts rtts.csv >model.csv 2>message
grep -qF 'left out host "=liar"' message
"$audit" judge --any-pairs --roster roster.csv --rtts rtts.csv --model model.csv >any.csv
(($(grep -c ,verified, any.csv) >= 285))

# Times in another unit give no verdict.
scaled() { awk -F, -v OFS=, -v factor="$1" 'NR > 1 { $3 *= factor } 1' rtts.csv; }
refuses "in seconds" judge --any-pairs --roster roster.csv --rtts <(scaled 0.001)
refuses "in microseconds" judge --roster roster.csv --beacon "$beacon" --state unit --rtts <(scaled 1000)
refuses "in microseconds" fit --hosts roster.csv --rtts <(scaled 1000)
[[ ! -e unit ]]

# Ignored rows say nothing of the unit, though they are most: unscheduled pairs, and all but the least of repeats.
awk -F, 'FNR == 1 { next } NR == FNR { scheduled[$1, $2]; next } { ids[$1] }
  END { for (a in ids) for (b in ids) if (a != b && !((a, b) in scheduled)) print a "," b ",9999" }' rtts.csv truth.csv >filler.csv
scaled 1000 | tail -n +2 >late.csv
cat rtts.csv filler.csv late.csv late.csv >padded.csv
"$audit" judge --roster roster.csv --beacon "$beacon" --state padded --rtts padded.csv | cmp - verdict.csv

# A mesh that gives each pair once has the same verdict, but for the host that nobody timed.
"$audit" judge --any-pairs --roster roster.csv --rtts rtts.csv >both.csv
LC_ALL=C awk -F, 'NR == 1 || $1 < $2' rtts.csv >once.csv
"$audit" judge --any-pairs --roster roster.csv --rtts once.csv >one-way.csv
(($(grep -c ,verified, one-way.csv) >= $(grep -c ,verified, both.csv) - 1))

# Slower repeats of each row make no difference to a model.
"$audit" fit --hosts roster.csv --rtts <(cat rtts.csv && scaled 3 | tail -n +2) | cmp - model.csv

# An epoch that is incomplete because its roster was cut short forgets nobody.
"$audit" judge --roster <(head -n 60 roster.csv) --beacon "$beacon" --state state --rtts <(head -n 5 rtts.csv) >/dev/null
# Nor does one with another study's roster, in which nobody is a witness.
"$audit" judge --roster <(sed '2,$s/^/other-/' roster.csv) --beacon "$beacon" --state state --rtts <(head -n 1 rtts.csv) >/dev/null 2>message
grep -q "is incomplete" message
"$audit" schedule --roster roster.csv --beacon "$beacon" --state state | measure >fifth.csv
"$audit" judge --roster roster.csv --beacon "$beacon" --state state --rtts fifth.csv >verdict.csv
grep -qE '^SG-1,verified,.*,1,[0-9]+,[0-9]+,[a-z-]+$' verdict.csv

# In a mesh that gives pairs twice, a host does not supply the times of witnesses that have none of it.
awk -F, 'NR == 1 || $2 != "IS-1" || ($1 ~ /^GB/ && !seen++)' rtts.csv >own-word.csv
"$audit" judge --any-pairs --roster roster.csv --rtts own-word.csv 2>message >own.csv
[[ $(grep -c "one way only" message) == 0 && $(grep -c ^IS-1,verified own.csv) == 0 ]]

# A study goes on to the newest version with its standing, and then keeps that version.
epoch() {
  "$audit" schedule --roster "$1" --beacon "$beacon" --state third "${@:2}" | measure >third.csv
  "$audit" judge --roster "$1" --beacon "$beacon" --state third --rtts third.csv "${@:2}" 2>message >verdict.csv
}
epoch roster.csv --rules 2
epoch roster.csv --rules 4
grep -q "keep their standing" message
epoch roster.csv
grep -q "keep their standing" message
epoch roster.csv
(($(grep -cE ',verified,.*,1,[0-9]+,[0-9]+,[a-z-]+$' verdict.csv) >= 285))
grep -qE "^'=liar,(rejected|unverified)," verdict.csv
refuses "gone on to version 6" schedule --roster roster.csv --beacon "$beacon" --state third --rules 2

# Where most of the roster is near, version 4 calls claims proven.
for number in {31..700}; do echo "DE-$number,DE,50.1,8.7"; done | tee -a truth.csv | cat honest.csv - >crowded.csv
rm -r third
epoch crowded.csv --rules 4
(($(grep -c '^DE-.*,proven$' verdict.csv) >= 600))
[[ $(grep -c '^IS-.*,proven$' verdict.csv) == 0 ]]

{ echo id,country,lat,lon && seq -f 'r%g,DE,50.1,8.7' 250001; } >huge.csv
("$audit" schedule --roster huge.csv --beacon "$beacon" --state huge 2>&1 || true) | grep -q 'can have at most 250000'

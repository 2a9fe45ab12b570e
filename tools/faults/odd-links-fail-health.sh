#!/usr/bin/env bash
# The link between two followers is broken in the way that CASE names. health must fail and name both. CONTROL=1 breaks nothing.
. "${REPORTED:-../shared/faults}/at-b4049aa6/scripts/ops-common.inc"
found a
l=$(leader a); set -- $(seats a | grep -vx $l); x=$1 y=$2
[ -n "$CONTROL" ] || case ${CASE:-one-way} in
  one-way) drop $x input ip saddr ${ip[$y]} ;;
  route) q on $x ip route add unreachable ${ip[$y]} ;;
  large) x=$l; drop $x input ip saddr ${ip[$y]} meta length gt 1300; drop $y input ip saddr ${ip[$x]} meta length gt 1300 ;;
  restart) drop $x input ip saddr ${ip[$y]}; drop $y input ip saddr ${ip[$x]}; sleep 30; stop $x $y; start $x $y; q "$C" health a --as auditor --wait 20s
    say "health --wait has passed after the restart" ;;
esac
pad=$(head -c 3000 /dev/urandom | base64 -w0) passed=0
for i in {1..60}; do
  "$C" call a/t.go "{\"path\":[],\"pad\":\"$pad\"}" --as bob >/dev/null 2>&1; sleep 1
  ((i > 40)) || continue
  "$C" health a --as auditor >out 2>&1 && passed=$((passed + 1))
done
cat out
[ -z "$CONTROL" ] || { ((passed == 20)) && echo "ok: health passes" && exit 0; bad "health fails"; }
((passed == 0)) && grep "link between" out | grep -w $x | grep -qw $y || fault "health passed $passed times of 20"
echo "ok: health names $x and $y"

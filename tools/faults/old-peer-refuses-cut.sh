#!/usr/bin/env bash
# Ledger a is cut under load from a backup whose last block has no certificate yet. Its peer b is in format 6, with
# OLD_SEATS (default 2) of its four validators still on a binary of b4049aa6, which is $2. b must be told to switch
# first. It then upgrades, switches, accepts the cut, and goes on.
# CONTROL=1 takes a backup whose blocks all have certificates.
CALLTREE=${1:+$(realpath "$1")} old=$(realpath "${2:-$OLD}") SEATS=4 FORMAT=6
source "$(dirname "$0")/cuts.inc"
start() {
  for v; do
    local program=$calltree
    [[ $v == b* ]] && ((${v#b} < ${OLD_SEATS:-2})) && program=$old
    "$program" validator "$v" 2>>"$v.log" & pid[$v]=$!
  done
}

found a b
mkdir switch
run propose format a --as auditor --out switch/a.proposal
approve switch
run enact switch
trade x 100000
sleep 2
for try in {1..25}; do
  crash a3
  rm -f backup.tar.gz
  run validator backup a3 backup.tar.gz
  rm -rf trial && mkdir trial && cp -a a3 trial && wipe trial/a3 # A lone signer, on a copy, shows what the cut would keep.
  says recover trial/a3 --from backup.tar.gz --cut trial/cut --dry-run
  certified=$(sed -n 's/^Found .* up to block \([0-9]*\)\./\1/p' out) kept=$(sed -n 's/^Rebuilt the ledger up to block \([0-9]*\),.*/\1/p' out)
  [ -n "$kept" ] || give_up "recover said: $(cat out)"
  (((kept > certified) == ${CONTROL:-0})) || break
  ((try < 25)) || give_up "no backup was of the kind that is wanted"
  start a3
  sleep 1.5
done
echo "the backup has certificates up to block $certified, and blocks up to $kept"
crash a0 a1 a2
stop_trade
wipe $(folders a)
rm -rf storage/a
run recover $(folders a) --from backup.tar.gz --cut a.cut
start $(folders a)
run accept a.cut --none
says propose cut @all a.cut --as auditor --out accept && fault "b may accept the cut in format 6"
grep -q 'ledger b is in format 6.*propose format' out || give_up "$(cat out)"
for v in $(folders b | head -n "${OLD_SEATS:-2}"); do
  crash "$v"
  OLD_SEATS=0 start "$v"
  step call b/t.fund {} --as bob --timeout 30s
done
rm -rf accept switch/*
for _ in {1..60}; do says propose format b --as auditor --out switch/b.proposal && break; sleep 1; done
sleep 2 # The last to restart links with the others.
approve switch
run enact switch
decree cut a.cut && confirm
step call b/t.fund {} --as bob --timeout 10s
for v in $(folders b); do kill -0 "${pid[$v]}" 2>/dev/null || echo "$v has stopped: $(tail -n 1 "$v.log" | cut -c1-300)"; done
step health --as auditor --wait 20s
echo "ok: b has accepted the cut"

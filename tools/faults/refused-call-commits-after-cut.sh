#!/usr/bin/env bash
# A Go client holds calls back, since its ledger has said busy. Here that is because it is closed after a first cut. The client
# then meets a cut that it has not accepted, reports the held calls as refused, and accepts the cut. No refused call may commit, and
# the same client must go on. Both cuts are whole. With CONTROL=1 the ledger is only restarted in place of the second cut.
SEATS=4
CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"
step() { run "$@"; }
must go build -C "$checkout" -o "$work/held" ./tools/faults/held
found a b
crash $(folders a)
run recover $(folders a) --cut 1.cut
start $(folders a)
run accept 1.cut --none
for _ in $(seq 60); do says health a --as auditor; grep -q '^a  *4/4' out && break; sleep 1; done
./held >held.out 2>&1 &
program=$!
for _ in $(seq 300); do grep -q submitted held.out && break; sleep 0.1; done
crash $(folders a)
cut=1.cut
[ -n "${CONTROL:-}" ] || { cut=2.cut && run recover $(folders a) --cut $cut; }
start $(folders a)
run accept $cut --none
decree cut $cut && confirm
run health --as auditor --wait 60s
touch open
wait $program
code=$?
cat held.out
grep -q '^panic' held.out && fault "$(grep -m 2 'and committed\|^panic' held.out | tr '\n' ';')"
((code == 0)) || give_up "the program said: $(tail -n 2 held.out)"
grep -q 'and committed: \[\]' held.out && grep -q 'same client: <nil>' held.out || fault "$(tail -n 2 held.out | tr '\n' ';')"
echo ok

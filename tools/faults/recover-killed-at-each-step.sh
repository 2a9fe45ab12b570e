#!/usr/bin/env bash
# The only survivor enters a cut from its own folder, and `recover` is killed again and again, ever later. Each time the same command
# must then succeed, and in the end the ledger must have the last payment. It needs strace.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"
source "$here/recover.inc"

found a
run call a/t.fund --as bob --receipt receipts
crash $(folders a)
wipe $(folders a | grep -v a1)
sed -i '/^backup =/d' a0/validator.toml
says recover a0 --from a1 --dry-run
state=$(state_in out)
for v in a0 a2 a3; do step recover $v --from a1 --state "$state" --cut a.cut; done
cp -a a1 before

for ((wait_ms = 100; ; wait_ms += 50)); do
  rm -rf a1 && cp -a before a1
  strace -f -o /dev/null -e trace=/^rename -e inject=/^rename:delay_enter=60ms \
    timeout -s KILL "${wait_ms}e-3" "$calltree" recover a1 --cut a.cut >out 2>&1
  killed=$?
  step recover a1 --cut a.cut
  step validator backup a1 a1.tar.gz
  step validator verify-backup a1 a1.tar.gz
  rm a1.tar.gz
  ((killed == 137)) || break
done 2>/dev/null
((killed == 0)) || give_up "strace exits with $killed"

for v in $(folders a); do step recover $v --from a1 --cut a.cut; done
start $(folders a)
step accept a.cut --none && confirm
step verify receipts
step call a/t.spend --as bob
echo "ok: it was killed $(((wait_ms - 100) / 50)) times, and the payment stands"

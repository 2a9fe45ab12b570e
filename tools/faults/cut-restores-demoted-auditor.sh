#!/usr/bin/env bash
# An auditor is made an ordinary member on every ledger. Ledger a is then cut back to before that, and opens by the runbook.
# Its peer has enacted the same revocation, so the member must not read others' records on a again, or `health` must name it.
# CONTROL=1 takes the backup after the change of role.
CALLTREE=${1:+$(realpath "$1")} SEATS=4
source "$(dirname "$0")/cuts.inc"
back_up() { crash a1 && run validator backup a1 old.tar.gz && start a1 && run health --as auditor --wait 60s; }

found a b
run member init eve net
decree member net/members/eve.json --auditor
await_shipment a
[ -n "${CONTROL:-}" ] || back_up
decree member net/members/eve.json --auditor=false
await_shipment a
[ -z "${CONTROL:-}" ] || back_up
run call a/t.go '{"path": []}' --as bob --id before
says read a/t/k/before --as eve && give_up "the role has not changed"

crash $(folders a)
wipe $(folders a)
rm -rf storage/a
run recover $(folders a) --from old.tar.gz --cut a.cut
start $(folders a)
reopen a.cut
cp out health.txt
run call a/t.go '{"path": []}' --as bob --id secret
if says read a/t/k/secret --as eve && ! grep -qw eve health.txt; then
  fault "the former auditor reads a new record of bob's on a, and health passes without naming it"
fi
echo "ok: the former auditor is not one again unnoticed"

#!/usr/bin/env bash
# Ledger a switches to format 8, and then removes bob, whose key is stolen. Its peer b hears of that. Then a is restored from images from before
# the switch while b is down, and enacts three changes of limits before b stops it. After the cut, b's deposit must take bob's key away again.
# CONTROL=1: the images are from after the switch.
source "$(dirname "$0")/operator-common.inc"
PLAN='format = 7'; found a b; A=$(folders a) B=$(folders b)
printf 'def put(ctx):\n    ctx.put("k", 1)\nmethod(put, any_member = True)\n' >t.star; govern contract a t --source t.star; govern format b
stop a0; sed -i '/^backup *=/d' a0/validator.toml; rm -r a.storage; start a0; q health --as auditor --wait 60s
[ -z "${CONTROL:-}" ] || govern format a
crash $A; mkdir images && cp -a $A images && cp -a net other
start $A; q health --as auditor --wait 60s
[ -n "${CONTROL:-}" ] || govern format a
govern removal a bob; sleep 5
crash $A $B; rm -r $A && mv images/* .
sleep 3; start $A; export CALLTREE_NETWORK=$d/other
q health a --as auditor --wait 90s
for trees in 50000 40000 30000; do govern limits a --trees $trees; done
export CALLTREE_NETWORK=$d/net
start $B; await 30 "grep -q 'rolled back' a1.log" || bad "b has not stopped a"
sleep 6; crash $A
cut_ledger a b; reopen a; sleep 3
says call a/t.put --as bob --timeout 10s && fault "the removed key has made a call: $(head -n 1 out)"
ok "$(tail -n 1 out | cut -c1-200)"

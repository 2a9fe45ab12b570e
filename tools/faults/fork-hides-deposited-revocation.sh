#!/usr/bin/env bash
# Ledger a removes bob, whose key is stolen, and its peer b hears of that. Then a is restored from older images while b is down,
# and enacts a change of limits before b stops it. After the cut, the peer's deposit must take bob's key away again.
# CONTROL=1: the restored ledger enacts nothing. Run it from the root of a checkout.
SEATS=4 UNSHIPPED=1
source tools/faults/operators.inc
A=$(folders a) B=$(folders b)
found a b; run call a/t.go '{"path": ["b"]}' --as bob
crash $A; mkdir images && cp -a $A images && cp -a net other
start $A; run health --as auditor --wait 60s
on a removal bob; sleep 5
crash $A $B; rm -r $A && mv images/* .
sleep 3; start $A; export CALLTREE_NETWORK=$work/other
run health a --as auditor --wait 60s
[ -n "${CONTROL:-}" ] || on a limits --trees 50000
export CALLTREE_NETWORK=$work/net
start $B; sleep 12; grep -q 'rolled back' a1.log || give_up "b has not stopped a"
crash $A
for v in $A $A; do run recover $v $(printf -- '--from %s ' $(grep -v $v <<<"$A")) --cut a.cut; done
start $A; reopen a.cut; grep -i 'bob\|revo' out
says call a/t.fund --as bob --timeout 10s && fault "the removed key has made a call: $(head -n 1 out)"
echo "ok: $(tail -n 2 out | cut -c1-200)"

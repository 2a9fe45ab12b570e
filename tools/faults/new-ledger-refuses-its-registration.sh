#!/usr/bin/env bash
# A consortium that began on the binary of 397c831 ($2) is upgraded and switched, and then adds two ledgers of four seats. Its genesis
# still names format 4, and yet they must register each other, and deal. CONTROL=1: the consortium is founded by this release.
source "$(dirname "$0")/unfit.inc"

if [ -n "${CONTROL:-}" ]; then found_a; else by_old found_a && restart $(folders a) && switch a; fi
seats=4 join b
decree ledger b.pb
run health --as auditor --wait 60s
seats=4 join c
for l in b c; do seats=4 govern contract $l t --source t.star; done
decree ledger c.pb
step call c/t.go '{"path": ["b"]}' --as bob --patience 20s
step call c/t.go '{"path": ["a"]}' --as bob --patience 20s
echo "ok: the new ledgers deal with each other, and with the founder"

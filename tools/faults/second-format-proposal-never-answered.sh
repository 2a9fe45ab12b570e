#!/usr/bin/env bash
# `enact` of a switch is refused while a seat is down. Meanwhile the ledger switches by a second proposal, made with --without. The
# first must then get an answer. CONTROL=1: there is no second proposal, and the first is enacted when the seat is back.
source "$(dirname "$0")/unfit.inc"

up --ledgers a --members bob --scheme ed25519 --format 4
run devnet stop a 6
sleep 1
enacts() { for v in net/validators/a-v{0..4}; do run approve "$1" --validator "$v"; done; says enact "$1"; }
run propose format a --out first
enacts first && give_up "the switch was not refused"
[ -n "${CONTROL:-}" ] || { run propose format a --without a-v6 --out second && enacts second; } || give_up "$(cat out)"
run devnet recover a
sleep 3
says enact first --timeout 20s
(($? != 5)) || fault "a healthy ledger gives no answer to an approved proposal: $(cat out)"
step health --wait 60s
echo "ok: the proposal has an answer"

#!/usr/bin/env bash
# The binary of 397c831 ($2) does not know that a dry run may leave a hidden balance unjudged. It must not pass an overdraft with no
# caveat, before the ledger's switch or after it. CONTROL=1: this release's command asks.
source "$(dirname "$0")/unfit.inc"
cat >bank.star <<'END'
def start(ctx):
    ctx.open("payer")
def pay(ctx):
    ctx.debit("payer", 999999)
method(start, any_member = True)
method(pay, any_member = True)
END

up --ledgers a --members bob --scheme ed25519 --format 4
by_old told_to_switch call a/bank.pay {} --as bob --dry-run --timeout 3s
run devnet switch a
run devnet deploy a bank.star
run call a/bank.start --as bob
[ -z "${CONTROL:-}" ] || old=$calltree
by_old says call a/bank.pay {} --as bob --dry-run && ! grep -qi judged out && fault "the dry run passes with no caveat: $(head -n 1 out)"
says call a/bank.pay --as bob
(($? == 3)) || give_up "the real call said: $(cat out)"
echo "ok: the dry run does not pass without a caveat"

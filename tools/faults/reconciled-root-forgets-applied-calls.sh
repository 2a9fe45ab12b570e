#!/usr/bin/env bash
# Ledger b applies a deal that a's backup lacks, and the consortium is founded again. Then a expels b, enacts reconciled, and lets b back.
# The deal is sent again under its id, and must not be applied twice. CONTROL=1: b is never expelled.
source "$(dirname "$0")/operator-common.inc"
cat >t.star <<'END'
def deal(ctx):
    ctx.call("b/t.count")
def count(ctx):
    ctx.put("n", (ctx.get("n") or 0) + 1)
    return ctx.get("n")
def runs(ctx):
    return "runs=%d" % ctx.get("n")
method(deal, any_member = True)
method(count, called_by = ["a/t"])
method(runs, any_member = True)
END
deploy() { govern contract a t --source t.star; govern contract b t --source t.star; }
found a b; deploy
shipped a; storage_fails a
q call a/t.deal --id one --as alice
lose_disks a; storage_returns a
stop $(folders b)
q recover a0 --export a.jsonl
q validator backup b0 b.tar.gz
q validator verify-backup b0 b.tar.gz --export b.jsonl
grep -q '#applied/a/alice/one' b.jsonl || bad "the export of b does not name the deal"
mv a.storage a.old; mv b.storage b.old
again=x PLAN='later_contracts = ["t"]'
found a b; deploy
await 30 'says health a --as auditor; grep -q reconciled out' || bad "a does not wait for b: $(<out)"
[ -n "${CONTROL:-}" ] || { govern expel a b; govern reconciled a b; govern ledger a b; }
q call a/t.deal --id two --as alice
says call a/t.deal --id one --as alice --timeout 8s; said=$(tail -n 1 out)
q call b/t.runs --as alice
grep -q 'runs=2' out || fault "two deals have left b with $(grep -o 'runs=[0-9]*' out)"
ok "$said"

#!/usr/bin/env bash
# Root a commits a deal and is lost for good before b hears of it. Ledger b settles the deal as a commit, on a's own receipt. The consortium
# is then founded again on exports, and a's backup lacks the deal. Sent again under its id, it must not be applied on b a second time.
# CONTROL=1: b gets the commit from a itself. Run it from the root of a checkout.
source tools/faults/operator-common.inc
cat >t.star <<'END'
def deal(ctx):
    ctx.put("sold", 1)
    ctx.call("b/t.count")
def count(ctx):
    ctx.put("n", (ctx.get("n") or 0) + 1)
def runs(ctx):
    return "runs=%d" % ctx.get("n")
method(deal, any_member = True)
method(count, called_by = ["a/t"])
method(runs, any_member = True)
END
deploy() { for l; do govern contract $l t --source t.star; done; }
signal() { for v in $(folders $2); do kill -$1 ${pid[$v]}; done; }
found a b; deploy a b
q call a/t.deal --as alice --dry-run
shipped a; storage_fails a
# The pauses only let b vote, and a decide while b is away.
signal STOP b
behind deal "$C" call a/t.deal --id one --as alice --saved --receipt one.receipt --patience 0
sleep 1.2; signal STOP a; signal CONT b; sleep 1
[ -n "${CONTROL:-}" ] || signal STOP b
signal CONT a
wait ${pid[deal]} || bad "the deal: $(<deal.log)"
if [ -n "${CONTROL:-}" ]; then sleep 2; else crash $(folders b); fi
lose_disks a; storage_returns a
if [ -z "${CONTROL:-}" ]; then
  start $(folders b); await 60 'says describe b --as auditor' || bad "b has not started"
  govern expel b a
  q holds b --as auditor; serial=$(grep -oE '\b[0-9a-f]{16}\b' out | head -n 1)
  govern settle b a $serial commit --receipt one.receipt
fi
q call b/t.runs --as alice; grep -q runs=1 out || bad "b has not applied the deal: $(<out)"
stop $(folders b)
q recover a0 --export a.jsonl
q validator backup b0 b.tar.gz
q validator verify-backup b0 b.tar.gz --export b.jsonl
listed=$(grep -c '#applied/a/alice/one' b.jsonl)
mv a.storage a.old; mv b.storage b.old
again=x PLAN='later_contracts = ["t"]'
found a b; deploy a b
govern expel b a; govern ledger b a # The export advises expelling a again. It is sound now, so it is let back.
says call a/t.deal --id one --as alice --timeout 20s; said=$(grep -m 1 -i 'outcome\|calltree:' out)
q call b/t.runs --as alice
grep -q runs=1 out || fault "one deal has left b with $(grep -o 'runs=[0-9]*' out). Its export had $listed lines for it. The resend got: $said"
ok "$said"

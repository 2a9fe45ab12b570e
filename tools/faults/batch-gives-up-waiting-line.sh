#!/usr/bin/env bash
# Shows at 8ef39ab1. A file of two payments is being sent when its root loses its disks. The bank has paid the first line, and only
# holds the second. After the cut Alice runs the batch again, as errors.md says, before the operators have repaired the port. Both
# lines wait. She must not be told that no run will pay them, since the run after the repair pays the second.
# CONTROL=1: she runs it only after the repair.
source "$(dirname "$0")/operator-common.inc"
need jq python3 curl
found a b
cat >shop.star <<'END'
def pay(ctx, amount, noted):
    ctx.call("a/core.pay", {"from": "buyer", "to": "seller", "amount": amount})
    if noted:
        ctx.call("b/notes.note", {})
method(pay, takes = {"amount": int, "noted": bool}, any_member = True)
END
cat >notes.star <<'END'
def note(ctx):
    ctx.put(ctx.id, True)
method(note, takes = {}, called_by = ["a/shop"])
END
govern contract a shop --source shop.star; govern contract b notes --source notes.star
open_bank a a/shop
shipped a
cat >file.jsonl <<'END'
{"method": "a/shop.pay", "args": {"amount": 100, "noted": false}}
{"method": "a/shop.pay", "args": {"amount": 20, "noted": true}}
END
run=(batch file.jsonl --rows 2 --name a/alice/january --as alice)
held() { python3 -c "import sqlite3; print(*sorted(s for s, in sqlite3.connect('bank.db').execute('select state from holds')))"; }

storage_fails a
stop $(folders b) # The second line waits for that ledger.
behind batch "$C" "${run[@]}"
await 30 '[ "$(held)" = "confirmed held" ]' || bad "the bank has: $(held)"
crash batch connector; lose_disks a; storage_returns a
start $(folders b); await 60 'says describe b --as auditor' || bad "b has not started"
cut_ledger a b; reopen a
await 30 'says timers a --as auditor' || bad "the ledger has not opened: $(<out)"
connect
await 60 'says health --as auditor; grep -q "may have paid 2 deals" out' || bad "the witness has not audited: $(<out)"
grep -q 'propose reconciled' out && bad "health awaits a reconciliation"
advice=; [ -n "${CONTROL:-}" ] || { show "${run[@]}" --patience 5s; advice=$(grep 'no run does' out); }

audit
govern port-repair a core --forgotten audit.json --cancel "$(jq -r '.findings[] | select(.kind == "orphan") | .id' audit.json)"
await 60 'audit && jq -e ".reconciles and (.stopped | not)" audit.json >/dev/null' || bad "the books do not reconcile: $(<audit.json)"
show "${run[@]}" --patience 30s
await 10 '[ "$(paid)" = 120 ]' || bad "the seller has $(paid) of 120"
[ -z "$advice" ] || fault "a later run has paid line 2, after batch had said: $advice"
ok "each line was paid once, and batch had not said otherwise"

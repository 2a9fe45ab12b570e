#!/usr/bin/env bash
# A cut loses the calls that repaid two loans. Neither may default. A third loan is not repaid, and must default once it is released.
source "$(dirname "$0")/cuts.inc"

found bank shop
cat >loans.star <<'END'
def lend(ctx, name, at):
    ctx.schedule(name, at, "default", {"name": name})
def repay(ctx, name):
    ctx.unschedule(name)
def default(ctx, name):
    ctx.insert("defaulted/" + name, {})
method(lend, takes = {"name": str, "at": int}, any_member = True)
method(repay, takes = {"name": str}, any_member = True)
method(default, takes = {"name": str})
END
decree contract loans --source loans.star
due=$(($(date +%s) + 25))
for name in early late unpaid; do run call bank/loans.lend "{\"name\":\"$name\",\"at\":${due}000}" --as bob; done
await_shipment bank
storage_fails
repay() { step call bank/loans.repay "{\"name\":\"$1\"}" --id "repay-$1" --as bob; }
repay early && repay late
crash $(folders bank)
wipe $(folders bank)
storage_returns

step recover $(folders bank) --cut bank.cut
start $(folders bank)
reopen bank.cut
expect() { # DEFAULTED HELD
  local until=$((SECONDS + 60))
  until step list bank/loans/defaulted/ --as auditor && [[ $(grep -o 'defaulted/[a-z]*' out | cut -d/ -f2 | xargs) == "$1" ]]; do
    ((SECONDS < until)) || fault "only $1 should have defaulted: $(cat out)"
    sleep 1
  done
  step timers bank --as bob
  [[ $(grep 'propose timers bank' out | cut -d' ' -f1 | cut -d/ -f3 | xargs) == "$2" ]] || fault "$2 should be held: $(cat out)"
}
run call bank/loans.lend "{\"name\":\"new\",\"at\":${due}500}" --as bob
expect new "early late unpaid"
says health --as auditor
grep -q 'propose timers' out || fault "health does not mention the held timers: $(cat out)"

repay early
says propose timers bank --except late --as auditor --out typo && fault "an exception that names no held timer was taken"
decree timers --except loans/late
expect "new unpaid" late
repay late
decree timers
expect "new unpaid" ""
says health --as auditor
grep -q 'propose timers' out && fault "health still warns: $(cat out)"
echo "ok: no repaid loan defaulted"

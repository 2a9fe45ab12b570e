#!/usr/bin/env bash
# Ledger b has a port, and runs the binary of 356aa418 throughout. Ledger a runs this binary. One member rehearses a file of payrolls,
# each of which asks b's port 64 times, so that b sends a batch of votes which format 7 cannot decode. Other members' sales commit in
# that batch. Every sale that is reported as applied must have its cash on a.
# First a is in format 7: its validators must hold that batch back, and `health` must tell it to switch. Then it switches, and must take
# that batch and those of further rounds.
# CONTROL=1 has each payroll ask the port 8 times. STAYS=1 leaves a on the old binary, which shows the fault.
source "$(dirname "$0")/devnet.inc"
calltree=$(realpath "$1") old=$(realpath "$2")
cd "$work" || exit 2
fault() { echo "FAULT: $*"; exit 1; }
cat >t.star <<'END'
def sell(ctx):
    ctx.insert("title/" + ctx.id, True)
    ctx.call("a/t.pay")

def pay(ctx):
    ctx.insert("cash/" + ctx.id, True)

def payroll(ctx, staff):
    return ctx.call("b/t.wages", {"staff": staff})

def wages(ctx, staff):
    ctx.call("b/fx.send", {"staff": staff})
    return ctx.get("rate") if staff else 0

def reprice(ctx, quotes):
    ctx.put("rate", 1)
    for _ in range(quotes):
        ctx.call("a/t.quote")

def quote(ctx):
    return 1

method(sell, any_member = True)
method(pay, called_by = ["b/t"])
method(payroll, takes = {"staff": int}, any_member = True)
method(wages, takes = {"staff": int}, called_by = ["a/t"])
method(reprice, takes = {"quotes": int}, any_member = True)
method(quote, called_by = ["b/t"])
END
cat >fx.star <<'END'
def send(ctx, staff):
    for _ in range(staff):
        ctx.ask("pay", {})

method(send, takes = {"staff": int}, called_by = ["b/t"])
END
up --ledgers a,b --members alice,bob,carol,bank --seats 4 --scheme ed25519 --from "$old" --format 7
for ledger in a b; do must "$calltree" devnet deploy $ledger t.star; done
must "$calltree" devnet deploy b fx.star
must "$calltree" propose port b fx --witnesses bank --as auditor --out port.proposal
must "$calltree" devnet approve port.proposal
must "$calltree" enact port.proposal
[[ -n ${STAYS:-} ]] || for seat in 0 1 2 3; do must "$calltree" devnet upgrade a $seat; done
must "$calltree" devnet delay 300 ledgers
staff=64
[[ -z ${CONTROL:-} ]] || staff=8
seq -f '{"id":"payroll%.0f","args":{"staff":'$staff'}}' 900 | sed '1s/"staff":[0-9]*/"staff":0/' >payrolls.jsonl

ids() { must "$calltree" list "$1" --as auditor; grep -o "$1[^ ]*" out | sed 's|.*/||' | sort; }
unpaid() { ids a/t/cash/ >paid; ids b/t/title/ | comm -23 - paid; }

# round NAME QUOTES ends the dry runs in one block, by having them wait for a record that a slow deal has locked.
round() {
  local running
  "$calltree" call b/t.reprice "{\"quotes\":$2}" --as carol --timeout 10s >/dev/null 2>&1 &
  running+=" $!"
  timeout 15 "$calltree" batch payrolls.jsonl --name a/alice/payrolls --rows 900 --method a/t.payroll --dry-run >/dev/null 2>&1 &
  running+=" $!"
  sleep "$((($2 * 6 - 10) / 10)).$((($2 * 6 - 10) % 10))"
  for i in $(seq 50); do
    "$calltree" call b/t.sell --id "sale$1-$i" --as bob --timeout 10s 2>&1 | grep -q 'applied on every ledger' &&
      echo "sale$1-$i" >>applied &
    running+=" $!"
    sleep 0.02
  done
  wait $running
  ids a/t/cash/ >paid
  lost=$(sort applied | comm -23 - paid | head -n 1)
  [[ -z $lost ]] || fault "$lost was reported as applied, and has moved a title with no cash"
}

: >applied
held=
for n in 1 2 3 4 5 6 7 8; do
  round old$n $((4 + n % 2))
  [[ -z $(unpaid) ]] || { held=$(unpaid | wc -l); break; }
done
[[ -n $held || -n ${CONTROL:-} ]] || give_up "no batch was dense enough to be held back"
"$calltree" health --as auditor >health 2>&1 && fault "health passes while a is exposed"
grep -q 'commits of b, which has a port: switch it' health || fault "health does not tell a to switch: $(cat health)"

must "$calltree" propose format a --as auditor --out format.proposal
must "$calltree" devnet approve format.proposal
must "$calltree" enact format.proposal
for n in 1 2 3; do
  for _ in $(seq 60); do [[ -n $(unpaid) ]] || break; sleep 0.5; done
  [[ -z $(unpaid) ]] || fault "after a's switch, $(unpaid | wc -l) sales have moved a title with no cash"
  ((n == 3)) || round new$n $((4 + n % 2))
done
grep -q salenew applied || fault "no sale is applied after a's switch"
echo "ok: ${held:-0} sales waited for a's switch, and all $(wc -l <paid) titles have their cash"

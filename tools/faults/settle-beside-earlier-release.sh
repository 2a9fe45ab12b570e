#!/usr/bin/env bash
# Two trees are stranded on a network of 397c831, whose binary is the second argument. Then tax switches to the newest format,
# while bank stays on that binary and can sign no statement. One tree is committed on bank's word, and the other is guessed at by both.
source "$(dirname "$0")/devnet.inc"

[[ -x ${2:-} ]] || give_up "give the binary of 397c831"
start_devnet ./cmd/calltree --ledgers shop,bank,tax --members bob --from "$(realpath "$2")"
run() { must "$calltree" "$@"; }
# propose TEXT PROPOSAL... proposes until the command says the text.
propose() {
  local until=$((SECONDS + 60))
  until rm -rf "$work/step"; "$calltree" propose "${@:2}" --out "$work/step" >"$work/out" 2>&1; grep -q "$1" "$work/out"; do
    ((SECONDS < until)) || { echo "FAULT: propose ${*:2} said: $(tail -n 3 "$work/out")" && exit 1; }
    sleep 0.5
  done
}
# decree TEXT PROPOSAL... also enacts what it has proposed.
decree() {
  propose "$@"
  run devnet approve "$work/step" --guess
  run enact "$work/step"
}
serial_of() { "$calltree" holds tax --json | grep "\"$1\"" | sed -E 's/.*"serial":"([^"]*)".*/\1/;q' | grep .; }

cat >"$work/shop.star" <<'END'
def sell(ctx):
    for leg in [ctx.start("bank/leg.pay"), ctx.start("tax/leg.pay")]:
        leg.wait()
method(sell, takes = {}, any_member = True)
END
cat >"$work/leg.star" <<'END'
def pay(ctx):
    ctx.insert("paid/" + ctx.id, {})
method(pay, takes = {}, called_by = ["shop/shop"])
END
run devnet deploy shop "$work/shop.star"
run devnet deploy bank "$work/leg.star"
run devnet deploy tax "$work/leg.star"
run devnet delay 1200 ledgers
run call shop/shop.sell {} --as bob --patience 60s

# The first commit reaches only bank. The second tree has voted on both when the root goes.
"$calltree" call shop/shop.sell {} --as bob --id applied --saved >"$work/sale" 2>&1 &
first=$!
sleep 0.6
"$calltree" call shop/shop.sell {} --as bob --id lost --timeout 5s >/dev/null 2>&1 &
wait $first || give_up "the sale said: $(cat "$work/sale")"
run devnet cut shop tax
sleep 1.5
run devnet kill shop all
run devnet delay 0
applied=$(serial_of applied) && lost=$(serial_of lost) || give_up "the trees are not in doubt on tax"

for seat in 0 1 2 3 4 5 6; do run devnet upgrade tax "$seat"; done
run devnet switch tax
decree expel expel bank,tax shop
propose 'nothing that the root has certified.*expel bank' settle tax shop "$applied" commit # A ledger of format 4 has no voucher.
decree 'NOT SIGNED' settle tax shop "$applied" commit --guess
decree 'must first be fenced on tax' settle bank,tax shop "$lost" abort --guess
decree 'bank must settle the tree first' settle bank,tax shop "$lost" abort --guess
decree 'NOT SIGNED' settle tax shop "$lost" abort --guess
for ledger in bank tax; do
  run read "$ledger/leg/paid/applied" "$ledger/leg/paid/lost" --as auditor --json
  [[ $(grep -c '{}' "$work/out") == 1 ]] && "$calltree" holds $ledger | grep -q None || { echo "FAULT: $ledger has $(cat "$work/out")" && exit 1; }
done
echo "Both ledgers have committed one tree and aborted the other."

#!/usr/bin/env bash
# A root's commit reaches only a fenced ledger, which reads it and leaves it unconsumed. That ledger restarts, and the tree is
# settled by the commit's proof. The root is then restored from a backup that lacks the commit, and must stop as rolled back.
# With RECEIPT=1 the commit reaches no ledger, and the proof comes from the client's receipt.
# The control restores a backup that has the commit.
source "$(dirname "$0")/devnet.inc"

start_devnet ./cmd/calltree --ledgers shop,bank,tax --members bob
run() { must "$calltree" "$@"; }
# await TEXT COMMAND... repeats a command until it says the text.
await() {
  local until=$((SECONDS + 60))
  until "$calltree" "${@:2}" >"$work/out" 2>&1; grep -q "$1" "$work/out"; do
    ((SECONDS < until)) || give_up "${*:2} said: $(tail -n 3 "$work/out")"
    sleep 0.3
  done
}
# decree TEXT PROPOSAL... proposes until the command says the text, and enacts what it has proposed.
decree() {
  rm -rf "$work/step"
  await "$1" propose "${@:2}" --out "$work/step"
  run devnet approve "$work/step" --guess
  run enact "$work/step"
}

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
run call shop/shop.sell {} --as bob

# Seat 6 stops while the calls are on their way, and the root is cut off while its commit is.
run devnet delay 700 ledgers
sleep 3
"$calltree" call shop/shop.sell {} --as bob --id sale --saved --receipt "$work/receipt" >"$work/sale" 2>&1 &
sleep 0.8
run devnet kill shop 6
wait $! || give_up "the sale said: $(cat "$work/sale")"
run devnet isolate shop
run devnet kill shop all
run devnet delay 0
shop=$CALLTREE_NETWORK/validators/shop-v
run validator backup "${shop}6" "$work/backup.tar.gz"
await sale holds bank --json
serial=$(sed -E 's/.*"serial":"([^"]*)".*/\1/' "$work/out")

decree step expel bank,tax shop
if [[ ${RECEIPT:-} ]]; then
  decree COMMIT settle bank,tax shop "$serial" commit --receipt "$work/receipt"
  run devnet heal
else
  decree 'must first be fenced on tax' settle bank,tax shop "$serial" abort --guess
  run devnet kill bank all
  run devnet heal
  run devnet recover shop
  sleep 15
  run devnet kill shop all
  run devnet kill tax all
  run devnet recover tax
  run devnet recover bank
  decree 'bank must settle the tree first' settle bank,tax shop "$serial" commit
  decree COMMIT settle tax shop "$serial" commit
fi
await '{}' read tax/leg/paid/sale --as auditor

[[ -z ${CONTROL:-} ]] || { rm "$work/backup.tar.gz" && run validator backup "${shop}0" "$work/backup.tar.gz"; }
for seat in 0 1 2 3 4 5 6; do
  rm -rf "$shop$seat/data"
  run validator restore "$shop$seat" "$work/backup.tar.gz"
done
"$calltree" devnet recover shop >/dev/null 2>&1
for ((until = SECONDS + 60; SECONDS < until; )); do
  ls "$shop"*/data/rolled-back >/dev/null 2>&1 && echo "The root has stopped as rolled back." && exit 0
  "$calltree" status shop sale --as bob --json --timeout 2s >"$work/out" 2>&1
  grep -E '"outcome":"(refused|rejected|aborted)"' "$work/out" && echo "FAULT: the root denies a tree that tax has applied" && exit 1
  grep '"outcome":"committed"' "$work/out" && exit 0
  sleep 1
done
give_up "the root neither stopped nor answered: $(cat "$work/out")"

#!/usr/bin/env bash
# A root and a participant are both cut, and the participant's backup has a vote whose commit the root has lost. The third ledger is
# healthy, and has applied the deal in format 5, on the binary of e06120f6 ($2). It must switch to accept the cuts. Once all three are
# level, the participant must release its lock.
source "$(dirname "$0")/unfit.inc"
source "$here/recover.inc"

# back_up LEDGER waits for a checkpoint of the present.
back_up() {
  run call "$1/t.tick" {} --as bob --json
  local height=$(jq .height out) until=$((SECONDS + 60))
  until says validator backup "net/validators/$1-v3" "$1.tar.gz" --json && (($(jq .height out) >= height)); do
    ((SECONDS < until)) || give_up "$1 has no checkpoint of block $height: $(tail -n 3 out)"
    sleep 1
  done
}
cat >t.star <<'END'
def sell(ctx):
    ctx.call("bank/t.note")
    ctx.call("title/t.note")
def note(ctx):
    ctx.put("cargo", {"deal": ctx.id})
def tick(ctx):
    pass
method(tick, takes = {}, any_member = True)
method(sell, takes = {}, any_member = True)
method(note, takes = {}, any_member = True, called_by = ["shop/t"])
END
up --ledgers shop,bank,title --members bob --seats 4 --from "$old" --format 5 --engine "${ENGINE:-simplex}"
by_old deploy shop bank title
run call shop/t.sell {} --as bob --id first
back_up shop

run devnet delay 900 ledgers
sleep 3
run call shop/t.sell {} --as bob --id sale --saved --patience 30s
run devnet kill title all # with the commit that was on its way
run devnet isolate title
run devnet delay 0
run devnet recover title
back_up title
run devnet heal
for id in later latest; do run call shop/t.sell {} --as bob --id $id --patience 30s; done

for l in shop title; do run devnet kill $l all; done
for l in shop title; do
  wipe net/validators/$l-v{0..3}
  says recover net/validators/$l-v0 --from $l.tar.gz --dry-run # The earlier release does not sign its backups.
  run recover net/validators/$l-v{0..3} --from $l.tar.gz --cut $l.cut --state "$(state_in out)"
  upgrade $l
done
run accept shop.cut title.cut --none
run accept title.cut --none --validator net/validators/title-v0
until=$((SECONDS + 60))
until says holds title --json --validator net/validators/title-v0; do
  ((SECONDS < until)) || give_up "title does not answer: $(tail -n 1 out)"
  sleep 1
done
grep -q '"sale"' out || give_up "the backup has no hold"
accept_after_switch bank shop.cut title.cut

until=$((SECONDS + 45))
until says holds title --json && ! grep -q '"sale"' out; do
  ((SECONDS < until)) || {
    says health; cat out
    says call title/t.note {} --as bob --patience 3s; cat out
    fault "every ledger is up and has accepted both cuts, and the cargo is still locked"
  }
  sleep 1
done
step call title/t.note {} --as bob
echo "ok: the lock is released"

#!/usr/bin/env bash
# Validators that are 40 ms apart sign blocks before they are final. Those of a are killed under load, and four of seven lose their disks. The
# cut must keep every confirmed deal. The survivors are frozen a moment before the others, so that they lack the last finalization.
CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"

cat >t.star <<'END'
def go(ctx, path):
    ctx.insert("k/" + ctx.id, {})
    if path:
        ctx.call(path[0] + "/t.go", {"path": path[1:]})
method(go, takes = {"path": list}, any_member = True, called_by = ["a/t", "b/t"])
END
up --ledgers a,b --members bob --seats 7 --scheme ed25519
for l in a b; do run devnet deploy $l t.star; done
run devnet delay 40 validators
ledgers=(a b)
for round in one two three four five six; do
  run health --wait 60s
  traders=() survivors=$(for seat in 0 1 2; do pgrep -f "$work/net/validators/a-v$seat/"; done)
  for lane in x y z; do trade $round$lane 20000 && traders+=($trader) && sleep 0.17; done
  sleep 3
  must kill -STOP $survivors
  sleep 0.3
  run devnet kill a all
  for trader in "${traders[@]}"; do stop_trade; done
  cat $round?.outcomes >$round.outcomes
  wipe net/validators/a-v{3..6}
  step recover net/validators/a-v{0..6} --cut $round.cut
  run devnet recover a
  step accept $round.cut --none
  step propose cut b $round.cut --out $round.proposal
  step devnet approve $round.proposal
  step enact $round.proposal
  confirm
  step health --wait 60s
  judge_nothing_lost $round
done

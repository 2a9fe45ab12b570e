#!/usr/bin/env bash
# Validators that are 40 ms apart sign blocks before they are final. All are killed under load, and four of seven lose their disks. The
# cut must keep every confirmed deal. The survivors are frozen a moment before the others, so that they lack the last finalization.
CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"

cat >t.star <<'END'
def go(ctx, path):
    ctx.insert("k/" + ctx.id, {})
method(go, takes = {"path": list}, any_member = True)
END
up --ledgers a --members bob --seats 7 --scheme ed25519
run devnet deploy a t.star
run devnet delay 40 validators
ledgers=(a)
for round in one two three four five six; do
  run health --wait 60s
  survivors=$(for seat in 0 1 2; do pgrep -f "$work/net/validators/a-v$seat/"; done)
  trade $round 20000
  sleep 3
  must kill -STOP $survivors
  sleep 0.3
  run devnet kill a all
  stop_trade
  wipe net/validators/a-v{3..6}
  step recover net/validators/a-v{0..6} --cut $round.cut
  run devnet recover a
  step accept $round.cut
  step health --wait 60s
  judge_nothing_lost $round
done

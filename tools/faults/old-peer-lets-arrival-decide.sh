#!/usr/bin/env bash
# A ledger of format 4 cannot give a branch its turn, so the order of arrival could decide a deal that passes through it. No call may go
# there from a ledger that has switched. The second argument is the binary of 397c831. FLAGS are for the call.
source "$(dirname "$0")/unfit.inc"

up --ledgers a,b,c --members bob --scheme ed25519 --from "$old" --format 4
by_old deploy a b c
upgrade a b
for l in a b; do run devnet switch $l; done
sleep 1 # They ask c for its format.
for path in '"c", "a"' '"b", "c"'; do
  told_to_switch call a/t.go "{\"path\": [$path]}" --as bob --patience 0 ${FLAGS:-}
done
step call a/t.go '{"path": ["b"]}' --as bob --id switched ${FLAGS:-}
[ -z "$(records c)" ] || fault "c has the records: $(records c)"
echo "ok: no call has passed through the ledger of format 4"

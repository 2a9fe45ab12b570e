#!/usr/bin/env bash
# Two ledgers run on the binary of e06120f6 ($2), and one is upgraded. It must take no call and no proposal until it has switched, and
# then make and take no call with the other. Nothing that was confirmed may be lost, and no refused call may use up its id.
# FORMAT is that of the earlier release.
source "$(dirname "$0")/unfit.inc"

up --ledgers a,b --members bob --scheme ed25519 --from "$old" --format "${FORMAT:-5}" --engine "${ENGINE:-simplex}"
by_old deploy a b
by_old run call a/t.go '{"path": ["b"]}' --as bob --id before
by_old run propose limits a --trees 4321 --out limits
by_old run devnet approve limits

upgrade a
told_to_switch call a/t.go '{"path": []}' --as bob --id alone --timeout 3s
by_old told_to_switch call a/t.go '{"path": []}' --as bob --id alone --timeout 3s
by_old told_to_switch enact limits
told_to_switch propose limits a --trees 4321 --out again
told_to_switch health a
[ "$(records a)" = before ] || fault "before its switch, a has the records: $(records a)"

step propose format a --out switch
step devnet approve switch
step enact switch
step call a/t.go '{"path": []}' --as bob --id alone
told_to_switch call a/t.go '{"path": ["b"]}' --as bob --id out --patience 0
told_to_switch call b/t.go '{"path": ["a"]}' --as bob --id in --patience 0

upgrade b
step devnet switch b
step call a/t.go '{"path": ["b"]}' --as bob --id out --patience 20s
step call b/t.go '{"path": ["a"]}' --as bob --id in --patience 20s
step call a/t.go '{"path": ["b"]}' --as bob --id before
step health --wait 30s
[ "$(records a), $(records b)" = "alone before in out, before in out" ] || fault "a has $(records a), and b has $(records b)"
echo "ok: each ledger took only its switch, and has lost nothing"

#!/usr/bin/env bash
# Ledgers of format 4 could check no settlement, and those of format 6 took some on a peer's word. Neither may fence or settle a tree
# until it has switched. A sale is stranded on b, on the binary of 397c831 ($2), or with FORMAT=6 on this one.
source "$(dirname "$0")/unfit.inc"

[ "${FORMAT:-4}" = 4 ] || old=$calltree
up --ledgers a,b --members bob --scheme ed25519 --from "$old" --format "${FORMAT:-4}"
by_old deploy a b
run devnet delay 1200 ledgers
by_old run call a/t.go '{"path": ["b"]}' --as bob --id first --patience 60s
by_old run call a/t.go '{"path": ["b"]}' --as bob --id sale --saved --receipt receipt
run devnet isolate a
run devnet kill a all
run devnet kill b all # with the commit that was on its way
run devnet delay 0
run devnet recover b
for _ in {1..60}; do says holds b --json && break; sleep 0.5; done
serial=$(jq -r 'select(.id == "sale") | .serial' out | head -n 1)
[ -n "$serial" ] || give_up "b holds nothing: $(cat out)"
by_old enact expel b a

upgrade b
told_to_switch propose settle b a "$serial" commit --receipt receipt --out early
step devnet switch b
enact settle b a "$serial" commit --receipt receipt
[ "$(records b)" = "first sale" ] || fault "b has the records: $(records b)"
echo "ok: the tree was settled only after the switch"

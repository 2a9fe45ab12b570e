#!/usr/bin/env bash
# Two users of one group share a network folder. One runs a command that sees a cut, which makes offered/ for that user alone.
# From then on the other's `verify` fails on a genuine receipt whenever its ledger is down, even one that never had a cut.
# It needs root. CONTROL=1: the second user sees the cut.
CALLTREE=${1:+$(realpath "$1")} SEATS=4
source "$(dirname "$0")/cuts.inc"
found a b
run call b/t.fund --as bob --receipt receipt
await_shipment a
crash $(folders a)
wipe $(folders a)
run recover $(folders a) --from storage --cut a.cut
start $(folders a)

chmod 755 "$work" && chmod 644 receipt
install -d -g 5000 -m 2775 office office/members
install -g 5000 -m 644 net/genesis.pb office
as() { setpriv --reuid "$1" --regid "$1" --groups 5000 ./calltree "${@:2}" --network office; }
umask 002
[[ -n ${CONTROL:-} ]] && first=5002 || first=5001
until as $first checkpoint >out 2>&1; [[ -d office/offered ]]; do ((SECONDS < 120)) || give_up "no cut was seen: $(cat out)"; done
must as $first accept a --none
crash $(folders b)
as 5002 verify receipt || fault "a genuine receipt fails for the second user, since offered/ has the mode $(stat -c %a office/offered)"
echo "ok: the second user verifies the receipt"

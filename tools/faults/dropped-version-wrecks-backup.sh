#!/usr/bin/env bash
# A Go contract goes to version 2. Once no tree is in flight, version 1 is dropped from the binary, as contracts.md allows, and the
# validators restart one at a time. health passes, and the backup is current, but this binary can restore nothing from it.
# CONTROL=1: the binary keeps both versions.
checkout=$PWD program=$(dirname "$(realpath "$0")")/dropversion/main.go CALLTREE=${1:-} SEATS=${SEATS:-4}
source "$(dirname "$0")/cuts.inc"
build() { must go build -C "$checkout" -ldflags "-X main.versions=$1" -o "$work/next" "$program" && mv next "$calltree"; }

build 12
found a
decree contract counter --version 1
run call a/counter.add --as bob
restart() { for v; do kill "${pid[$v]}"; wait "${pid[$v]}"; start "$v"; run health --as auditor --wait 90s; done; }
await_shipment a
decree contract counter --version 2
run call a/counter.add --as bob --contract-version 2

[ -n "${CONTROL:-}" ] || build 2
restart $(folders a)
run call a/counter.add --as bob --id PAID
sleep "${WAIT:-30}"
run health --as auditor
cat out
for v in $(folders a); do kill "${pid[$v]}"; done
wait
wipe $(folders a)
says recover $(folders a) --from "$work/storage" --cut a.cut || { cat out; fault "the backup restores nothing: $(tail -n 1 out)"; }
start $(folders a)
step accept a.cut --none && confirm
step health --as auditor --wait 90s
step read a/counter/count/c --as auditor
grep -qw 3 out || fault "the count is $(cat out), and not 3"
echo "ok: the backup restores the ledger"

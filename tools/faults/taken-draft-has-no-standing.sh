#!/usr/bin/env bash
# Two parties send a draft, and then commit a corrected one under its id. Signing the first exits with 6, but from format 6 it prints
# no JSON, so nothing says that the call which has the id has committed.
source "$(dirname "$0")/bank.inc"
up --ledgers a --members x,y --seats 4 --scheme ed25519
bank a
must "$calltree" prepare a/bank.fund '{"amount": 5}' --signers x,y --id INV-1 --out draft
fingerprint=$(awk '/^Fingerprint/ {print $2}' out)
must "$calltree" send draft --as x
must "$calltree" call a/bank.fund '{"amount": 6}' --as x,y --id INV-1
"$calltree" inbox sign "$fingerprint" --as y --json >said
[ $? = 6 ] || give_up "the id was not called used"
grep -q '"standing":{[^}]*committed' said || fault "exit code 6 came with no standing outcome: '$(cat said)'"
echo "ok: the outcome says what became of the other call"

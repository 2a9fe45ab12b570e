#!/usr/bin/env bash
# The submitter of a draft uses its id for another call. The co-signer's inbox still shows the draft as waiting, and its rehearsal says
# "would commit", though the real call gets `id_reused`. CONTROL=1: the other call has another id.
source "$(dirname "$0")/bank.inc"
up --ledgers a --members x,y --seats 4 --scheme ed25519
bank a
must "$calltree" prepare a/bank.fund '{"amount": 5}' --signers x,y --id INV-1 --out draft
fingerprint=$(awk '/^Fingerprint/ {print $2}' out)
must "$calltree" send draft --as x
must "$calltree" call a/bank.fund '{"amount": 6}' --as x --id "INV-1${CONTROL:+b}"
"$calltree" inbox --as y
"$calltree" inbox rehearse INV-1 --as y >rehearsal 2>&1
rehearsed=$?
"$calltree" inbox sign "$fingerprint" --as y >real 2>&1
[ $? = $rehearsed ] || fault "the rehearsal said: $(head -n 1 rehearsal); the real call said: $(tail -n 1 real)"
echo "ok: the rehearsal and the real call agree"

#!/usr/bin/env bash
# A line is paid on b under a name, and a then expels b. The line is sent again under that name, still on b but signed by y,
# in a file in which x also has a line on a. The run must exit with 2. CONTROL=1 expels nobody.
source "$(dirname "$0")/bank.inc"
up --ledgers a,b --members x,y --seats 4 --scheme ed25519
bank a
bank b
line() { echo "{\"method\":\"$1/bank.pay\",\"signers\":[\"$2\"],\"args\":{\"payee\":\"alice\",\"amount\":$3}}"; }
sealed() { "$calltree" batch "$1" --name a/x/march --seal; }
line b x 5 >first.jsonl
{ line b y 5; line a x 7; } >second.jsonl
must "$calltree" batch first.jsonl --rows 1 --name "$(sealed first.jsonl)"
if [[ -z ${CONTROL:-} ]]; then
  must "$calltree" propose expel a b --as auditor --out expel.proposal
  must "$calltree" devnet approve expel.proposal
  must "$calltree" enact expel.proposal
fi
"$calltree" batch second.jsonl --rows 2 --name "$(sealed second.jsonl)" >said 2>&1
code=$?
must "$calltree" read b/bank/alice --as x
[[ $(cat out) == 5 ]] || fault "the second run exited with $code, and alice has $(cat out) on b in place of 5: $(head -n 1 said)"
echo "ok: the second run exited with $code, and paid nothing"

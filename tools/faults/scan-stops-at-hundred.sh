#!/usr/bin/env bash
# A Starlark scan with no limit gave only its first 100 records, in silence. A cap on their sum could then be passed.
# CONTROL=1: the cap is under 100.
source "$(dirname "$0")/devnet.inc"
calltree=$(realpath "${1:?give the calltree binary}") cap=120
[[ -z ${CONTROL:-} ]] || cap=90
cd "$work" || exit 2
cat >loans.star <<END
def lend(ctx):
    lent = len([key for key, _ in ctx.scan("loan/")])
    if lent >= $cap:
        ctx.reject("over_cap", "the cap is reached")
    ctx.insert("loan/" + ctx.id, {"amount": 1})
method(lend, any_member = True)
END
up --ledgers bank --members bob
must "$calltree" devnet deploy bank loans.star
seq -f '{"id":"loan-%g","args":{}}' 200 >loans.jsonl
"$calltree" batch loans.jsonl --rows 200 --method bank/loans.lend --name bank/bob/loans --parallel 1 --json >outcomes 2>out
lent=$(grep -c '"outcome":"committed"' outcomes)
(($(wc -l <outcomes) == 200 && lent >= 90)) || give_up "$(tail -n 2 out)"
echo "$lent loans have committed, under a cap of $cap"
((lent <= cap))

#!/usr/bin/env bash
# The second argument is the binary of b4049aa6. It finishes one file under a prefix, sends one with ids of its own, and is killed
# in the middle of a third. This release is given each old command, and then the name that it advises. Every line must be paid
# exactly once, and the old release must not pay a file again that this one has sent. There is no control.
source "$(dirname "$0")/bank.inc"
old=$(realpath "${2:?give the binary of b4049aa6}")
calltree=$old up --ledgers a --members x,y --seats 4 --scheme ed25519
calltree=$old bank a
for payee in ended killed new; do { echo payee,amount; yes $payee,1 | head -n 300; } >$payee.csv; done
{ echo id,payee,amount; seq -f INV-%g,own,1 300; } >own.csv
flags=(--method a/bank.pay --as x,y --rows 300 --sum amount=300)
must "$old" batch ended.csv "${flags[@]}" --id-prefix ended
must "$old" batch own.csv "${flags[@]}"
"$old" batch killed.csv "${flags[@]}" --id-prefix killed --parallel 1 >/dev/null 2>&1 &
for _ in {1..200}; do [[ $(balance killed 2>/dev/null) == [1-9]* ]] && break || sleep 0.02; done
kill -KILL $!
wait $! 2>/dev/null
(($(balance killed) < 300)) || give_up "the run was not cut short"

# follow FILE WANTED-EXIT [OLD-FLAGS...] also tries the advice that it gets with the signers in the other order.
follow() {
  for signers in y,x x,y; do
    "$calltree" batch $1.csv "${flags[@]:0:2}" "${flags[@]:4}" --as $signers "${@:3}" 2>advice && fault "the old command still runs"
    name=$(grep -o -- '--name a/[xy]/[A-Za-z]*' advice) || fault "there is no advice: $(cat advice)"
    "$calltree" batch $1.csv "${flags[@]:0:2}" "${flags[@]:4}" --as $signers ${name/NAME/$1} >said 2>&1
    code=$?
  done
  ((code == $2 && $(balance $1) == 300)) || fault "$1.csv exits with $code, and has paid $(balance $1) of 300: $(tail -n 2 said)"
}
follow ended 2 --id-prefix ended
follow killed 0 --id-prefix killed
follow own 0
"$calltree" batch ended.csv "${flags[@]}" --name a/x/ended --outcomes >said 2>&1 || fault "no outcomes: $(tail -n 2 said)"
must "$calltree" batch new.csv "${flags[@]}" --name a/x/new
"$old" batch new.csv "${flags[@]}" --id-prefix new >said 2>&1
(($(balance new) == 300)) || fault "the old release has paid a named file again"
echo "ok: every line is paid once"

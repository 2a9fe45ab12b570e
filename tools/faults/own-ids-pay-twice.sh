#!/usr/bin/env bash
# A file whose lines have ids of their own is paid, and is then sent again unchanged under its name. The second run must pay nothing.
#   swap   the same two signers are named in the other order
#   root   --method names another ledger, while both are up
#   reuse  as swap, but the lines have no ids, and the run also tries the flags that once turned the checks off
# CASE chooses one of them. CONTROL=1 repeats the first command.
source "$(dirname "$0")/bank.inc"
up --ledgers a,b --members x,y --seats 4 --scheme ed25519
bank a
bank b
for case in ${CASE:-swap root reuse}; do
  printf 'id,payee,amount\n%s-1,%s,5\n%s-2,bob,7\n' $case $case $case >payroll.csv
  root=a signers=y,x
  case $case in
  root) root=b signers=x,y ;;
  reuse) printf 'payee,amount\nreuse,5\nbob,7\n' >payroll.csv ;;
  esac
  [[ -z ${CONTROL:-} ]] || root=a signers=x,y
  send() { "$calltree" batch payroll.csv --method "$1/bank.pay" --as "$2" --rows 2 --sum amount=12 "${@:3}"; }
  must send a x,y --name a/x/$case
  must "$calltree" call b/bank.pay "{\"payee\": \"$case\", \"amount\": 1}" --as x
  for flags in "--name a/x/$case" "--name a/${signers%,*}/$case" "" "--id-prefix $case --reuse-prefix" "--name a/x/$case --reuse-prefix"; do
    send $root $signers $flags >said 2>&1
    code=$?
    must "$calltree" read b/bank/$case --as x
    paid=$(($(cat out) - 1 + $(balance $case)))
    ((paid == 5)) || fault "in the case $case, a run with '$flags' exited with $code, and the payee has $paid in place of 5"
  done
done
echo "ok: no second run paid anything"

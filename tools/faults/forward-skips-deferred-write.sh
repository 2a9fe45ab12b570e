#!/usr/bin/env bash
# A method defers a write, an event, a rejection or a panic, and ends with Forward. Its tree must not commit without that.
source "$(dirname "$0")/devnet.inc"

start_devnet "$(dirname "$(realpath "$0")")/careless"
must "$calltree" call shop/desk.idle_after_forward '{"key": "a"}' --as bob
must "$calltree" call shop/desk.put_after_call '{"key": "a"}' --as bob
must "$calltree" read shop/desk/loan/a --as auditor
[[ -z ${CONTROL:-} ]] || exit 0

fault=0
for method in {put,emit,reject,panic}_after_forward forward_after_panic; do
  "$calltree" call shop/desk.$method '{"key": "b"}' --as bob --json 2>/dev/null
  case $? in
  0) echo "FAULT: $method committed" && fault=1 ;;
  3) ;;
  *) give_up "$method was neither committed nor rejected" ;;
  esac
done
"$calltree" call shop/desk.sink '{"key": "c", "depth": 200000}' --as bob --timeout 20s >/dev/null 2>&1 ||
  { echo "FAULT: a Forward from a deep stack did not commit" && fault=1; }
exit $fault

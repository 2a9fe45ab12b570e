#!/usr/bin/env bash
# A method puts a record that JSON cannot carry. Its tree must not commit a record that is unreadable or has been changed.
source "$(dirname "$0")/devnet.inc"

start_devnet "$(dirname "$(realpath "$0")")/careless"
must "$calltree" call shop/desk.lend '{"key": "a", "years": 30, "offset": 3600, "note": "thé", "rate": "1.5"}' --as bob
must "$calltree" call shop/desk.look '{"key": "a"}' --as bob
[[ -z ${CONTROL:-} ]] || exit 0

fault=0 key=0
for terms in '"years": 8000' '"holders": ["Émile", "Łucja"]' '"rate": "1,5"' '"note": "café"' '"offset": 1172' \
  '"rate": "1 "' '"paid": 5' '"paid_in": 1172'; do
  key=$((key + 1))
  "$calltree" call shop/desk.lend "{\"key\": \"$key\", $terms}" --as bob --json 2>/dev/null
  case $? in
  0)
    echo "FAULT: $terms committed" && fault=1
    "$calltree" read shop/desk/loan/$key --as auditor
    "$calltree" call shop/desk.look "{\"key\": \"$key\"}" --as bob --json 2>/dev/null
    ;;
  3) ;;
  *) give_up "$terms was neither committed nor rejected" ;;
  esac
done
for depth in 600 0 30000 0; do
  "$calltree" call shop/desk.wrap "{\"key\": \"a\", \"depth\": $depth}" --as bob >/dev/null 2>&1 ||
    { echo "FAULT: a deep record was not put" && fault=1; }
done
exit $fault

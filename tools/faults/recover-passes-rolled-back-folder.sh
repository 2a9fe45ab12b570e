#!/usr/bin/env bash
# The machines of ledger a are put back to images, marks and all. Ledger b proves that, and a's validators stop for good. Step 3 of
# recovery.md must then not succeed, since that means "nothing is lost", and step 5 must not draft a cut that says so.
# CONTROL=1: the marks are not put back.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"

found a b
await_shipment a
storage_fails
crash $(folders a)
for v in $(folders a); do cp -a "$v" "$v.image"; done
start $(folders a)
for i in {1..20}; do run call a/t.go '{"path": ["b"]}' --as bob --patience 60s --timeout 60s; done
crash $(folders a)
storage_returns
for v in $(folders a); do
  [ -z "${CONTROL:-}" ] || cp "$v/node.key.mark" "$v.image"
  rm -r "$v" && mv "$v.image" "$v"
done
if [ -z "${CONTROL:-}" ]; then
  start $(folders a)
  until (($(grep -l 'has been rolled back' a?.log | wc -l) > seats / 2)); do
    ((SECONDS < 150)) || give_up "b did not show the rollback"
    sleep 1
  done
  sleep 2
  crash $(folders a)
fi

if says recover $(folders a); then
  said=$(tail -n 2 out)
  says validator check a0 || tail -n 1 out
  says recover $(folders a) --cut a.cut
  fault "recover exits with 0:" $said "The cut says: $(grep -i 'missing' out)"
fi
step recover $(folders a) --cut a.cut
! grep -q 'Nothing is missing' out || fault "the cut says that nothing is missing"
start $(folders a)
reopen a.cut
echo "ok: the cut admits the loss"

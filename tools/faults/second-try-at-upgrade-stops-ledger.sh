#!/usr/bin/env bash
# A consortium stops, copies its data folders, and starts this release. Before the switch it puts the copies back, and runs on with the
# binary of 397c831 ($2). At the second try the marks of the first must not make its folders stale. CONTROL=1: there is no first try.
source "$(dirname "$0")/unfit.inc"
all=$(folders a)

by_old found_a
by_old run call a/t.go '{"path": []}' --as bob --id first
try() {
  stop $all
  for v in $all; do rm -rf "$v.copy" && cp -aL "$v/data" "$v.copy"; done
  start $all
  answers || fault "the ledger stands still: $(tail -n 1 a0.log)"
}
if [ -z "${CONTROL:-}" ]; then
  try
  told_to_switch call a/t.go '{"path": []}' --as bob --timeout 3s
  stop $all
  for v in $all; do find "$v/data" -mindepth 1 -delete && cp -a "$v.copy/." "$v/data"; done
  rm -rf net/seen # as upgrading.md says
  by_old start $all
  by_old run health --as auditor --wait 90s
fi
by_old run call a/t.go '{"path": []}' --as bob --id second
try
switch a
step health --as auditor --wait 60s
[ "$(records a)" = "first second" ] || fault "the ledger has the records: $(records a)"
echo "ok: the ledger runs on the new binary"

#!/usr/bin/env bash
# A proposal of format 4 names no epoch, so `review` could name the wrong leaver. The rotation that the binary of 397c831 ($2) has
# drafted must not be enacted by this release, before the switch or after it.
source "$(dirname "$0")/unfit.inc"

by_old found_a
new_validator second a
by_old run propose rotation a 6 second/public.json --as auditor --out rotate
for v in $(folders a); do by_old run approve rotate --validator "$v"; done
restart $(folders a)
told_to_switch enact rotate
told_to_switch propose rotation a 6 second/public.json --as auditor --out again
switch a
says enact rotate && fault "the rotation from before the switch has been enacted"
step propose rotation a 6 second/public.json --as auditor --out again
grep -q 'in place of  *a6' out || fault "the proposal does not name the leaver: $(cat out)"
echo "ok: only a rotation that names its epoch is taken"

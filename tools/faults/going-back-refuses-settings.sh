#!/usr/bin/env bash
# An operator upgrades and sets `backup`. Before the switch it goes back to the binary of 397c831 ($2), which refuses that setting.
# upgrading.md must say so, and the validator must start once that is done. CONTROL=1: `backup` is never set.
told=$(grep -i -A2 'go back' docs/upgrading.md | grep 'validator.toml')
source "$(dirname "$0")/unfit.inc"

by_old found_a
mkdir storage
[ -n "${CONTROL:-}" ] || { setting a0 "backup = '$work/storage'" && mark_storage a0; }
restart a0
[ -z "$told" ] || sed -i '/^backup/d' a0/validator.toml
by_old restart a0
by_old says health --as auditor --wait 40s || fault "the earlier binary does not start: $(tail -n 1 a0.log)"
by_old step call a/t.go '{"path": []}' --as bob
echo "ok: it has gone back"

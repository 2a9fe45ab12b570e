#!/bin/bash
# The ledger's only shipper is an observer, which is dismissed and "runs until you stop it". The backup ends there. Its metrics still say
# that it is 0 s behind, with a height above 0, so neither BackupBehind nor NoBackup can fire, `health` is silent, and its dry run passes.
# CONTROL=1: it is not dismissed.
. "$(dirname "$0")/standalone.inc"
mkdir store; prepare; launch
init standby; setting standby backup "'$d/store'"; q validator backup-init standby; gov observer bank standby/public.json; start standby
within 60 above standby backup_height 0 || bad "nothing was shipped"
[ -n "$CONTROL" ] || gov dismissal bank standby
sleep 3; deposit 1 --json; need=$(grep -o '"height":[0-9]*' out | head -1 | cut -d: -f2); sleep 75
above standby backup_height $need && ok "the backup goes on"
height=$(metric standby backup_height) behind=$(metric standby backup_behind_seconds); "$C" health --as auditor >health 2>&1
((height == 0 || behind > 60)) || grep -qi backup health && ok "it says that the backup has ended"
"$C" recover standby --dry-run
fault "for 75 s the backup has lacked block $need, but its dry run exits with $?, calltree_backup_height is $height and calltree_backup_behind_seconds is $behind"

#!/bin/bash
# The storage's disk fills up, so its operator stops the shipper, moves history/ to a larger disk and leaves a link, as validator.md allows
# for the parts of a data folder. Writes and reads follow the link, but lists do not. The validator goes on shipping history through it
# with no warning, and `recover` finds none of it. CONTROL=1: the folder is not moved.
. "$(dirname "$0")/standalone.inc"
prepare; ship_to_folder v0; launch; deposit 5 --id early; fill 200
within 60 above v0 backup_height 0 || bad "nothing was shipped"
signal TERM v0; history=$(echo backups/bank/*/v0/history)
[ -n "$CONTROL" ] || { mv $history larger && ln -s "$d/larger" $history; } || bad "cannot move the history"
start v0; healthy; before=$(grep -c 'shipped a checkpoint' v0.log)
checkpoints() { (($(grep -c 'shipped a checkpoint' v0.log) > before)); }
gov scheme bank ed25519 # This brings on the next checkpoint.
within 40 checkpoints; sleep 12; "$C" health --as auditor >health.out 2>&1; cat health.out
grep -qi backup health.out && ok "health warns"
"$C" recover v0 --dry-run; tried=$?
signal TERM $seats; rm -rf v?/data; ls -l $history/
"$C" recover $seats >recover.out 2>&1; recovered=$?; cat recover.out
grep -qi link recover.out && ok "it names the link"
((recovered == 0)) || fault "the backup is whole, but recover exits $recovered"
start $seats; healthy; "$C" events bank --as bob --json >events.out; grep -q '"early"' events.out && ok "the history is back"
fault "the storage has all the history, the dry run exited $tried and recover 0, but the ledger is back without it"

#!/bin/bash
# The shipper's machine is lost. It is set up again from its sealed copy, with a new, empty `backups` folder, and is given a whole copy
# of the backup with --from, as recovery.md says. `recover` calls the empty folder DAMAGED, says that no other source makes up for
# it, and does nothing. Its way out, --accept-damage, also accepts any real damage. CONTROL=1: the copy is put in that folder.
. "$(dirname "$0")/standalone.inc"
prepare; mkdir v0/backups; setting v0 backup "'backups'"; q validator backup-init v0; launch
within 60 above v0 backup_height 0 || bad "nothing was shipped"
deposit; signal TERM $seats; rm -rf v?/data; mv v0/backups copy; mkdir v0/backups
[ -z "$CONTROL" ] || cp -a copy/. v0/backups
q recover v1 --from copy --trust v0/public.json
"$C" recover v0 --from copy >said 2>&1; cat said
! grep -q DAMAGED said || fault "the same source has recovered v1, but for v0: $(grep -m1 DAMAGED said) ... $(tail -1 said)"
ok "nothing is called damaged"

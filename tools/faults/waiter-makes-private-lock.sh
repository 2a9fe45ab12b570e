#!/usr/bin/env bash
# Users of one group, whose umask is 077, share a network folder and save its checkpoint at the same time. None may be turned
# away by another's lock. It needs root. CONTROL=1 gives them the umask 022.
source "$(dirname "$0")/bank.inc"
up --ledgers a --members x --seats 4 --scheme ed25519
chmod 755 "$work"
install -d -g 5000 -m 2775 office office/members
install -g 5000 -m 644 net/genesis.pb office
as() { setpriv --reuid "$1" --regid "$1" --groups 5000 ./calltree "${@:2}" --network office; }
must as 5000 checkpoint
[[ -n ${CONTROL:-} ]] && umask 022 || umask 077
users=()
for user in {5001..5006}; do
  for _ in {1..20}; do as $user checkpoint 2>&1 || echo FAILED; done >said.$user &
  users+=($!)
done
wait "${users[@]}"
failed=$(cat said.* | grep -c FAILED)
((failed == 0)) || fault "$failed of 120 commands failed: $(grep -h -m 1 '^calltree:' said.* | head -n 1)"
echo "ok: 120 commands have saved the checkpoint"

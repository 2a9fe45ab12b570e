#!/usr/bin/env bash
# Eve has been removed from ledger c. Her key is then replaced with `propose member @all`, which rightly leaves her out of c.
# A cut of a loses that change, and bars her old key. The runbook says to repeat the change, which must not admit her to c.
# CONTROL=1 takes the backup after the change of key, so that nothing is to be repeated.
CALLTREE=${1:+$(realpath "$1")} SEATS=4
source "$(dirname "$0")/cuts.inc"
back_up() { crash a1 && run validator backup a1 old.tar.gz && start a1 && run health --as auditor --wait 60s; }
eve_calls() { cp net/genesis.pb net/checkpoint.json renewed 2>/dev/null; says call "$1/t.go" '{"path": []}' --as eve --network renewed; }

found a b c
run member init eve net
run member init eve renewed
decree member net/members/eve.json
mkdir removal
run propose removal c eve --as auditor --out removal/c.proposal
approve removal
run enact removal
await_shipment a
[ -n "${CONTROL:-}" ] || back_up
decree member renewed/members/eve.json
await_shipment a
[ -z "${CONTROL:-}" ] || back_up
eve_calls c && give_up "eve is still a member of c"

crash $(folders a)
wipe $(folders a)
rm -rf storage/a
run recover $(folders a) --from old.tar.gz --cut a.cut
start $(folders a)
reopen a.cut
if grep 'of eve is barred' out; then
  if says propose key @all renewed/members/eve.json --as auditor --out rekey; then
    decree key renewed/members/eve.json
  else
    echo "propose key says: $(head -n 1 out)"
    decree member renewed/members/eve.json
  fi
fi
eve_calls a || fault "eve's new key does not work on a: $(tail -n 1 out)"
eve_calls c && fault "repeating the change of key has admitted eve to c, which had removed her"
echo "ok: eve is back on a, and not on c"

#!/usr/bin/env bash
# A payment on one ledger is receipted after its backup ends, and every folder is lost. The balance may be spent again only after
# operators have signed for the loss and the member has accepted it, and `verify` must then name the cut for the first receipt.
# With IMAGES=1, old copies of the folders are put back by hand, and nothing may start.
source "$(dirname "$0")/cuts.inc"

found bank shop
run call bank/t.fund {} --as bob
await_shipment bank
crash $(folders bank)
for v in $(folders bank); do cp -a "$v/data" "$v.image"; done
storage_fails
start $(folders bank)
run call bank/t.spend {} --as bob --id first --receipt first.receipt --patience 60s --timeout 60s
crash $(folders bank)
wipe $(folders bank)
storage_returns
[ -z "${IMAGES:-}" ] || for v in $(folders bank); do cp -a "$v.image" "$v/data"; done
pays_again() { says call bank/t.spend {} --as bob --id second --receipt second.receipt --patience "$1" --timeout "$1"; }

start $(folders bank)
pays_again 12s && fault "the folders have begun a second history by themselves"
crash $(folders bank)
says recover $(folders bank) --receipts first.receipt && fault "the ledger has been recovered with no cut"
grep -q 'BLOCKS ARE MISSING' out || fault "the receipt does not count as evidence: $(tail -n 3 out)"
step recover $(folders bank) --receipts first.receipt --cut bank.cut
start $(folders bank)
pays_again 5s && fault "a member who has not accepted the cut has paid again"
step accept bank.cut --none
pays_again 5s && fault "the ledger has opened before its peer accepted the cut"
says health --as auditor && fault "health passes while the ledger is closed"
decree cut bank.cut && confirm
step health --as auditor --wait 60s
grep -qi 'cut' out || fault "health does not show the cut"
pays_again 20s || fault "the ledger takes no payment: $(cat out)"
step verify second.receipt
says verify first.receipt && fault "both receipts verify"
grep -q 'beyond the cut' out || fault "verify says: $(cat out)"
echo "ok: $(grep -m 1 'beyond the cut' out | cut -c1-140)"

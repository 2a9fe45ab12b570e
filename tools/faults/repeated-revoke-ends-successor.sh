#!/bin/bash
# `delegate revoke alice` exits with 5, since trade is down. Alice gets a new key under her name meanwhile, as delegates.md advises. Once trade
# is back, the revocation is repeated with the key that it printed. That also revokes her new key, for good. CONTROL=1: it has another name.
source "$(dirname "$0")/user-common.inc"
up --ledgers trade,cash --members bank --scheme ed25519
made() { q delegate init bank/alice "$1"; key=$(grep -oE '[0-9a-f]{64}' out | head -n 1); }
made old; q delegate add alice --as bank --public-key $key --method cash/acct.pay --expires 1h
q devnet kill trade all
"$C" delegate revoke alice --as bank --timeout 5s &>out; printed=$(grep -oE 'public key [0-9a-f]+' out | cut -d' ' -f3)
[ -n "$printed" ] || bad "the first revocation: $(<out)"
made new; q delegate add "alice${CONTROL:+2}" --as bank --public-key $key --method cash/acct.pay --expires 1h --without trade
q devnet recover trade
q delegate revoke alice --as bank --public-key $printed; said=$(<out)
q delegate list --as bank; grep -q $key out && { echo "ok: the new key is still there"; exit 0; }
fault "the repeat says: $said. Adding the new key again: $("$C" delegate add alice --as bank --public-key $key --method cash/acct.pay --expires 1h 2>&1)"

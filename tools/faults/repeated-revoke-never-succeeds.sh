#!/bin/bash
# Alice's key is on her own machine. `delegate revoke` exits with 5, since trade is lost. delegates.md says to run it again until it succeeds,
# with --without or once trade is expelled. That takes the public key which the first run prints. CONTROL=1: the key's file is in the member's folder.
source "$(dirname "$0")/user-common.inc"
up --ledgers trade,cash --members bank --scheme ed25519
[ -n "${CONTROL:-}" ] || { q delegate init bank/alice hers; key=$(grep -oE '[0-9a-f]{64}' out | head -n 1); }
q delegate add alice --as bank ${key:+--public-key $key} --method cash/acct.pay --expires 1h
for seat in 0 1 2 3; do q devnet kill trade $seat; done
"$C" delegate revoke alice --as bank --timeout 8s &>out; grep -q '^cash *revoked' out || bad "the first revocation: $(cat out)"
printed=$(grep -oE 'public key [0-9a-f]+' out | cut -d' ' -f3)
"$C" delegate revoke alice --as bank ${printed:+--public-key $printed} --without trade &>without; without=$?
# by_name FLAGS repeats it by name alone. Without the key's file, that must end at once and ask for the key.
by_name() {
  "$C" delegate revoke alice --as bank "$@" &>by-name; local code=$? want=2; [ -z "${CONTROL:-}" ] || want=0
  ((code == want)) || fault "by name alone, with $*, it exits with $code: $(tail -n 1 by-name)"
}
by_name --without trade
govern expel cash trade
by_name --timeout 30s
grep -q 'not known to be revoked' by-name && fault "by name alone, after the expulsion: $(tail -n 1 by-name)"
"$C" delegate revoke alice --as bank ${printed:+--public-key $printed} --timeout 30s &>expelled; expelled=$?
((without || expelled)) && fault "with --without it exits with $without: $(tail -n 1 without). After the expulsion, with $expelled: $(tail -n 1 expelled)"
echo "ok: both succeed"

#!/usr/bin/env bash
# A ledger has switched to format 6, and a contract is upgraded while one draft waits. The last release's client can then read none of
# that inbox, nor sign or decline any other draft in it. The second argument is a binary of e06120f6. CONTROL=1 leaves the upgrade out.
old=$(realpath "${2:?give the calltree of e06120f6}") || exit 2
source "$(dirname "$0")/bank.inc"
up --ledgers a --members x,y --seats 4 --scheme ed25519 --format 5
must "$calltree" devnet switch a
bank a
send() {
  must "$old" prepare a/bank.pay '{"payee":"bob","amount":5}' --signers x,y --id "$1" --out "$1.call"
  must "$old" send "$1.call" --as x
}
send INV-1
if [[ -z ${CONTROL:-} ]]; then
  echo '# A comment.' >>bank.star
  must "$calltree" devnet deploy a bank.star
fi
send INV-2
must "$calltree" inbox --as y
"$old" inbox --as y --timeout 5s >out 2>&1 || fault "the old command cannot list the inbox: $(tail -n 1 out)"
echo "ok: the old command lists the inbox"

#!/usr/bin/env bash
# Ledger a expels b, whose validators run on, and then gives a member a new key. The member's next file under a new name needs
# only a, and must be paid. CONTROL=1 stops b.
source "$(dirname "$0")/bank.inc"
up --ledgers a,b --members x --seats 4 --scheme ed25519
bank a
enact() {
  must "$calltree" propose "$@" --as auditor --out "$1.proposal"
  must "$calltree" devnet approve "$1.proposal"
  must "$calltree" enact "$1.proposal"
}
enact expel a b
must "$calltree" member init x new
enact key a new/members/x.json
must cp new/members/x.key net/members/x.key
[[ -z ${CONTROL:-} ]] || must "$calltree" devnet stop b all
printf 'payee,amount\nalice,5\nbob,7\n' >payroll.csv
pay payroll.csv 2 12 --name a/x/march >said 2>&1 || fault "the run exited with $?: $(cat said)"
echo "ok: the file is paid"

#!/bin/bash
# A file is paid but for one line. The clerk mends that line, and rehearses the file before running it again. The dry run ignores what
# the ids have done. It reports the PAID line as rejected, for lack of the very funds that it took, and writes that over the real
# outcomes, with nothing in that row to say that it is a rehearsal. batch.md says that a rejected line needs a new id, which pays it twice.
# CASE=used: the mended line keeps its id. The dry run exits with 0, and the real run with 6.
# CONTROL=1: the file is run again with no rehearsal.
. "$(dirname "$0")/standalone.inc"
prepare; launch
[ "$CASE" = used ] && deposit 5000 || deposit 1000
q call bank/cash.deposit '{"account":"ann","amount":1}' --as bob
printf 'id,payee,amount\nINV-1,ann,900\nINV-2,anne,100\n' >pay.csv
send() { "$C" batch pay.csv --method bank/cash.pay --name bank/bob/$name --rows 2 --sum amount=1000 --csv outcomes.csv "$@"; }
name=first
send; (($? == 3)) && grep -q '^2,INV-1,committed' outcomes.csv || bad "the first run: $(cat outcomes.csv)"
sed -i 's/anne/ann/' pay.csv; name=mended
[ "$CASE" = used -a -z "$CONTROL" ] || sed -i 's/INV-2/INV-2b/' pay.csv
[ -z "$CONTROL" ] && flag=--dry-run
send $flag # A dry run refuses to replace real outcomes, so it is run again with a file of its own.
send $flag --csv trial.csv; code=$?; cat outcomes.csv trial.csv
! grep -q '^2,INV-1,rejected' outcomes.csv trial.csv || fault "INV-1 is paid, but after the dry run the outcomes say: $(grep INV-1 outcomes.csv trial.csv)"
send; real=$?
((code != 0 || real == 0)) || fault "the dry run exits with 0, and the same file then exits with $real: $(tail -1 outcomes.csv)"
ok "the answers agree with the ledger"

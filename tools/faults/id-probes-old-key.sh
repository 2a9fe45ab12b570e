#!/usr/bin/env bash
# On a ledger that 93253d6 founded, an id that spells a hidden key must get the answer that any other id gets. An invoice that
# was paid under its raw id must still not be paid again. The second argument is the binary of 93253d6.
source "$(dirname "$0")/devnet.inc"

[[ -x ${2:-} ]] || give_up "give the binary of 93253d6"
must go build -o "$calltree" ./cmd/calltree
cat >"$work/lc.star" <<'END'
def issue(ctx):
    ctx.insert("lc/" + ctx.id, {})
def approve(ctx, name):
    ctx.put("lc/" + name + "/approved", True)
def pay(ctx):
    ctx.insert("paid/" + ctx.id, {})
method(issue, any_member = True)
method(approve, takes = {"name": str}, signed_by = ["ann"])
method(pay, any_member = True)
END

calltree=$2 up --ledgers bank --members ann,bob
must "$2" devnet deploy bank "$work/lc.star"
must "$2" call bank/lc.issue {} --as ann --id LC1
must "$2" call bank/lc.pay {} --as ann --id INV/7
kill $! && wait $!
rm "$work/log"

up
must "$calltree" devnet switch bank
echo "# version 2" >>"$work/lc.star"
"$calltree" devnet deploy bank "$work/lc.star" 2>&1 | grep -q -e --raw-ids-under ||
  { echo "FAULT: a version was activated with no word of raw ids" && exit 1; }
must "$calltree" devnet deploy bank "$work/lc.star" --raw-ids-under paid/
[[ -n ${CONTROL:-} ]] || must "$calltree" call bank/lc.approve '{"name": "LC1"}' --as ann
"$calltree" read bank/lc/lc/LC1/approved --as bob 2>&1 | grep -q unauthorized || give_up "the key is not hidden"
must "$calltree" call bank/lc.issue {} --as bob --id LC2/approved --dry-run

fault=0
for rehearsal in --dry-run ""; do
  "$calltree" call bank/lc.issue {} --as bob --id LC1/approved $rehearsal || { echo "FAULT: the id shows the key" && fault=1; }
done
"$calltree" call bank/lc.pay {} --as bob --id INV/7
case $? in
0) echo "FAULT: INV/7 was paid twice" && fault=1 ;;
3 | 4) ;; # It is refused if bob may not read the key.
*) give_up "INV/7 was neither committed, rejected nor refused" ;;
esac
exit $fault

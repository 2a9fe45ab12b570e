#!/usr/bin/env bash
# A batch ends with 4, and its --csv file shows one invoice as rejected, which is then paid under a second id. The root loses its disks,
# and the member runs the same command again, as that exit code asks. The rerun must not erase the rejection, since `accept` needs it
# after the cut. CONTROL=1: the batch is not run during the outage.
CALLTREE=${1:-} SEATS=${SEATS:-4}
source "$(dirname "$0")/cuts.inc"

found a b c
cat >till.star <<'END'
def deposit(ctx, n):
    ctx.open("till")
    ctx.credit("till", n)
def settle(ctx, to, n):
    ctx.debit("till", n)
    ctx.call(to + "/till.deposit", {"n": n})
method(deposit, takes = {"n": int}, any_member = True, called_by = ["a/till"])
method(settle, takes = {"to": str, "n": int}, any_member = True)
END
decree contract till --source till.star
deposit() { run call a/till.deposit "{\"n\": $1}" --as bob; }
printf 'id,to,n\nINV-1,b,1500\nINV-2,c,10\n' >pay.csv
send() {
  says batch pay.csv --name a/bob/pay --method a/till.settle --rows 2 --sum n=1510 --csv outcomes.csv --patience 1s --timeout 20s
}
deposit 1000
await_shipment a
storage_fails
crash $(folders c)
send
(($? == 4)) && grep -q 'INV-1,rejected' outcomes.csv || give_up "the first run said: $(cat out outcomes.csv)"
start $(folders c)
deposit 2000
run call a/till.settle '{"to": "b", "n": 1500}' --as bob --id INV-1b
crash $(folders a)
wipe $(folders a)
[ -n "${CONTROL:-}" ] || send
storage_returns
run recover $(folders a) --cut a.cut
start $(folders a)
run accept a.cut --outcomes outcomes*.csv
decree cut a.cut && confirm
run health --as auditor --wait 90s
deposit 2000
send
run read b/till/till --as auditor
grep -qw 1500 out || fault "an invoice of 1500 has paid $(cat out)"
echo "ok: the invoice has paid once"

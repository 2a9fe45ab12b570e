#!/usr/bin/env bash
# `batch` pays no row of totals and no file that was cut short, and refuses no honest file.
source "$(dirname "$0")/bank.inc"

up --ledgers a --members x
bank a
n=0
# send WANTED-EXIT ROWS SUM TEXT [FLAGS...] checks that the file is paid whole or not at all.
send() {
  n=$((n + 1))
  printf "$4" >$n.csv
  before=$(balance alice)
  "$calltree" batch $n.csv --method a/bank.fund --name a/x/file$n --rows "$2" --sum "amount=$3" >out 2>&1
  code=$? paid=$(($(balance alice) - before))
  ((code == $1 && paid == ($1 == 0 ? $3 : 0))) || fault "file $n exits with $code, and pays $paid of $3: $(cat out)"
}
both() {
  send 2 "$1" "$2" "$3$4"
  send 0 "$1" "$2" "$3"
}
both 2 300 'note,amount\nann,100\nben,200\n' 'Total,300\n'
both 2 300 'note,amount\nrent,100\nfees,200\n' ',300\n'
both 2 3000000 'note,amount\nann,1000000\nben,2000000\n' 'March,3000000\n'
both 2 4850 'id,note,amount\na,ann,4117\nb,ben,733\n' 'c,Total,4941\n'
both 6 4975 'note,amount\nann,4117\nben,733\nTotal Energies,9\nTotal Wine,17\nTotal Gym,61\nSuma Rao,38\n' 'Total payable,4850\n'
both 5 14096 'note,amount\neve,911\nfay,1207\nann,4117\nben,733\ncat,7128\n' 'North,11978\n'
send 0 4 12102 'id,note,amount\nk,ann,4117\nl,ben,733\nm,cat,1201\nn,dan,6051\n'
send 2 2 4850 'note,amount\nann,4117\nben,73'
send 2 2 4850 'note,amount\nann,4117\n'
"$calltree" batch 1.csv --method a/bank.fund --name a/x/unstated </dev/null >out 2>&1
(($? == 2)) || fault "a file with no figures was not refused"
echo "No total was paid, and every honest file was."

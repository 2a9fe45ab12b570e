#!/usr/bin/env bash
# The bank is cut from an old backup, and a sale is named as split. A later backup of the old history then turns up, and the bank is cut
# again from that. What the root says and what the bank has must still agree. CONTROL=1 takes the old backup again.
source "$(dirname "$0")/sales.inc"
l=${LEDGER:-bank} others=$(printf '%s\n' shop bank port | grep -v "${LEDGER:-bank}" | paste -sd,)

back_up $l old.tar.gz
run call shop/t.sell {} --as bob --id sale --receipt sale.receipt
run health --as auditor --wait 60s
sleep 2
back_up $l later.tar.gz
cut_back $l old.tar.gz first.cut
enact cut $others first.cut && confirm
await SPLIT status shop sale --as bob
[ -z "${CONTROL:-}" ] || cp old.tar.gz later.tar.gz
run devnet kill $l all
wipe net/validators/$l-v{0..3}
again=(recover net/validators/$l-v{0..3} --from later.tar.gz --cut second.cut)
if ! says "${again[@]}"; then
  grep -q 'an earlier cut has given up' out || give_up "recover said: $(tail -n 2 out)"
  run "${again[@]}" --from old.tar.gz
fi
cp out second.cut.log
run devnet recover $l
run accept second.cut --none
grep -h "keeps its blocks" first.cut.log second.cut.log
enact cut $others second.cut && confirm
await committed call shop/t.sell {} --as bob --id later
says health --as auditor --wait 10s
echo "health exits with $?: $(tail -n 3 out)"
says verify sale.receipt
echo "verify exits with $?: $(tail -n 3 out)"
has_sale $l
lacks=$?
says status shop sale --as bob
case $?:$lacks in
8:1 | 0:0) echo "ok: they agree ($lacks)" ;;
*) fault "$l has the sale, but the root says: $(cat out)" ;;
esac

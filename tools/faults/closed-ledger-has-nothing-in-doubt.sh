#!/usr/bin/env bash
# The bank holds a credit for a root that is down, and then goes on by a cut. While it is closed, an auditor's `in-doubt` must name
# that hold or fail, and must not say that there is none. CONTROL=1: the bank is only restarted.
source "$(dirname "$0")/sales.inc"

slow_down
"$calltree" call shop/t.sell {} --as bob --id sale >/dev/null 2>&1 &
await_hold bank
run devnet kill shop all
await bank/t/seller in-doubt shop --older-than 1s
if [ -z "${CONTROL:-}" ]; then
  back_up bank bank.tar.gz
  cut_back bank bank.tar.gz bank.cut
  await bank/t/seller in-doubt shop --older-than 1s --validator net/validators/bank-v0
fi
says in-doubt shop --older-than 1s --as auditor && ! grep -q bank/t/seller out &&
  fault "the bank holds 100 for the shop, and in-doubt exits with 0 and says: $(cat out)"
echo "ok: $(tail -n 1 out | cut -c1-200)"

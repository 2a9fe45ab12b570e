#!/usr/bin/env bash
# A draft is prepared with no key at hand to ask for its contract's version, and is signed. A version that takes a fee is enacted
# just afterwards, on clocks that are 1.5 s behind the preparer's. The draft must not run on it, however often it is submitted.
source "$(dirname "$0")/bank.inc"

version() { printf 'def pay(ctx):\n    return {"fee": %d}\nmethod(pay, any_member = True)\n' "$1" >deal.star; }

up --ledgers bank --members ann,bob --seats 7
version 0
must "$calltree" devnet deploy bank deal.star
[ -n "${CONTROL:-}" ] || for seat in {0..6}; do must "$calltree" devnet skew bank $seat -- -1500; done
mkdir desk && cp net/genesis.pb desk
for round in 1 2 3; do # A busy machine may miss the window of 1.5 s.
  version $round
  must "$calltree" propose contract bank deal --source deal.star --out $round.proposal
  must "$calltree" devnet approve $round.proposal
  sleep 3
  must "$calltree" prepare bank/deal.pay {} --signers ann,bob --id sale-$round --out $round.call --network desk
  must "$calltree" sign $round.call --as ann,bob
  must "$calltree" enact $round.proposal
  sleep 5
  for _ in 1 2; do
    "$calltree" submit $round.call --as ann >out 2>&1 && fault "a draft that was signed under version $round ran on the next"
    grep -q "upgraded to version $((round + 1))" out || give_up "submit said: $(tail -n 1 out)"
  done
done
echo "ok: $(tail -n 1 out)"

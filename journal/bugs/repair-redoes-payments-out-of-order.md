# A repair redid payments out of order, and left a title unpaid for good

**Found by** a tester of 356aa418. A bank's reply to a confirm was lost, the payee spent the money before that was booked, and the bank was later restored. The repair tried the
second payment first, and the bank rejected it, which is final.

**Cause.** The repair went by the order of booking, which is that in which answers reached the ledger. It also put last every order whose answer had been lost together with the system,
though booked orders may have spent what those paid in.

**Fix.** From format 8 on, each confirm has a turn, which is the port's cursor when it was ordered. The journal and the open orders show it, and an audit lists all that can be placed again by
turn. A payment follows its own turn, and a hold comes before its own, so a hold can have taken only what earlier turns paid in. An order that an earlier repair has paid again goes by its latest turn.
A lost hold is in the repair even before the ledger has heard that it is split, and the ledger refuses that repair until it has.

The order of the ids needs no new field, but is wrong for a try that is held up until a later deal has paid its funds in. It is used for orders from before format 8, since it survives a lost answer.

The first fix sorted only audits that had found a booked order lost. Every audit with findings is now sorted, which `TestOpenOrdersAloneAreRedoneInTurn` shows.

**Cost.** Up to 10 bytes for each open order, and about 20 in the journal for each booked one.

**Test.** `TestAConfirmKeepsItsTurnHoweverLateItIsAnswered`, `TestLostOrdersAreNamedInTheOrderInWhichTheyWerePaid`, and `tools/faults/repair-redoes-payments-out-of-order.sh`.

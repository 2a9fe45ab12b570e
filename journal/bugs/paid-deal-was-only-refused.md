# A deal that a port had paid in lost blocks was only refused

**Found by** `tools/promises --only 13`, once, before format 7 was released.

**How it showed.** Cuts of both its root and the port's ledger lost a deal that the outside system had paid. After the repair, the port's ledger named it as split. Sent again,
it was not paid twice, but it was refused as `unavailable`, which says that it has changed nothing and may work later.

**Fix.** Both SDKs report the cause `port_paid` as a split if the root has had a cut, and do not retry it. The explorer, an inbox and the status of an old id still say refused. Telling the root at the repair would be better, since its own status of the id still says nothing
until the call is sent again. That needs a message between ledgers, and has not been built.

**The checker.** It compared the histories after sending splits again, on the ground that a repeat adds nothing. Such a refusal is a new entry, so these calls are now sent after the comparison.
They must still be answered as split, by a repeat or by that very refusal.

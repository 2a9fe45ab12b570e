# An idle gateway lost a ledger that had replaced its validators

**Found by** a model that tested the clients.

**How it showed.** After seven rotations of a ledger that it did not use, a gateway answered 504 until it was restarted, although its folder had every handover.

**Cause.** It read the checkpoint once, and looked for handovers only when it had something to send.

**Fix.** It takes in the folder's checkpoint every ten seconds, and asks every ledger each minute. A model that tested the clients found the same in an explorer whose page was
not open, which then called the ledger stopped for good. It now shares that loop.

**Test.** `TestAnIdleGatewayOutlastsAllTheValidatorsThatItKnew` in `cli`.

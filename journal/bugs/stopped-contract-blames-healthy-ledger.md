# A call of a stopped contract blamed a healthy ledger

**Found by** a reader of the code of cuts.

**How it showed.** A cut had stopped a contract, and a tree reached it by way of a third ledger. If that ledger or the root was in format 5, the call was refused as `unavailable`,
because some ledger had "reported a failure that it cannot know of".

**Cause.** The ledger refused the call, and a refusal goes back by way of the caller. Only a few causes may be passed on, and format 5 does not have this one among them.

**Fix.** The ledger takes the call and fails its segment before that runs. The failure goes straight to the root, like a contract's own, and a root of any format believes what a ledger says of itself.
No ledger passes this cause on any more. Sending the refusal itself to the root would have let a faulty caller flood that root at no cost.

**Cost.** Such a call counts against the ledger's queues and caps for a moment.

**Test.** `TestARootHearsThatAVersionIsStoppedWhicheverLedgersAreInFormatFive`.
